rpstore_add_module(server rpstore_index rpstore_placement rpstore_bucket rpstore_group
                   nlohmann_json::nlohmann_json)
set_source_files_properties(survey/node_report.cc PROPERTIES
                            COMPILE_DEFINITIONS RPSTORE_VERSION="${PROJECT_VERSION}")
