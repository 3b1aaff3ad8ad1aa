add_executable(capture_bench capture_bench.cpp)
target_link_libraries(capture_bench PRIVATE ridgecast_simulator)
set_target_properties(capture_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                               ${PROJECT_BINARY_DIR}/bench-bin)
