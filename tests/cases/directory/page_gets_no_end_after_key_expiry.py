#!/usr/bin/python3 -B
"""A page must get `end` when a key's expiry, or `revoke --keep-before`, ends its feed.

Trigger: `set-time` ends one camera's key, and another camera's key is revoked.
Control: both `publish` commands get SIGINT instead.
"""
import signal
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite
from harness.web_clients import ChannelClient

CAMERAS = ["expired", "revoked"]
END_TIMEOUT_S = 40


def start_page(site, name):
    """Subscribes to `name` on p3, and returns the growing list of text messages."""
    client = ChannelClient(site, "p3")
    client.send_status(state="starting", request=1, segment=-1, watch={"name": name})
    return client.messages


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, [*CAMERAS, "p1", "p2", "p3"]) as site:
        shorten_certificate("expired")
        site.start_nodes()
        publishers = [site.start_feed(camera, f"/h/live/{camera}") for camera in CAMERAS]
        pages = {}

        def has_message(camera, message_type):
            return any(message["type"] == message_type for message in pages[camera])

        for camera in CAMERAS:
            site.wait_for_acknowledgements(camera, f"/h/live/{camera}", 3)
            pages[camera] = start_page(site, f"/h/live/{camera}")
            require_condition(
                wait_until(lambda: has_message(camera, "segment")), "the page does not play"
            )
        if is_control:
            for publisher in publishers:
                publisher.send_signal(signal.SIGINT)
        else:
            site.run_checked("p1", "set-time")
            site.run_checked("p1", "revoke", "keys/revoked.cert", "--keep-before", "now")
        wait_until(lambda: all(has_message(camera, "end") for camera in CAMERAS), END_TIMEOUT_S)
        site.run_cli("p3", "ls")
        return [
            f"the page of the {camera} key's feed got no end in {END_TIMEOUT_S} s; its errors: "
            f"{[message['code'] for message in pages[camera] if message['type'] == 'error']}"
            for camera in CAMERAS
            if not has_message(camera, "end")
        ]


run_case(detect_fault)
