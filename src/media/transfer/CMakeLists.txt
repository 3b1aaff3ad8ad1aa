ridgecast_add_module(media_transfer ridgecast_base ridgecast_content ridgecast_control
                     ridgecast_custody ridgecast_media_codec ridgecast_media_format ridgecast_ndn
                     ridgecast_runtime)
