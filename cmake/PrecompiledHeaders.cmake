# Precompiled headers hold standard and third-party headers only, so that no edit of this project
# invalidates them. They hide a missing #include; scripts/lint.sh compiles without them and finds it.

set(rpstore_library_headers
    <algorithm> <array> <atomic> <bit> <chrono> <cmath> <deque> <filesystem> <functional> <future>
    <list> <map> <memory> <mutex> <optional> <random> <set> <span> <string> <string_view> <thread>
    <tuple> <unordered_map> <utility> <variant> <vector>
    <absl/algorithm/container.h> <absl/container/btree_map.h> <absl/container/btree_set.h>
    <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
    <absl/container/inlined_vector.h> <absl/functional/any_invocable.h>
    <absl/functional/function_ref.h> <fmt/format.h> <spdlog/spdlog.h>
    <google/protobuf/extension_set.h> <google/protobuf/generated_message_util.h>
    <google/protobuf/io/coded_stream.h> <google/protobuf/message_lite.h>
    <google/protobuf/repeated_field.h>)

# Defines the target that compiles the header set `kind` from the remaining arguments.
function(rpstore_add_precompiled_header kind)
  set(target rpstore_${kind}_pch)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/${target}.cc CONTENT "")
  add_library(${target} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/${target}.cc)
  target_link_libraries(${target} PRIVATE fmt::fmt spdlog::spdlog)
  target_precompile_headers(${target} PRIVATE ${ARGN})
  # Otherwise Clang rejects a header from ccache, whose inputs have other modification times.
  target_compile_options(${target} PRIVATE
                         "$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")
endfunction()

# Compiles `target` with the header set `kind`, which is `library` or `test`.
function(rpstore_use_precompiled_header target kind)
  if(CMAKE_DISABLE_PRECOMPILE_HEADERS)
    return()
  endif()
  target_precompile_headers(${target} REUSE_FROM rpstore_${kind}_pch)
  # The compiler rejects a header that was compiled with -fPIC in a file that is compiled with -fPIE.
  target_compile_options(${target} PRIVATE -fPIC)
  # By default GCC collects its garbage at 256 MB, most of which the header alone occupies.
  target_compile_options(${target} PRIVATE
                         $<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=400000>)
endfunction()

rpstore_add_precompiled_header(library ${rpstore_library_headers})
