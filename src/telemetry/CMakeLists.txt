ridgecast_add_module(telemetry ridgecast_base ridgecast_link ridgecast_ndn ridgecast_node
                     ridgecast_routing ridgecast_security)
