configure_file(ridgecastd.service.in ridgecastd.service @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ridgecastd.service DESTINATION lib/systemd/system)
install(FILES 60-ridgecast.conf DESTINATION lib/sysctl.d)
install(DIRECTORY ../web/dist/ DESTINATION share/ridgecast/web)
install(DIRECTORY ../scenarios monitoring DESTINATION share/ridgecast)
install(DIRECTORY ../docs/ ../examples TYPE DOC)
install(FILES ridgecastd.toml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)

# The daemon looks for the web pages in ../share/ridgecast/web, relative to its own directory.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/ridgecast)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/web/dist ${PROJECT_BINARY_DIR}/share/ridgecast/web SYMBOLIC)
