#!/usr/bin/python3 -B
"""A phone gets no more video once its or its pole's interface returns with another MAC address.

Usage: SCRIPT CHECKOUT [--control]. In the control the interface returns with its old address.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.network import Bridge
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import LiveFeed
from harness.viewers import SessionRecorder

FEED_NAME = "/h/live/main"
RESUME_TIMEOUT_S = 45


def check_recovery(checkout, changed_node, mac_generation):
    with ForwardingSite(checkout, ["camera", "pole", "phone"]) as site:
        backbone, access = Bridge(site, f"b{changed_node}"), Bridge(site, f"a{changed_node}")
        for node in ("camera", "pole"):
            backbone.add_node(node, "backbone")
        for node in ("pole", "phone"):
            access.add_node(node, "access")
        site.start_nodes()
        LiveFeed("camera", FEED_NAME)
        site.wait_for_name("phone", FEED_NAME)
        viewer = SessionRecorder("phone", FEED_NAME)
        require_condition(
            wait_until(lambda: len(viewer.segments) >= 3, 20), "3 segments before the fault"
        )
        access.delete_interface(changed_node)
        time.sleep(6)
        delivered_count = len(viewer.segments)
        access.create_interface(changed_node, mac_generation)
        returned_at = time.monotonic()
        has_resumed = wait_until(
            lambda: len(viewer.segments) >= delivered_count + 2, RESUME_TIMEOUT_S
        )
        print(
            f"{changed_node}'s interface: {len(viewer.segments) - delivered_count} segments in the "
            f"{time.monotonic() - returned_at:.0f} s after its return"
        )
        new_viewer = SessionRecorder("phone", FEED_NAME)
        wait_until(lambda: new_viewer.segments or new_viewer.outcome, 12)
        print(
            f"  a new session: {new_viewer.format_history()}\n  pole's drops:"
            f" {site.get_status('pole')['drops']}"
        )
        require_condition(
            open(f"{changed_node}.log").read().count(f"interface {access.name} is up") >= 2,
            "the daemon to reopen the interface",
        )
        return bool(has_resumed)


def detect_fault(checkout, is_control):
    return not all(
        [check_recovery(checkout, node, 0 if is_control else 1) for node in ("phone", "pole")]
    )


run_case(detect_fault)
