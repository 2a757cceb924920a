rpstore_add_module(protocol rpstore_runtime nlohmann_json::nlohmann_json
                   protobuf::libprotobuf-lite)
# GCC vectorizes the test for ASCII only at -O3.
set_source_files_properties(json_bytes.cc PROPERTIES COMPILE_OPTIONS -O3)
