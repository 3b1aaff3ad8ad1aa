ridgecast_add_module(workload ridgecast_browser ridgecast_cdn ridgecast_history ridgecast_node)
if(RIDGECAST_BUILD_TESTS)
  target_link_libraries(workload_tests PRIVATE ridgecast_check)
endif()
