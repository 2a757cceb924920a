file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rpstore_simulated_runtime STATIC ${sources})
target_include_directories(rpstore_simulated_runtime PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpstore_simulated_runtime PUBLIC rpstore_runtime)
