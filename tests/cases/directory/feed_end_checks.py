"""Checks that a feed ends after its last stored segment."""

import time

from lifecycle_site import ControlClient


def does_session_end(node, name, timeout_s):
    with ControlClient(node) as client:
        client.send_request("play_session", name=name)
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            if {"result", "error"} & set(client.read_message()[0]):
                return True
    return False


def check_feed_length(site, name):
    """Returns the violations that the poles p2 and p3 show."""
    time.sleep(1)
    stream = site.call_method("p2", "resolve_name", name=name, timeout=3)["result"]
    runs = site.call_method("p2", "take_inventory", name=name, timeout=5)["result"]["runs"]
    site.log_event("stored:", runs, "is_length_estimated:", stream.get("is_length_estimated"))
    violations = []
    if site.list_unserved_segments("p2", stream["versioned_name"], stream["segment_count"]):
        violations.append(f"segment_count is {stream['segment_count']}; stored: {runs}")
    export = site.spawn_cli("p2", "export", name, "-o", "feed.mkv", "--copy", "--timeout", 5)
    if not does_session_end("p3", name, 30):
        violations.append("a session did not end within 30 s")
    if (status := site.finish_cli(export).returncode) != 0:
        violations.append(f"`export` exited with {status}")
    return violations
