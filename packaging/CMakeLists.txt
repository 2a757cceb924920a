include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# librpstore.so: the client and the modules below it.
add_library(rpstore_shared SHARED $<TARGET_OBJECTS:rpstore_client> $<TARGET_OBJECTS:rpstore_format>
                                  $<TARGET_OBJECTS:rpstore_query> $<TARGET_OBJECTS:rpstore_base>)
add_library(rpstore::rpstore ALIAS rpstore_shared)
target_link_libraries(rpstore_shared PRIVATE rpstore_client)
target_compile_features(rpstore_shared PUBLIC cxx_std_20)
target_include_directories(rpstore_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# Before 1.0, a minor release may change the layout of the public structs.
set_target_properties(rpstore_shared PROPERTIES OUTPUT_NAME rpstore EXPORT_NAME rpstore
                      VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rpstore)
write_basic_package_version_file(rpstoreConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS rpstore)
install(TARGETS rpstore_shared EXPORT rpstoreConfig)
install(EXPORT rpstoreConfig NAMESPACE rpstore:: DESTINATION ${config_directory})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rpstoreConfigVersion.cmake DESTINATION ${config_directory})
install(DIRECTORY ../include/rpstore TYPE INCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(CODE "set(doc_directory \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")")
install(SCRIPT rewrite_source_links.cmake)
install(FILES alerts.yml gateway.toml rpstore.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/rpstore)
install(FILES rpstore.service rpstore-gateway.service DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "rpstore maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed record store that keeps records sorted by key")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/dist)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libcurl4, libexpected-dev, tzdata")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/preinst ${CMAKE_CURRENT_SOURCE_DIR}/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/prerm ${CMAKE_CURRENT_SOURCE_DIR}/postrm)
include(CPack)
