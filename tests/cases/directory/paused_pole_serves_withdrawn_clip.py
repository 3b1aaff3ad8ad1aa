#!/usr/bin/python3 -B
"""DIR2: after a pause of over 3 s, a pole catches up before it answers from its own records.

A clip is withdrawn while p1 is paused for 8 s. Trigger: a control request and an HTTP request
reach p1 just before it resumes. Control: they reach it 3 s later.
"""
import http.client
import signal
import time
from harness.case import log_event, require_condition, run_case
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/replay/incident"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        versioned_name = site.publish_clip("crew", NAME)
        path = f"/hls{versioned_name}/0.m4s"
        request = dict(name=versioned_name, segment=0, layer_count=1, is_playback=False, timeout=5)
        with ControlClient("p1") as client:
            require_condition(
                "error" not in client.call_method("fetch_segment", **request)[0],
                "p1 lacks the clip",
            )
            require_condition(
                site.fetch_path("p1", path).status == 200, "the gateway of p1 lacks the clip"
            )
            connection = http.client.HTTPConnection(
                site.get_gateway_url("p1").removeprefix("http://"), timeout=15
            )
            site.daemons["p1"].send_signal(signal.SIGSTOP)
            time.sleep(4)
            site.run_checked("p2", "withdraw", NAME)
            time.sleep(4)
            if is_control:
                site.daemons["p1"].send_signal(signal.SIGCONT)
                time.sleep(3)
            client.send_request("fetch_segment", **request)
            connection.request("GET", path)
            site.daemons["p1"].send_signal(signal.SIGCONT)
            header, layers = client.read_message()
            http_status = connection.getresponse().status
        log_event("control reply:", header, "HTTP status:", http_status)
        return (
            [f"fetch_segment returned {len(layers[0])} bytes of the withdrawn clip"]
            if layers
            else []
        ) + (["the gateway served the withdrawn clip"] if http_status == 200 else [])


run_case(detect_fault)
