add_subdirectory(http)
add_subdirectory(playout)
find_package(ZLIB REQUIRED)
ridgecast_select_linkage(zlib ZLIB::ZLIB libz.a)
ridgecast_add_module(gateway ridgecast_audience ridgecast_base ridgecast_cell ridgecast_consumer
                     ridgecast_content ridgecast_control ridgecast_custody
                     ridgecast_directory ridgecast_http ridgecast_lineup ridgecast_link
                     ridgecast_interest ridgecast_media_format ridgecast_playout
                     ridgecast_ndn ridgecast_night ridgecast_node ridgecast_producer ridgecast_runtime
                     ridgecast_security ridgecast_sharing ridgecast_telemetry ${zlib})
