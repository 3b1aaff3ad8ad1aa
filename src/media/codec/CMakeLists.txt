pkg_check_modules(CODECS REQUIRED IMPORTED_TARGET GLOBAL
                  libavcodec libavdevice libavfilter libavformat libavutil opus vpx)
ridgecast_add_module(media_codec ridgecast_base ridgecast_content ridgecast_media_format
                     ridgecast_runtime PkgConfig::CODECS)
