rpstore_add_module(transfer rpstore_client nlohmann_json::nlohmann_json Boost::headers csv)
