pkg_check_modules(CODECS REQUIRED IMPORTED_TARGET GLOBAL
                  libavcodec libavdevice libavfilter libavformat libavutil opus vpx)
ridgecast_add_module(media_codec ridgecast_base ridgecast_content ridgecast_media_format
                     ridgecast_runtime PkgConfig::CODECS)
# srt_listener.cpp interposes these functions for libavformat.
foreach(symbol srt_epoll_wait srt_listen srt_recvmsg)
  target_link_options(ridgecast_media_codec INTERFACE LINKER:--export-dynamic-symbol=${symbol})
endforeach()
