add_executable(wifi_probe wifi_probe.cpp)
target_link_libraries(wifi_probe PRIVATE ridgecast_runtime)
set_target_properties(wifi_probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
