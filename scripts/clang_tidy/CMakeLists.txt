find_path(CLANG_TIDY_INCLUDE_DIRECTORY clang-tidy/ClangTidyCheck.h HINTS /usr/lib/llvm-14/include
          REQUIRED)
add_library(rpstore_clang_tidy_plugin MODULE project_scope.cc)
target_include_directories(rpstore_clang_tidy_plugin SYSTEM PRIVATE ${CLANG_TIDY_INCLUDE_DIRECTORY})
target_compile_options(rpstore_clang_tidy_plugin PRIVATE -O0)
