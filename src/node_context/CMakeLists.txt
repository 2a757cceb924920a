rpstore_add_module(node_context rpstore_lease rpstore_rollback rpstore_bucket
                   nlohmann_json::nlohmann_json)
