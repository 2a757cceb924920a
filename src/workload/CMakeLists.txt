rpstore_add_module(workload rpstore_base PkgConfig::zstd)
