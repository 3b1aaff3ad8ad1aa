ridgecast_add_module(daemon ridgecast_control ridgecast_fleet ridgecast_gateway ridgecast_interest
                     ridgecast_runtime ridgecast_survey ridgecast_telemetry ridgecast_toml)
target_compile_definitions(ridgecast_daemon PRIVATE RIDGECAST_VERSION="${PROJECT_VERSION}")
