ridgecast_add_module(sharing ridgecast_base ridgecast_cache ridgecast_content ridgecast_directory
                     ridgecast_link ridgecast_routing)
