ridgecast_add_module(planner ridgecast_base ridgecast_check ridgecast_driver ridgecast_provision
                     ridgecast_report ridgecast_runtime ridgecast_scenario ridgecast_simulator
                     ridgecast_survey)
