ridgecast_add_module(radio ridgecast_base ridgecast_history ridgecast_link ridgecast_scenario ridgecast_survey
                     ridgecast_tcp)
