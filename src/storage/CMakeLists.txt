rpstore_add_module(storage rpstore_format rpstore_runtime protobuf::libprotobuf-lite)
