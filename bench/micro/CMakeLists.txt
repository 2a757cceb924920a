file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(rpstore_microbench ${sources})
target_include_directories(rpstore_microbench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(rpstore_microbench PRIVATE rpstore_allocator rpstore_storage rpstore_workload
                                                 rpstore_transfer benchmark::benchmark_main)
