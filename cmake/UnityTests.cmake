# Test files instantiate mostly the same templates, so compiling several as one translation unit
# halves the time. CMake's UNITY_BUILD would merge their anonymous namespaces, whose names collide.

set(rpstore_unity_batch_size 8)

# Replaces the files in the list `sources_variable` by generated files that each concatenate several
# of them, with every anonymous namespace named after its file. A file stays separate if it defines
# a macro, or anything outside one anonymous namespace.
function(rpstore_merge_test_sources sources_variable)
  set(results)
  set(merged_count 0)
  foreach(source IN LISTS ${sources_variable})
    file(READ ${source} text)
    string(REGEX MATCHALL "\nnamespace {\n" openings "${text}")
    list(LENGTH openings opening_count)
    if(NOT opening_count EQUAL 1 OR text MATCHES "\n#define "
       OR NOT text MATCHES "\nnamespace rpstore[:a-z_]* {\nnamespace {\n"
       OR NOT text MATCHES "\n}  // namespace\n}  // namespace rpstore[:a-z_]*\n$")
      list(APPEND results ${source})
      continue()
    endif()
    cmake_path(GET source STEM stem)
    string(REPLACE "\nnamespace {\n" "\nnamespace ${stem} {\n" text "${text}")
    math(EXPR batch_index "${merged_count} / ${rpstore_unity_batch_size}")
    math(EXPR merged_count "${merged_count} + 1")
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_BINARY_DIR} OUTPUT_VARIABLE line_path)
    string(APPEND batch_${batch_index} "#line 1 \"${line_path}\"\n${text}")
    list(APPEND batch_indexes ${batch_index})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  endforeach()
  list(REMOVE_DUPLICATES batch_indexes)
  foreach(batch_index IN LISTS batch_indexes)
    set(path ${CMAKE_CURRENT_BINARY_DIR}/unity_${batch_index}.cc)
    file(WRITE ${path}.new "${batch_${batch_index}}")
    file(COPY_FILE ${path}.new ${path} ONLY_IF_DIFFERENT)
    list(APPEND results ${path})
  endforeach()
  set(${sources_variable} ${results} PARENT_SCOPE)
endfunction()
