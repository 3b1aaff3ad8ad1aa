ridgecast_add_module(browser ridgecast_baselines ridgecast_consumer ridgecast_content ridgecast_link
                     ridgecast_node
                     ridgecast_playout ridgecast_runtime ridgecast_sharing ridgecast_tcp)
