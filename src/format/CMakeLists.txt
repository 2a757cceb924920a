rpstore_add_module(format rpstore_base PkgConfig::lz4 PkgConfig::zstd)
