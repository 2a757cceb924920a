rpstore_add_module(raft rpstore_base protobuf::libprotobuf-lite)
