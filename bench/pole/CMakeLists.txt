add_executable(loop_feeds loop_feeds.cpp)
target_link_libraries(loop_feeds PRIVATE ridgecast_control ridgecast_ndn)
set_target_properties(loop_feeds PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                            ${PROJECT_BINARY_DIR}/bench-bin)
