rpstore_add_module(client rpstore_routing rpstore_format)
# With the precompiled header, GCC 12 folds two InlinedVector types and warns of their array bounds.
set_source_files_properties(scan/hedger.cc scan/planner.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
