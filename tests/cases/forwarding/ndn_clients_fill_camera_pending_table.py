#!/usr/bin/python3 -B
"""B5, COR7: NDN clients that wait for future segments fill a camera's pending table, and stall
the feed's viewers.

Six clients of the camera's NDN socket each keep 1,000 Interests pending, within the quota of a
face.
Expected: a viewer on a pole keeps playing, the table stays within its caps, and it empties once
the Interests have expired. Control: one client.
"""
import contextlib
import threading
import time
from harness.case import require_condition, run_case, wait_until
from harness.local_clients import NdnClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

NAME = "/h/live/main"


def repeat_interests(versioned_name, first_segment, stop_event):
    with NdnClient("camera", timeout_s=None) as client:

        def discard_replies():
            with contextlib.suppress(OSError):
                while client.connection.recv(1 << 16):
                    pass

        threading.Thread(target=discard_replies, daemon=True).start()
        while not stop_event.wait(0.5):
            for segment in range(first_segment, first_segment + 1000):
                client.send_interest(f"{versioned_name}/seq={segment}")


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole1", "pole2"]) as site:
        site.link_nodes("camera", "pole1")
        site.link_nodes("pole1", "pole2")
        site.start_nodes()
        LiveFeed("camera", NAME)
        versioned_name = site.wait_for_name("pole2", NAME)["versioned_name"]
        viewer, stop_event = SessionRecorder("pole2", NAME), threading.Event()
        require_condition(wait_until(lambda: len(viewer.segments) > 3, 20), "the viewer to play")
        initial_stall_s = viewer.compute_stall_s()
        for index in range(1 if is_control else 6):
            threading.Thread(
                target=repeat_interests,
                args=(versioned_name, 100 + 1000 * index, stop_event),
                daemon=True,
            ).start()
        time.sleep(25)
        stall_s, status = viewer.compute_stall_s() - initial_stall_s, site.get_status("camera")
        stop_event.set()
        print(
            f"stalled for {stall_s:.1f} s:"
            f" {viewer.format_history()}\n{status['usage']} {status['counters']}"
        )
        usage, limit = status["usage"], status["pending_limit"]
        is_capped = (
            usage["pending_peak_count"] <= limit and usage["pending_peak_bytes"] <= 512 * limit
        )
        is_drained = wait_until(
            lambda: site.get_status("camera")["usage"]["pending_count"] < 10, 12
        )
        return stall_s >= 3 or not is_capped or not is_drained


run_case(detect_fault)
