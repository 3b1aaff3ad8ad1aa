add_executable(fill_store fill_store.cpp)
target_link_libraries(fill_store PRIVATE ridgecast_daemon)
set_target_properties(fill_store PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                            ${PROJECT_BINARY_DIR}/bench-bin)

add_library(sd_card_model MODULE sd_card_model.cpp)
set_target_properties(sd_card_model PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin
                                               CXX_VISIBILITY_PRESET default)
