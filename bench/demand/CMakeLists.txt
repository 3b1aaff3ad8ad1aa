add_executable(site_demand site_demand.cpp)
target_link_libraries(site_demand PRIVATE ridgecast_driver)
set_target_properties(site_demand PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                             ${PROJECT_BINARY_DIR}/bench-bin)
