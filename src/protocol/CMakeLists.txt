rpstore_add_module(protocol rpstore_runtime rpstore_query nlohmann_json::nlohmann_json
                   protobuf::libprotobuf-lite)
