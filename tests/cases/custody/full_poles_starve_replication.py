#!/usr/bin/python3 -B
"""CUS6: behind a few full poles, a custodian never reaches the pole that has room for a new copy.
Links have 20 Mbit/s. Nine poles that refuse custody lie between the custodians and a spare pole.
One custodian dies. Expected: the spare pole gets a copy. --control lets the first of the nine
accept it.
"""
import os

from harness.case import log_event, run_case, wait_until
from harness.sites.custody import CustodySite
from harness.video import create_centred_video

CUSTODIANS = ["pa", "pb", "pc"]
RELAYS = [f"p{index}" for index in range(1, 10)]
LINKS = (
    [("crew", pole) for pole in CUSTODIANS]
    + [("pa", "pb"), ("pb", "pc"), ("pa", "pc"), ("pa", "p1"), ("pb", "p1")]
    + list(zip(RELAYS, RELAYS[1:] + ["pspare"]))
)


def detect_fault(checkout, is_control):
    settings = dict.fromkeys(RELAYS[is_control:], "custody_mb=0")
    with CustodySite(
        checkout, ["crew", *CUSTODIANS, *RELAYS, "pspare"], LINKS, settings, link_mbps=20
    ) as site:
        site.start_nodes("crew", *CUSTODIANS)
        site.run_checked("crew", "publish", "/h/clip", create_centred_video("input.y4m", 2))
        stream_id = site.list_named_publications("crew")[0]["stream"]["id"]
        site.stop_nodes("crew", "pc")
        site.start_nodes(*RELAYS, "pspare")

        def list_new_holders():
            return [
                pole for pole in (*RELAYS, "pspare") if site.list_stored_segments(pole, stream_id)
            ]

        holders = wait_until(list_new_holders, int(os.environ.get("COPY_TIMEOUT_S", 160)), 1)
        log_event("new holders:", holders)
        log_event(
            "receipts sent:",
            {
                pole: site.get_status(pole)["counters"].get("custody.receipts", 0)
                for pole in (*RELAYS, "pspare")
            },
        )
        return not holders


run_case(detect_fault)
