ridgecast_add_module(emulator ridgecast_link ridgecast_base ridgecast_baselines ridgecast_control ridgecast_driver
                     ridgecast_emulated_node ridgecast_history ridgecast_radio ridgecast_runtime
                     ridgecast_scenario ridgecast_tcp)
