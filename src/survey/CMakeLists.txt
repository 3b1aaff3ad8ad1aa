find_library(CSV_LIBRARY csv REQUIRED)
find_package(pugixml REQUIRED)
ridgecast_add_module(survey ridgecast_base ${CSV_LIBRARY} pugixml::pugixml)
