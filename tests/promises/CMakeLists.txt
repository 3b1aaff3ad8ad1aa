ridgecast_add_tests(promises ${CMAKE_CURRENT_SOURCE_DIR} ridgecast_simulator ridgecast_report
                    ridgecast_telemetry)
