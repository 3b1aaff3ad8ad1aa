# The pole daemon links this library, so it must not depend on a codec or on FFmpeg.
ridgecast_add_module(media_format ridgecast_base ridgecast_content)
