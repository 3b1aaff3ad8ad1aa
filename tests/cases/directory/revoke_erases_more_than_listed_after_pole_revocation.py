#!/usr/bin/python3 -B
"""`revoke --erase` must keep the start of a feed that its confirmation did not list.

A camera and pole p3 are stolen. p3 was the only link to the feed's other custodians, p1 and p2.
Trigger: the operator revokes p3's key before the camera's. Control: after it.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
POLES = [f"p{index}" for index in range(1, 7)]
REPLACEMENT_POLE = "p7"
KEPT_SEGMENT_COUNT = 5


def detect_fault(checkout, is_control):
    links = [
        ("camera", "p1"),
        *zip(POLES, POLES[1:]),
        ("p2", REPLACEMENT_POLE),
        ("p4", REPLACEMENT_POLE),
    ]
    with DirectorySite(checkout, ["camera", *POLES, REPLACEMENT_POLE], links) as site:
        site.start_nodes("camera", *POLES)
        time.sleep(3)
        publisher = site.start_feed("camera", NAME)
        versioned_name = site.wait_for_acknowledgements("camera", NAME, KEPT_SEGMENT_COUNT)[
            "stream"
        ]["versioned_name"]
        publisher.kill()
        site.stop_nodes("camera", "p3")
        time.sleep(8)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())

        if not is_control:
            site.run_checked("p6", "revoke", "keys/p3.cert")
            time.sleep(2)
        site.run_checked("p6", "revoke", "keys/camera.cert", "--keep-before", cutoff)
        site.run_cli(
            "p6", "revoke", "keys/camera.cert", "--keep-before", cutoff, "--erase", "--yes"
        )
        if is_control:
            site.run_checked("p6", "revoke", "keys/p3.cert")
        require_condition(
            not site.list_unserved_segments("p1", versioned_name, KEPT_SEGMENT_COUNT),
            "p1 and p2 do not hold the feed",
        )

        site.start_nodes(REPLACEMENT_POLE)
        require_condition(
            wait_until(
                lambda: site.get_reply("p1", "get_generations").get("result", {}).get("revocation"),
                60,
            ),
            "the revocations did not reach p1",
        )
        time.sleep(8)
        site.run_checked("p6", "revoke", "keys/camera.cert", "--keep-before", cutoff)
        if wait_until(
            lambda: not site.list_unserved_segments("p1", versioned_name, KEPT_SEGMENT_COUNT), 15
        ):
            return []
        return [
            "segments"
            f" {site.list_unserved_segments('p1', versioned_name, KEPT_SEGMENT_COUNT)} precede the"
            f" cutoff and are lost; states: {site.list_states('p1')}; custody_used_bytes of p1 and"
            f" p2: {[site.get_status(pole)['custody_used_bytes'] for pole in ('p1', 'p2')]}"
        ]


run_case(detect_fault)
