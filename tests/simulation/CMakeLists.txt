file(GLOB harness_sources CONFIGURE_DEPENDS harness/*.cc)
add_library(rpstore_sim_cluster STATIC ${harness_sources})
target_link_libraries(rpstore_sim_cluster PUBLIC rpstore_server rpstore_client rpstore_workload
                                                 rpstore_simulated_runtime)

file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cc)
add_executable(rpstore_simulator ${simulator_sources})
target_link_libraries(rpstore_simulator PRIVATE rpstore_sim_cluster)
add_test(NAME simulator_seeds COMMAND rpstore_simulator --seed-count 100 --jobs 2)
add_test(NAME simulator_replay COMMAND rpstore_simulator --first-seed 101 --seed-count 10
                                       --check-replay)

rpstore_add_test(simulation rpstore_sim_cluster)
