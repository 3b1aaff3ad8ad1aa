#!/usr/bin/python3 -B
"""A page must get `end` when a key's expiry, or `revoke --keep-before`, ends its feed.

Trigger: `set-time` ends one camera's key, and another camera's key is revoked.
Control: both `publish` commands get SIGINT instead.
"""
import asyncio
import json
import signal
import threading
from harness.case import require_condition, run_case, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

CAMERAS = ["expired", "revoked"]
END_TIMEOUT_S = 40


def start_page(url, name):
    """Subscribes to `name` as in docs/page-channel.md, and returns the growing list of text
    messages."""
    import websockets

    messages = []

    async def receive_messages():
        async with websockets.connect(
            url.replace("http", "ws", 1) + "/channel", max_size=None
        ) as channel:
            await channel.send(
                json.dumps(
                    {"state": "starting", "request": 1, "segment": -1, "watch": {"name": name}}
                )
            )
            async for message in channel:
                if isinstance(message, str):
                    messages.append(json.loads(message))
                    if messages[-1]["type"] == "receipt":
                        await channel.send(message)

    def run_page():
        try:
            asyncio.run(receive_messages())
        except (OSError, websockets.WebSocketException):
            pass

    threading.Thread(target=run_page, daemon=True).start()
    return messages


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
            pages[camera] = start_page(site.get_gateway_url("p3"), f"/h/live/{camera}")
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
