add_library(rpstore_test_support STATIC local_resources.cc)
target_include_directories(rpstore_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpstore_test_support PUBLIC rpstore_runtime)

add_library(rpstore_test_main STATIC test_main.cc)
target_link_libraries(rpstore_test_main PUBLIC GTest::gmock spdlog::spdlog)
