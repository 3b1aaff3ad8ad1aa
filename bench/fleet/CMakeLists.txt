add_executable(fleet_bench fleet_bench.cpp)
target_link_libraries(fleet_bench PRIVATE ridgecast_simulator ridgecast_fleet ridgecast_test_mesh)
set_target_properties(fleet_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                             ${PROJECT_BINARY_DIR}/bench-bin)
