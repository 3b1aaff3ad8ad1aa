ridgecast_add_module(daemon ridgecast_base ridgecast_control ridgecast_custody ridgecast_directory
                     ridgecast_fleet ridgecast_gateway ridgecast_http ridgecast_interest ridgecast_runtime
                     ridgecast_security ridgecast_survey ridgecast_telemetry ridgecast_toml
                     ridgecast_night ridgecast_wifi)
target_compile_definitions(ridgecast_daemon PRIVATE RIDGECAST_VERSION="${PROJECT_VERSION}")
