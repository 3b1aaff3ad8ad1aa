ridgecast_add_module(daemon ridgecast_control ridgecast_gateway ridgecast_interest ridgecast_runtime
                     ridgecast_toml)
