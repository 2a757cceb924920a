rpstore_add_module(transfer rpstore_client nlohmann_json::nlohmann_json Boost::headers csv)
# GCC vectorizes the loops over each record's bytes only at -O3.
set_source_files_properties(record_output.cc PROPERTIES COMPILE_OPTIONS -O3
                                                        SKIP_PRECOMPILE_HEADERS ON)
