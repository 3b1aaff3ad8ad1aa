# The C++ tests whose bugs are open. The README's "Known issues" describes them. CTest includes this
# file after it has discovered a directory's tests.

# Each name is as `ctest -N` prints it. A listed test must end with a failed assertion. If it passes,
# crashes or throws, CTest reports it, so that this list stays true.
set(open_bug_tests
    # A jam that leaves the base layers little margin still freezes a whole site.
    promises.JamCollapseTest.AJamOnASideBranchSparesAFullMainField
)

# The list holds for the tests' own seeds.
if(open_bug_tests AND NOT DEFINED ENV{RIDGECAST_TEST_SEED})
  set_tests_properties(
    ${open_bug_tests} PROPERTIES PASS_REGULAR_EXPRESSION "\\[  FAILED  \\] 1 test, listed below"
                                 FAIL_REGULAR_EXPRESSION "thrown in ;Sanitizer")
endif()
