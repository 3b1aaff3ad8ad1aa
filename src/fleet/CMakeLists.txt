ridgecast_add_module(fleet ridgecast_base ridgecast_link ridgecast_ndn ridgecast_node
                     ridgecast_security ridgecast_telemetry)
