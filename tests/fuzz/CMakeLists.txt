# scripts/fuzz sets RIDGECAST_FUZZ. Without it, each target runs a fixed sample as a unit test.
option(RIDGECAST_FUZZ "Link the fuzz targets with libFuzzer" OFF)

foreach(name tlv link_frame monitor_frame node routing manifest vp9 signed_mp4 custody fleet gateway)
  add_executable(fuzz_${name} ${name}_target.cpp)
  target_link_libraries(fuzz_${name} PRIVATE ridgecast_fleet ridgecast_test_mesh ridgecast_media_format)
  set_target_properties(fuzz_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/test-bin)
  if(RIDGECAST_FUZZ)
    target_sources(fuzz_${name} PRIVATE libfuzzer_driver.cpp)
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(fuzz_${name} PRIVATE sample_driver.cpp)
    add_test(NAME fuzz.${name} COMMAND fuzz_${name})
    add_dependencies(cpp_tests fuzz_${name})
  endif()
endforeach()
target_link_libraries(fuzz_gateway PRIVATE ridgecast_daemon)
target_link_libraries(fuzz_monitor_frame PRIVATE ridgecast_runtime)
