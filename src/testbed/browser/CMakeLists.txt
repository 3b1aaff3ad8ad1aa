ridgecast_add_module(browser ridgecast_base ridgecast_content ridgecast_control ridgecast_link ridgecast_node
                     ridgecast_player ridgecast_playout ridgecast_sharing ridgecast_tcp)
