add_executable(publish_clip_records publish_clip_records.cpp)
target_link_libraries(publish_clip_records PRIVATE ridgecast_control)
set_target_properties(publish_clip_records PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                            ${PROJECT_BINARY_DIR}/bench-bin)
