ridgecast_add_module(workload ridgecast_base ridgecast_baselines ridgecast_browser ridgecast_cdn
                     ridgecast_consumer ridgecast_content ridgecast_directory ridgecast_history
                     ridgecast_link ridgecast_ndn ridgecast_node ridgecast_producer ridgecast_radio
                     ridgecast_runtime ridgecast_scenario ridgecast_tcp ridgecast_media_format)
if(RIDGECAST_BUILD_TESTS)
  target_link_libraries(workload_tests PRIVATE ridgecast_check)
endif()
