find_package(benchmark REQUIRED)
add_subdirectory(micro)

add_executable(transport_benchmark transport_benchmark.cc)
target_link_libraries(transport_benchmark PRIVATE rpstore_protocol rpstore_test_support
                                                  benchmark::benchmark_main)
add_executable(tcp_floor tcp_floor/main.cc tcp_floor/strategy_probe.cc)
target_link_libraries(tcp_floor PRIVATE Boost::headers nlohmann_json::nlohmann_json Threads::Threads)
add_executable(client_benchmark client_benchmark.cc)
target_link_libraries(client_benchmark PRIVATE rpstore_client benchmark::benchmark_main)
add_executable(link_emulator link_emulator.cc)
add_executable(query_benchmark query_benchmark.cc)
target_link_libraries(query_benchmark PRIVATE rpstore_client)
