rpstore_add_module(protocol rpstore_runtime nlohmann_json::nlohmann_json
                   protobuf::libprotobuf-lite)
