file(GLOB harness_sources CONFIGURE_DEPENDS harness/*.cc)
add_library(rpstore_sim_cluster STATIC ${harness_sources})
target_link_libraries(rpstore_sim_cluster PUBLIC rpstore_node rpstore_client rpstore_workload
                                                 rpstore_simulated_runtime)
rpstore_use_precompiled_header(rpstore_sim_cluster library)

file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cc)
add_library(rpstore_simulator_objects OBJECT ${simulator_sources})
target_link_libraries(rpstore_simulator_objects PUBLIC rpstore_sim_cluster rpstore_allocator)
rpstore_use_precompiled_header(rpstore_simulator_objects library)
add_executable(rpstore_simulator)
target_link_libraries(rpstore_simulator PRIVATE rpstore_simulator_objects)

# The simulator with the planted bugs. Only the files that have one are compiled again. They define
# the same symbols as their copies in the static libraries, so the linker takes none of those.
execute_process(COMMAND grep -rlF --include=*.cc "IsBugPlanted(" ${PROJECT_SOURCE_DIR}/src
                OUTPUT_VARIABLE planted_sources OUTPUT_STRIP_TRAILING_WHITESPACE)
string(REPLACE "\n" ";" planted_sources "${planted_sources}")
add_executable(rpstore_planted_simulator EXCLUDE_FROM_ALL ${planted_sources})
target_compile_definitions(rpstore_planted_simulator PRIVATE RPSTORE_PLANTED_BUGS)
target_link_libraries(rpstore_planted_simulator PRIVATE rpstore_simulator_objects)
set_target_properties(rpstore_planted_simulator PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
rpstore_use_precompiled_header(rpstore_planted_simulator library)

# Defines the test simulator_<name>_<seed> for each seed, so that CTest runs the seeds in parallel.
# The remaining arguments are the simulator's options.
function(rpstore_add_seed_tests name first_seed last_seed)
  foreach(seed RANGE ${first_seed} ${last_seed})
    add_test(NAME simulator_${name}_${seed} COMMAND rpstore_simulator --seed ${seed} ${ARGN})
  endforeach()
endfunction()

rpstore_add_seed_tests(mixed 1 100)
rpstore_add_seed_tests(replay 101 110 --check-replay)
foreach(profile data-loss quorum-loss hot-group one-failure site-power-loss upgrade)
  rpstore_add_seed_tests(${profile} 1 10 --profile ${profile})
endforeach()
rpstore_add_seed_tests(aged 1 1 --profile aged)
add_test(NAME simulator_one_way_cut COMMAND rpstore_simulator --profile one-failure --seed
                                            2600001665)
add_test(NAME simulator_one_way_cut_during_handoffs COMMAND rpstore_simulator --profile one-failure
                                                            --seed 2800030910)
add_test(NAME simulator_partial_cut COMMAND rpstore_simulator --profile one-failure --seed 7400500166)

file(GLOB fleet_model_sources CONFIGURE_DEPENDS fleet_model/*.cc)
add_executable(rpstore_fleet_model ${fleet_model_sources})
target_link_libraries(rpstore_fleet_model PRIVATE rpstore_sim_cluster rpstore_allocator)
rpstore_use_precompiled_header(rpstore_fleet_model library)
add_test(NAME fleet_model_light_load COMMAND rpstore_fleet_model light-load)
# The first batch exceeds the client's limit of pending bytes, so the client refuses the next ones.
add_test(NAME fleet_model_refused_batches
         COMMAND rpstore_fleet_model light-load --routes 20 --loaders 4 --duration 1)
set_tests_properties(fleet_model_refused_batches
                     PROPERTIES PASS_REGULAR_EXPRESSION "bytes of pending writes" TIMEOUT 300)

add_dependencies(rpstore_test_programs rpstore_simulator rpstore_fleet_model)
rpstore_add_test(simulation rpstore_sim_cluster rpstore_salvage rpstore_test_support rpstore_http)
get_property(simulator_tests DIRECTORY PROPERTY TESTS)
set_tests_properties(${simulator_tests} PROPERTIES COST 2)
# These seeds draw block loads into buckets of 4 KiB. scripts/stages.py gives the label priority.
set_tests_properties(simulator_upgrade_2 simulator_one-failure_2 simulator_mixed_2 simulator_mixed_29
                     simulator_mixed_36 simulator_replay_102 PROPERTIES COST 5 LABELS long)
set_tests_properties(simulator_aged_1 PROPERTIES COST 9 LABELS long)
# Its TIMEOUT could expire without that priority.
set_tests_properties(fleet_model_refused_batches PROPERTIES LABELS long)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_LIST_DIR}/test_costs.cmake)
