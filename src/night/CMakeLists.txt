ridgecast_add_module(night ridgecast_base ridgecast_directory ridgecast_routing)
if(TARGET night_tests)
  target_link_libraries(night_tests PRIVATE ridgecast_telemetry)
endif()
