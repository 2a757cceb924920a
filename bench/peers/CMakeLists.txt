pkg_check_modules(peer_clients REQUIRED IMPORTED_TARGET libpq libmongoc-1.0 grpc++)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)

add_custom_command(
  OUTPUT etcd.pb.cc etcd.grpc.pb.cc
  COMMAND protobuf::protoc --cpp_out=. --grpc_out=. --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN}
          -I ${CMAKE_CURRENT_SOURCE_DIR} etcd.proto
  DEPENDS etcd.proto)
add_custom_target(etcd_stubs DEPENDS etcd.pb.cc)
add_dependencies(rpstore_generated_headers etcd_stubs)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(peer_bench EXCLUDE_FROM_ALL ${sources} etcd.pb.cc etcd.grpc.pb.cc
                          ${PROJECT_SOURCE_DIR}/src/cli/bench_flags.cc
                          ${PROJECT_SOURCE_DIR}/src/cli/command.cc
                          ${PROJECT_SOURCE_DIR}/src/cli/console.cc
                          ${PROJECT_SOURCE_DIR}/src/cli/local_path.cc
                          ${PROJECT_SOURCE_DIR}/src/cli/allocator.cc
                          ${PROJECT_SOURCE_DIR}/src/cli/main.cc)
add_dependencies(peer_bench etcd_stubs)
target_compile_definitions(peer_bench PRIVATE RPSTORE_VERSION="${PROJECT_VERSION}")
target_include_directories(peer_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_include_directories(peer_bench SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(peer_bench PRIVATE protobuf::libprotobuf rpstore_workload
                                         PkgConfig::peer_clients rpstore_allocator)
# bson_t has an alignment attribute, which is irrelevant to pointers in templates.
target_compile_options(peer_bench PRIVATE -Wno-ignored-attributes)
