rpstore_add_module(http rpstore_node_context rpstore_transfer rpstore_client PkgConfig::zlib
                   PkgConfig::zstd)

# static_assets.cc embeds these files with the assembler's .incbin directive, which ccache does not
# track and therefore never caches. Link-time optimization would lose the symbols that they define.
file(GLOB assets CONFIGURE_DEPENDS assets/*)
set_source_files_properties(
  static_assets.cc PROPERTIES OBJECT_DEPENDS "${assets}" COMPILE_DEFINITIONS
                              RPSTORE_ASSET_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/assets/")
set_source_files_properties(static_assets.cc PROPERTIES COMPILE_OPTIONS -fno-lto)
