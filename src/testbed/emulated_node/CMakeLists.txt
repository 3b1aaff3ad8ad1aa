ridgecast_add_module(emulated_node ridgecast_base ridgecast_baselines ridgecast_daemon
                     ridgecast_driver ridgecast_history ridgecast_radio ridgecast_runtime
                     ridgecast_workload)
