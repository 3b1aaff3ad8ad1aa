add_library(ridgecast_embed SHARED c_api.cpp embedded_node.cpp session_reader.cpp)
target_include_directories(ridgecast_embed INTERFACE .)
target_link_libraries(ridgecast_embed PRIVATE ridgecast_control ridgecast_daemon
                      ridgecast_media_format ridgecast_runtime)
target_link_options(ridgecast_embed PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(
  ridgecast_embed
  PROPERTIES OUTPUT_NAME ridgecast
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}
             CXX_VISIBILITY_PRESET default
             PUBLIC_HEADER ridgecast.h
             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

add_executable(embed_example ${PROJECT_SOURCE_DIR}/examples/watch.c)
target_link_libraries(embed_example PRIVATE ridgecast_embed)
set_target_properties(embed_example PROPERTIES RUNTIME_OUTPUT_DIRECTORY .)

file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(ridgecast.pc.in ridgecast.pc @ONLY)
ridgecast_install_target(ridgecast_embed)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ridgecast.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
