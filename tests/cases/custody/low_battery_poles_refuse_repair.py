#!/usr/bin/python3 -B
"""CUS6: while all batteries are under 20%, as before dawn, the copies of dead custodians are not
replaced.

Two of three custodians die. Three running poles are empty. Expected: a new copy 60 s later.
--control has charged batteries.
"""
import os
import time

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

POLES = [f"p{index}" for index in range(6)]


def detect_fault(checkout, is_control):
    with CustodySite(
        checkout, ["crew", *POLES], settings={pole: 'battery_path="battery"' for pole in POLES}
    ) as site:
        with open("battery", "w") as file:
            file.write("90" if is_control else "19")
        site.start_nodes()
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 4))
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("crew")
        time.sleep(22)  # The custodians confirm one another's copies within 20 s.
        holders = [pole for pole in POLES if site.list_stored_segments(pole, stream_id)]
        site.stop_nodes(*holders[1:])

        def count_copies():
            # The two segments may go to different poles.
            stored = [
                site.list_stored_segments(pole, stream_id)
                for pole in POLES
                if pole not in holders[1:]
            ]
            return min(sum(segment in segments for segments in stored) for segment in range(2))

        is_repaired = wait_until(
            lambda: count_copies() >= 3, int(os.environ.get("COPY_TIMEOUT_S", 100))
        )
        log_event(f"{count_copies()} running poles hold each segment; expected 3")
        return not is_repaired


run_case(detect_fault)
