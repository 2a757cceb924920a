rpstore_add_module(cluster_report rpstore_node_context rpstore_index rpstore_placement)
set_source_files_properties(node_report.cc PROPERTIES
                            COMPILE_DEFINITIONS RPSTORE_VERSION="${PROJECT_VERSION}")
