ridgecast_add_module(provision ridgecast_base ridgecast_control ridgecast_daemon ridgecast_link
                     ridgecast_runtime ridgecast_security ridgecast_survey ridgecast_toml
                     ridgecast_wifi)

# templates.inc has one {name, text} pair for each template.
file(GLOB template_paths CONFIGURE_DEPENDS templates/* ${PROJECT_SOURCE_DIR}/packaging/ridgecastd.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${template_paths})
foreach(template_path IN LISTS template_paths)
  cmake_path(GET template_path FILENAME template_name)
  file(READ ${template_path} template)
  string(APPEND entries "{\"${template_name}\", R\"template(${template})template\"},\n")
endforeach()
file(CONFIGURE OUTPUT templates.inc CONTENT "@entries@" @ONLY)
target_include_directories(ridgecast_provision PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
