ridgecast_add_module(audience ridgecast_base ridgecast_consumer ridgecast_content ridgecast_link
                     ridgecast_player ridgecast_routing)
