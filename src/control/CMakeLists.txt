ridgecast_add_module(control ridgecast_base ridgecast_content ridgecast_custody ridgecast_directory
                     ridgecast_link ridgecast_node ridgecast_producer ridgecast_runtime
                     ridgecast_night ridgecast_security)
