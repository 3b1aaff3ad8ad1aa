find_package(nlohmann_json REQUIRED)
ridgecast_add_module(report ridgecast_survey ridgecast_check ridgecast_history ridgecast_night nlohmann_json::nlohmann_json)

# The page's sources become one string in the program, so that a report is self-contained.
foreach(name report.html report.css elements.js charts.js map.js answers.js sections.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
  file(READ page/${name} ${name})
endforeach()
configure_file(page_sources.inc.in page_sources.inc @ONLY)
target_include_directories(ridgecast_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
