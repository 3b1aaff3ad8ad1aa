ridgecast_add_module(telemetry ridgecast_audience ridgecast_base ridgecast_content ridgecast_directory ridgecast_link
                     ridgecast_ndn ridgecast_night ridgecast_node ridgecast_routing ridgecast_security)
