find_package(date REQUIRED)
ridgecast_add_module(lineup_csv ridgecast_base ridgecast_content ridgecast_lineup ridgecast_runtime
                     ridgecast_survey date::date-tz)
