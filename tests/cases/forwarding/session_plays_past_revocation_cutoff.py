#!/usr/bin/python3 -B
"""A session and a control connection that were opened before `revoke --keep-before` get the
segments after its cutoff."""
import time

from harness.case import require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole1", "pole2", "pole3"]) as site:
        for pole in ("pole1", "pole2", "pole3"):
            site.link_nodes("camera", pole)
        site.link_nodes("pole1", "pole2")
        site.link_nodes("pole2", "pole3")
        site.start_nodes()
        feed = LiveFeed("camera", "/h/live")
        name = site.wait_for_name("pole1", "/h/live")["versioned_name"]
        time.sleep(2)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(36)
        feed.finish_feed()
        require_condition(
            wait_until(lambda: site.wait_for_name("pole1", name)["segment_count"], 15),
            "the feed's end",
        )

        def revoke_key():
            print(
                site.run_checked(
                    "pole1", "revoke", "keys/camera.cert", "--keep-before", cutoff
                ).output
            )
            time.sleep(2)

        def is_served(client, number):
            return bool(
                client.call_method(
                    "fetch_segment",
                    name=name,
                    segment=number,
                    layer_count=1,
                    is_playback=False,
                    timeout=3,
                )[1]
            )

        if is_control:
            revoke_key()
        viewer, client = SessionRecorder("pole1", "/h/live"), ControlClient("pole1")
        require_condition(
            is_served(client, 0) and wait_until(lambda: viewer.segments, 15), "segment 0"
        )
        if not is_control:
            revoke_key()
        # A session delivers a few seconds ahead, which no later revocation can recall.
        earlier_count = 0 if is_control else len(viewer.segments)
        kept_count = site.wait_for_name("pole1", name)["segment_count"]
        require_condition(
            kept_count < 12 and not is_served(ControlClient("pole1"), 17),
            "a cutoff before segment 12",
        )
        wait_until(lambda: viewer.outcome, 50)
        is_voided_segment_served = is_served(client, 17)
        print(
            f"kept segments: {kept_count}; the open connection gets segment 17:"
            f" {is_voided_segment_served}"
        )
        print("session:", viewer.format_history())
        later_numbers = [segment[2] for segment in viewer.segments[earlier_count:]]
        return (
            bool(is_voided_segment_served)
            or viewer.outcome is None
            or not all(number < kept_count for number in later_numbers)
        )


run_case(detect_fault)
