# Compatibility with 0.6.0: its build has no precompiled header. scripts/build_previous_release.sh
# injects this file into it.
set(rpstore_cmake_directory ${CMAKE_CURRENT_LIST_DIR})

function(rpstore_precompile_previous_release)
  include(${rpstore_cmake_directory}/PrecompiledHeaders.cmake)
  file(GLOB modules RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*)
  list(TRANSFORM modules PREPEND rpstore_)
  list(TRANSFORM modules REPLACE rpstore_cli$ rpstore)
  foreach(target ${modules})
    rpstore_use_precompiled_header(${target} library)
  endforeach()
endfunction()

cmake_language(DEFER CALL rpstore_precompile_previous_release)
