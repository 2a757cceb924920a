cmake_minimum_required(VERSION 3.25)
project(route_query CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(rpstore REQUIRED)
endif()
add_executable(route_query route_query.cc)
target_link_libraries(route_query PRIVATE rpstore::rpstore)
