#!/usr/bin/python3 -B
"""COR2, COR4, DIR6: a session on an expired clip plays only its last segment, and succeeds.

The clip has expired, and an active cut has its last 4 s. Expected: a session on its versioned
name ends with `withdrawn`. --control cuts the first 4 s instead.
"""
from harness.case import log_event, require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        name = site.publish_clip("crew", "/h/clip", "--retention", 10, duration_s=10)
        site.run_checked("crew", "cut", name, "/h/cut", "--duration" if is_control else "--last", 4)
        require_condition(
            wait_until(lambda: site.list_states("p2")[name] == "cut_source"), "it did not expire"
        )
        site.run_cli("p2", "get", name, "--raw", "raw", "--timeout", 3)
        log_event("HLS:", site.fetch_path("p2", f"/hls{name}/media.m3u8"))
        segments = []
        with ControlClient("p2") as client:
            client.send_request("play_session", name=name)
            while not {"result", "error"} & (header := client.read_message()[0]).keys():
                segments += [header["segment"]] if "segment" in header else []
        log_event(f"the session delivered {segments}, and ended with {header}")
        if header.get("error", {}).get("code") == "withdrawn":
            return []
        return [f"the session succeeded with segments {segments} of 5; expected `withdrawn`"]


run_case(detect_fault)
