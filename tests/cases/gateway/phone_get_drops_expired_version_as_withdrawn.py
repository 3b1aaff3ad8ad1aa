#!/usr/bin/python3 -B
"""A repeated `get` on a phone takes an expired version for a withdrawn one, and destroys it.

The camera's clock is an hour ahead. The first `get` saves both versions of a feed, with status 3
because three poles are off. The first version expires and the phone restarts. The repeat
replaces the file with one that lacks it. --control has a correct clock. AREA: gateway.
"""
import os
import subprocess
import time
from pathlib import Path

from harness.case import require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from phone_feed import FEED, PHONE_HOST, configure_phone, format_tunnel, save_feed

SPARE_POLES = ["p4", "p5", "p6"]


def detect_fault(checkout, is_control):
    clock_environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": "+0" if is_control else "+1h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3", *SPARE_POLES]) as site:
        site.settings["p1"] = format_tunnel(site.get_address("p1"), PHONE_HOST)
        site.start_nodes()
        site.stop_nodes("camera")
        site.spawn_process(
            [f"{checkout}/build/bin/ridgecastd", "-c", "camera.toml"],
            stderr=subprocess.DEVNULL,
            env={**os.environ, **clock_environment},
        )
        require_condition(
            wait_until(lambda: site.get_status("camera").get("is_ready"), 30), "timeout"
        )
        phone_command = configure_phone(checkout, site)
        phone = site.spawn_process(phone_command, stderr=subprocess.DEVNULL)
        site.stop_nodes(*SPARE_POLES)
        path = create_grey_video("a.y4m", 2)
        site.start_camera("camera", FEED, path, "--duration", "6", "--retention", "35").wait(60)
        first = site.wait_for_stream("p1", FEED)["versioned_name"]
        site.start_camera("camera", FEED, path, "--duration", "4").wait(60)
        require_condition(save_feed(site) == (3, 10), "expected status 3 and 10 s of video")
        site.start_nodes(*SPARE_POLES)
        require_condition(
            wait_until(lambda: not site.describe_stream("p1", first), 60), "no expiry"
        )
        phone.terminate()
        phone.wait()
        site.spawn_process(phone_command, stderr=subprocess.DEVNULL)
        time.sleep(5)
        status, duration_s = save_feed(site)
        has_spool = Path("feed.mkv.partial").exists()
        return duration_s < 10 and f"10 s became {duration_s} s; exit {status}; {has_spool=}"


run_case(detect_fault)
