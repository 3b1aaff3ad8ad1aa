add_subdirectory(http)
add_subdirectory(playout)
ridgecast_add_module(gateway ridgecast_http ridgecast_playout ridgecast_control ridgecast_telemetry
                     ridgecast_media_format)
