find_package(tomlplusplus REQUIRED GLOBAL)
ridgecast_add_module(toml ridgecast_survey)
