add_executable(max_base_rate max_base_rate.cpp ${PROJECT_SOURCE_DIR}/tests/promises/raw_goodput.cpp)
target_link_libraries(max_base_rate PRIVATE ridgecast_test_mesh ridgecast_simulator)
set_target_properties(max_base_rate PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                               ${PROJECT_BINARY_DIR}/bench-bin)
