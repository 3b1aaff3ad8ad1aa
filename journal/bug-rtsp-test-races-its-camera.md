# The RTSP test started `publish` before its camera

**Found by** a model that ran the end-to-end tests on a busy host. `test_source_drops_and_returns[rtsp]` failed in 3 of 45 runs with "Connection refused".

**Cause.** `publish` exits if a camera refuses its first connection, as it should. The test started it before the mock camera, and passed only because Python usually starts faster.

**Fix.** The test waits for the camera's listening socket before it starts `publish`. Its assertions are unchanged, and it passed 24 of 24 runs under the same load.

**Cost.** None.
