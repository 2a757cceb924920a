file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(rpstore ${sources})
target_compile_definitions(rpstore PRIVATE RPSTORE_VERSION="${PROJECT_VERSION}")
target_link_libraries(rpstore PRIVATE rpstore_client rpstore_node rpstore_http rpstore_workload
                                      rpstore_salvage rpstore_transfer rpstore_allocator)
rpstore_use_precompiled_header(rpstore library)
