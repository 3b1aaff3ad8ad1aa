ridgecast_add_module(producer ridgecast_base ridgecast_content ridgecast_custody ridgecast_directory
                     ridgecast_media_format)
