ridgecast_add_module(crowd ridgecast_base ridgecast_browser ridgecast_control ridgecast_emulated_node
                     ridgecast_history ridgecast_media_format ridgecast_playout ridgecast_radio
                     ridgecast_runtime ridgecast_workload)
