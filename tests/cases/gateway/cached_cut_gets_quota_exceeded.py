#!/usr/bin/python3 -B
"""The limit on uncached HLS segments also refuses the cached segments of a cut.

Eight players behind one address wait for segments of a feed whose camera has lost power. Another
one asks for a cached segment of a cut. --control asks for the same bytes by the name of the cut's
source. AREA: gateway.
"""
import contextlib
import threading
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

CLIENT_ADDRESS = "127.0.5.5"


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        path = create_grey_video("a.y4m", 6)
        site.publish_file("camera", "/h/clip", path)
        site.run_checked("camera", "cut", "/h/clip", "/h/cut", "--start", "0", "--duration", "4")
        stream = site.wait_for_stream("p1", "/h/clip" if is_control else "/h/cut")
        site.start_camera("camera", "/h/live", path)
        feed = site.wait_for_stream("p1", "/h/live", 2)
        segment_path = f"/hls{stream['versioned_name']}/0.m4s"
        status = site.fetch_path("p1", segment_path + "?wait_ms=5000").status
        require_condition(status == 200, f"the first request got {status}")
        site.daemons["camera"].kill()

        def request_feed_segment(number):
            with contextlib.suppress(OSError):
                feed_path = f"/hls{feed['versioned_name']}/{number}.m4s"
                site.fetch_path("p1", feed_path, source_address=CLIENT_ADDRESS)

        for number in range(3, 11):
            threading.Thread(target=request_feed_segment, args=(number,), daemon=True).start()
        time.sleep(0.3)
        start_time = time.monotonic()
        response = site.fetch_path("p1", segment_path, source_address=CLIENT_ADDRESS)
        elapsed_s = time.monotonic() - start_time
        summary = f"{segment_path}: status {response.status} after {elapsed_s:.1f} s"
        log_event(summary)
        return (response.status != 200 or elapsed_s > 1) and summary


run_case(detect_fault)
