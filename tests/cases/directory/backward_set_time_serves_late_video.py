#!/usr/bin/python3 -B
"""DIR15: a backward `set-time` that is still past a key's end serves the video that the key
signed after its expiry.
Expected: the clip stays `untrusted`, since its key has expired at both times. Control: the
second `set-time` goes forward.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    links = [("crew", "p4"), ("p1", "p2"), ("p2", "p3"), ("p3", "p4"), ("p4", "p5"), ("p5", "p6")]
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3", "p4", "p5", "p6"], links) as site:
        not_after = shorten_certificate("crew")
        site.start_nodes()
        site.partition_nodes("p1", "p2", "p3")
        time.sleep(6)
        site.run_checked("p1", "set-time")
        earlier_time = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(time.time() - 3))
        require_condition(earlier_time > not_after, "the earlier time is not past the key's end")
        time.sleep(8)
        name = site.publish_clip("crew", "/h/late")
        site.heal_partitions()
        require_condition(
            wait_until(lambda: site.list_states("p1").get(name) == "untrusted", 30),
            "the late clip is not untrusted",
        )
        site.run_checked("p1", "set-time", *(() if is_control else ("--to", earlier_time)))
        time.sleep(3)
        state, status = (
            site.list_states("p2")[name],
            site.fetch_path("p2", f"/hls{name}/0.m4s").status,
        )
        return (
            []
            if (state, status) == ("untrusted", 410)
            else [f"the late clip is {state}, and the gateway answers {status}"]
        )


run_case(detect_fault)
