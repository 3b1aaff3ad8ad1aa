# A skip to live moved a page that had just been paused

`test_a_decode_error_just_before_a_segment_keeps_the_position` failed once on an overloaded host, with a position that had jumped. CPU throttling of
the browser did not repeat it in 24 runs. Stopping a pole for 2.5 to 8 s did, in 3 of 18.

**Cause.** The pole skips ahead for a page that has fallen behind. If the viewer paused while that segment was in transit, the page still applied the jump.

**Fix.** A paused page that has media discards a jump, and requests its position again.

In 5 more of those 18 runs the test's hook never ran: the page had opened another socket, and the hook was on a closed one. It now covers every socket.

**Test.** `test_a_pause_keeps_the_position_while_a_jump_is_in_transit` in `tests/e2e/test_player_versions.py`.
