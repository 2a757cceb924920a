find_package(GTest REQUIRED)
include(GoogleTest)

rpstore_add_precompiled_header(test ${rpstore_library_headers} <gmock/gmock.h> <gtest/gtest.h>
                               <nlohmann/json.hpp>)
target_link_libraries(rpstore_test_pch PRIVATE GTest::gmock)

file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt unit/*/CMakeLists.txt)
foreach(list ${lists})
  cmake_path(GET list PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
