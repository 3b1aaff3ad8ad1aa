#!/usr/bin/python3 -B
"""CUS6, CUS8, "Sizing disks": copies made for low batteries are never released, and fill
the site.

Twelve poles have together twice the room that three copies of two clips need, as the manual
asks. After the first clip, the batteries of the poles that hold it run low, three at a time, and
then all recover.
Expected: the second clip is published. --control keeps all batteries charged.
"""
import os
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = [f"p{index}" for index in range(12)]
CUSTODY_MB = 8


def write_battery_levels(poles, percentage):
    for pole in poles:
        with open("battery.partial", "w") as file:
            file.write(str(percentage))
        os.rename("battery.partial", f"{pole}.battery")


def detect_fault(checkout, is_control):
    links = [("crew", POLES[0]), *zip(POLES, POLES[1:]), *zip(POLES, POLES[3:])]
    settings = {pole: f'custody_mb={CUSTODY_MB}\nbattery_path="{pole}.battery"' for pole in POLES}
    with CustodySite(checkout, ["crew", *POLES], links, settings) as site:
        write_battery_levels(POLES, 90)
        site.start_nodes()
        time.sleep(3)
        site.run_checked(
            "crew", "publish", "/h/friday", create_centred_video("friday.y4m", 16, 1, 128, 192)
        )
        stream = site.list_named_publications("crew")[0]["stream"]

        def list_holders():
            return [
                pole
                for pole in POLES
                if len(site.list_stored_segments(pole, stream["id"])) == stream["segment_count"]
            ]

        clip_bytes = site.get_status(list_holders()[0])["custody_used_bytes"]
        log_event(f"the clip has {clip_bytes} bytes; holders: {list_holders()}")
        require_condition(
            (CUSTODY_MB << 20) * 0.6 < clip_bytes < (CUSTODY_MB << 20) * 0.98,
            "one clip fits a pole, and two do not",
        )
        for _ in range(0 if is_control else 3):
            holders = list_holders()
            write_battery_levels(holders, 10)
            wait_until(lambda: len(list_holders()) >= min(len(holders) + 3, len(POLES)), 45)
            log_event(f"{len(holders)} poles have low batteries; holders: {list_holders()}")
        write_battery_levels(POLES, 90)
        time.sleep(int(os.environ.get("RECOVERY_S", 30)))
        log_event(f"after all batteries have recovered, {len(list_holders())} poles hold the clip")
        process = site.run_cli(
            "crew",
            "publish",
            "/h/saturday",
            create_centred_video("saturday.y4m", 16, 2, 128, 192),
            "--timeout",
            "40",
        )
        return process.returncode != 0


run_case(detect_fault)
