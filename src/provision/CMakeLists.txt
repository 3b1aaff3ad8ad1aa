ridgecast_add_module(provision ridgecast_control ridgecast_daemon ridgecast_runtime
                     ridgecast_security ridgecast_survey ridgecast_toml)

# Each template becomes a string literal in NAME.inc.
foreach(template_path ${PROJECT_SOURCE_DIR}/packaging/ridgecastd.toml)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${template_path})
  cmake_path(GET template_path FILENAME template_name)
  file(READ ${template_path} template)
  file(CONFIGURE OUTPUT ${template_name}.inc CONTENT "R\"template(@template@)template\"" @ONLY)
endforeach()
target_include_directories(ridgecast_provision PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
