rpstore_add_module(server rpstore_index rpstore_placement rpstore_bucket rpstore_group
                   nlohmann_json::nlohmann_json)
