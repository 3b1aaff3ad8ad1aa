ridgecast_add_module(directory ridgecast_base ridgecast_content ridgecast_link ridgecast_ndn
                     ridgecast_routing ridgecast_security)
