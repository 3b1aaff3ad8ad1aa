ridgecast_add_module(cdn ridgecast_base ridgecast_baselines ridgecast_browser ridgecast_cell
                     ridgecast_consumer ridgecast_playout ridgecast_tcp)
