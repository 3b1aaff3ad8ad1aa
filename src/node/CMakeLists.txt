ridgecast_add_module(node ridgecast_audience ridgecast_base ridgecast_cell
                     ridgecast_consumer ridgecast_content ridgecast_custody ridgecast_directory
                     ridgecast_forwarder ridgecast_interest ridgecast_link ridgecast_producer
                     ridgecast_night ridgecast_routing)
