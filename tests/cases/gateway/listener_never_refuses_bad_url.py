#!/usr/bin/python3 -B
"""`publish --live` says "Listening" and waits for ever on a URL on which it cannot listen.

A missing or impossible port, or an invalid SRT option, must give exit status 2.
AREA: gateway. --control uses an address that the host does not have.
"""
import time

from harness.case import run_case
from harness.sites.gateway import GatewaySite

BAD_URLS = [
    "srt://127.0.0.1",
    "srt://127.0.0.1:90000",
    "srt://127.0.0.1:9001?passphrse=0123456789",
    "rtmp://127.0.0.1:193500/live/key",
    "srt://127.0.0.1:9000?pbkeylen=128&passphrase=0123456789",
]


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1"]) as site:
        site.start_nodes()
        urls = ["srt://10.9.9.9:9000"] if is_control else BAD_URLS
        processes = [site.spawn_cli("camera", "publish", "/h/live", url, "--live") for url in urls]
        time.sleep(10)
        statuses = {url: process.poll() for url, process in zip(urls, processes)}
        return set(statuses.values()) != {2} and f"exit statuses after 10 s: {statuses}"


run_case(detect_fault)
