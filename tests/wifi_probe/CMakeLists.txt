add_executable(wifi_probe wifi_probe.cpp)
target_link_libraries(wifi_probe PRIVATE ridgecast_runtime)
add_executable(feed_probe feed_probe.cpp)
target_link_libraries(feed_probe PRIVATE ridgecast_control ridgecast_ndn)
set_target_properties(wifi_probe feed_probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                       ${PROJECT_BINARY_DIR}/test-bin)
