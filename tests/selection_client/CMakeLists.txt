# test_selections.py compiles it against the installed library. This target is for the linter.
add_executable(selection_client EXCLUDE_FROM_ALL selection_client.cc)
target_link_libraries(selection_client PRIVATE rpstore_client)
