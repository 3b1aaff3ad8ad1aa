ridgecast_add_module(baselines ridgecast_base ridgecast_cache ridgecast_consumer ridgecast_content
                     ridgecast_forwarder ridgecast_link ridgecast_ndn ridgecast_node
                     ridgecast_routing)
