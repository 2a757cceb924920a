rpstore_add_module(base absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set
                   absl::strings absl::time fmt::fmt spdlog::spdlog PkgConfig::xxhash
                   ${PROMETHEUS_CORE_LIBRARY} Threads::Threads)
