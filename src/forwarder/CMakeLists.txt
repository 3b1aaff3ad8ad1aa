ridgecast_add_module(forwarder ridgecast_base ridgecast_cache ridgecast_cell ridgecast_content ridgecast_directory
                     ridgecast_link ridgecast_media_format ridgecast_routing ridgecast_sharing)
