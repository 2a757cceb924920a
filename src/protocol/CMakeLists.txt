rpstore_add_module(protocol rpstore_runtime protobuf::libprotobuf-lite)
