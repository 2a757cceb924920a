rpstore_add_test(raft rpstore_raft)
