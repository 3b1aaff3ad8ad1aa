# The target `cpp_tests` builds the programs that CTest runs.
add_custom_target(cpp_tests)

# ridgecast_add_tests(<name> <directory> <libraries>...) builds <directory>/*.cpp as <name>_tests.
function(ridgecast_add_tests name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT RIDGECAST_BUILD_TESTS OR NOT sources)
    return()
  endif()
  add_executable(${name}_tests ${sources})
  add_dependencies(cpp_tests ${name}_tests)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_tests PRIVATE RIDGECAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_tests PRIVATE ${ARGN} ridgecast_test_mesh GTest::gmock
                                              GTest::gtest_main ${RAPIDCHECK_LIBRARY})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                 ${PROJECT_BINARY_DIR}/test-bin)
  gtest_discover_tests(${name}_tests TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 600)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                                         ${PROJECT_SOURCE_DIR}/tests/open_bugs.cmake
                                         ${PROJECT_SOURCE_DIR}/tests/durations.cmake)
endfunction()

# ridgecast_add_module(<name> <libraries>...) builds the current directory as the static library
# ridgecast_<name>, and the directory that mirrors it under tests/ as <name>_tests.
function(ridgecast_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(ridgecast_${name} STATIC ${sources})
  target_include_directories(ridgecast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(ridgecast_${name} PUBLIC ${ARGN})
  file(RELATIVE_PATH module_path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  ridgecast_add_tests(${name} ${PROJECT_SOURCE_DIR}/tests/${module_path} ridgecast_${name})
endfunction()

# ridgecast_select_linkage(<variable> <shared library> <archives>...) sets <variable> to link items:
# <archives> for a program with the property RIDGECAST_STATIC, and <shared library> for any other.
function(ridgecast_select_linkage variable shared_library)
  set(is_static $<BOOL:$<TARGET_PROPERTY:RIDGECAST_STATIC>>)
  list(TRANSFORM ARGN REPLACE .+ $<${is_static}:-l:\\0> OUTPUT_VARIABLE archives)
  set(${variable} ${archives} $<$<NOT:${is_static}>:${shared_library}> PARENT_SCOPE)
endfunction()

# ridgecast_install_target(<target>) installs <target>, and adds it to the target `installable`,
# which builds all that `cmake --install` needs.
add_custom_target(installable)
function(ridgecast_install_target target)
  install(TARGETS ${target})
  add_dependencies(installable ${target})
endfunction()
