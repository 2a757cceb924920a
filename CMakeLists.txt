cmake_minimum_required(VERSION 3.25)
project(rpstore VERSION 0.8.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

option(RPSTORE_TESTS "Define the test and benchmark targets" ON)
# It shows that the audit detects each bug (journal/audit.md). Such a program can lose data, so turn
# it on only for that check.
option(RPSTORE_PLANTED_BUGS "Compile the deliberate bugs into every target, for the audit" OFF)
# bench/peers/run.sh installs those libraries and turns it on. See journal/peer-comparison.md.
option(RPSTORE_PEERS "Define peer_bench, which needs the client libraries of other databases" OFF)
# It halves a first build of the tests (journal/ci-time.md), but an edit recompiles eight files. The
# sanitizer presets, which mostly CI builds, turn it on.
option(RPSTORE_UNITY_TESTS "Compile several test files as one" OFF)
# The plugin shortens the lint stage, whose preset turns it on. See journal/ci-time.md.
option(RPSTORE_LINT "Define the clang-tidy plugin, which needs the headers of Clang" OFF)
set(RPSTORE_SANITIZE "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
if(RPSTORE_SANITIZE)
  # GCC warns that TSan ignores Asio's fences. Asio synchronizes with mutexes as well.
  add_compile_options(-fsanitize=${RPSTORE_SANITIZE} -fno-sanitize-recover=all
                      $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=${RPSTORE_SANITIZE})
endif()
if(RPSTORE_PLANTED_BUGS)
  add_compile_definitions(RPSTORE_PLANTED_BUGS)
endif()

include(cmake/Dependencies.cmake)
include(cmake/PrecompiledHeaders.cmake)
include(cmake/UnityTests.cmake)
include(cmake/Modules.cmake)

# Each module depends only on modules earlier in this list.
foreach(module base runtime format query protocol routing client raft storage membership group
               bucket index placement lease rollback node_context server cluster_report controller
               settings recovery admin node transfer salvage http workload cli)
  add_subdirectory(src/${module})
endforeach()

add_subdirectory(python)
add_subdirectory(packaging)

if(RPSTORE_TESTS)
  add_subdirectory(examples/cpp)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()

if(RPSTORE_PEERS)
  add_subdirectory(bench/peers)
endif()

if(RPSTORE_LINT)
  add_subdirectory(scripts/clang_tidy)
endif()
