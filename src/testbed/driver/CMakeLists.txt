ridgecast_add_module(driver ridgecast_base ridgecast_baselines ridgecast_device ridgecast_history
                     ridgecast_node ridgecast_radio ridgecast_tcp ridgecast_workload)
