ridgecast_add_module(interest ridgecast_base ridgecast_content ridgecast_directory ridgecast_link
                     ridgecast_ndn ridgecast_security)
