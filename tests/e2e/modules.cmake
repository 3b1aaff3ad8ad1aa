# The CTest file of `scripts/test e2e`. Each module is one pytest process, to which CTest allocates
# cores that no other module uses. conftest.py pins the process to them, because Debian's CTest
# ignores PROCESSOR_AFFINITY. The including file sets total_core_count, log_directory and
# site_directory.

# These run a QEMU guest, or programs with no real-time encoder and no browser.
set(one_core_modules
    bad_input capture custody export export_repeats export_versions fleet_systemd fleet_wifi
    interface_loss issued_poles launcher local_site night_radios operator_commands overhearing
    provision provision_crowd provision_repeats provision_wifi radar random_sites retuning roaming run_results
    safety stolen_pole_certificate stored_archives stored_formats surveys test_runner wifi)
# These run daemons beside an encoder, or a browser with no video.
set(two_core_modules
    admission drivers fleet fleet_contents fleet_trials full_disk gateway installation large_map
    large_store lifecycle lossy_chain media_commands media_files media_input_faults media_live
    media_metadata night pending_cap phone_sharing playback_recorder poster real_gateways
    rolling_restart stock_clients unknown_end uplink valley_map)
# Any other module gets enough for daemons, a live encoder and browsers that play video.
set(default_core_count 4)

cmake_policy(VERSION 3.25)
cmake_path(SET root NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../..)
set(CTEST_RESOURCE_SPEC_FILE ${log_directory}/cores.json)
foreach(core_number RANGE 1 ${total_core_count})
  list(APPEND cores "{\"id\": \"${core_number}\"}")
endforeach()
list(JOIN cores ", " cores)
file(WRITE ${CTEST_RESOURCE_SPEC_FILE}
     "{\"version\": {\"major\": 1, \"minor\": 0}, \"local\": [{\"cores\": [${cores}]}]}")

file(GLOB module_paths ${CMAKE_CURRENT_LIST_DIR}/test_*.py)
foreach(module_path IN LISTS module_paths)
  cmake_path(GET module_path STEM module)
  string(SUBSTRING ${module} 5 -1 short_name)
  set(core_count ${default_core_count})
  if(short_name IN_LIST one_core_modules)
    set(core_count 1)
  elseif(short_name IN_LIST two_core_modules)
    set(core_count 2)
  endif()
  if(core_count GREATER total_core_count)
    set(core_count ${total_core_count})
  endif()
  add_test(${module} ${root}/scripts/run-in-session /usr/bin/python3 -m pytest --verbose
           -p no:cacheprovider --basetemp ${site_directory}/${short_name}
           --junitxml ${log_directory}/${module}.xml -o junit_logging=all ${module_path})
  set_tests_properties(${module} PROPERTIES WORKING_DIRECTORY ${root} PROCESSORS ${core_count}
                                            RESOURCE_GROUPS ${core_count},cores:1)
endforeach()
include(${root}/tests/durations.cmake)
