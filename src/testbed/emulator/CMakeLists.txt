ridgecast_add_module(emulator ridgecast_control ridgecast_driver ridgecast_emulated_node
                     ridgecast_history ridgecast_radio ridgecast_runtime ridgecast_scenario)
