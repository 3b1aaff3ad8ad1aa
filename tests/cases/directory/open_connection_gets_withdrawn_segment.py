#!/usr/bin/python3 -B
"""DIR2, DIR5: after a pause, a control connection that was open before it gets a segment that
was withdrawn meanwhile.
Expected: `withdrawn` or `not_ready`. Control: the request comes on a new connection.
"""
import signal
import time
from harness.case import log_event, require_condition, run_case
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        name = site.publish_clip("crew", "/h/clip")
        request = dict(name=name, segment=0, layer_count=1, is_playback=False, timeout=5)
        with ControlClient("p3") as client:
            require_condition(
                client.call_method("fetch_segment", **request)[1], "p3 does not serve the clip"
            )
            site.daemons["p3"].send_signal(signal.SIGSTOP)
            site.run_checked("p1", "withdraw", "/h/clip")
            time.sleep(65)
            with ControlClient("p3") as new_client:
                requester = new_client if is_control else client
                requester.send_request("fetch_segment", **request)
                site.daemons["p3"].send_signal(signal.SIGCONT)
                reply, payloads = requester.read_message()
        log_event(reply)
        return ["p3 served a segment 65 s after its withdrawal"] if payloads else []


run_case(detect_fault)
