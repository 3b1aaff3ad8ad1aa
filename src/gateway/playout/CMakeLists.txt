ridgecast_add_module(playout ridgecast_audience ridgecast_base ridgecast_cell ridgecast_consumer ridgecast_content
                     ridgecast_control ridgecast_custody ridgecast_directory ridgecast_link ridgecast_node
                     ridgecast_player ridgecast_runtime)
