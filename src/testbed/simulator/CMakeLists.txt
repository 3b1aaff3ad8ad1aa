find_package(TBB REQUIRED)
ridgecast_add_module(simulator ridgecast_base ridgecast_baselines ridgecast_driver ridgecast_history
                     ridgecast_node ridgecast_radio ridgecast_scenario ridgecast_workload TBB::tbb)
