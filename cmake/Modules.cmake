add_custom_target(rpstore_generated_headers)
add_custom_target(rpstore_test_programs) # Everything that CTest runs.

# Defines the static library rpstore_<name> from every .cc and .proto file below the current
# directory, except main.cc. The remaining arguments are its link dependencies.
function(rpstore_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(schema ${schemas})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=lite:${generated} -I ${PROJECT_SOURCE_DIR}/src ${schema}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    list(APPEND outputs ${stem}.cc ${stem}.h)
  endforeach()
  add_custom_target(rpstore_${name}_schemas DEPENDS ${outputs})
  add_dependencies(rpstore_generated_headers rpstore_${name}_schemas)
  add_library(rpstore_${name} STATIC ${sources} ${outputs})
  add_dependencies(rpstore_${name} rpstore_${name}_schemas)
  target_include_directories(rpstore_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                                                    ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(rpstore_${name} SYSTEM PUBLIC ${generated})
  target_link_libraries(rpstore_${name} PUBLIC ${ARGN})
  rpstore_use_precompiled_header(rpstore_${name} library)
endfunction()

# Defines the GoogleTest executable <name>_test from every .cc file in the current directory.
# The remaining arguments are its link dependencies.
function(rpstore_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  if(RPSTORE_UNITY_TESTS)
    rpstore_merge_test_sources(sources)
  endif()
  add_executable(${name}_test ${sources})
  add_dependencies(rpstore_test_programs ${name}_test)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} rpstore_test_main rapidcheck)
  rpstore_use_precompiled_header(${name}_test test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name})
endfunction()
