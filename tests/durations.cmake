# Gives each test its duration in durations.txt as its cost, so that CTest starts the longest first
# even with no record of an earlier run. CTest includes this file after a directory's tests.
file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/durations.txt duration_lines REGEX "^[0-9]")
foreach(line IN LISTS duration_lines)
  string(REGEX MATCH "^([0-9]+) (.*)" line "${line}")
  set_tests_properties(${CMAKE_MATCH_2} PROPERTIES COST ${CMAKE_MATCH_1})
endforeach()
