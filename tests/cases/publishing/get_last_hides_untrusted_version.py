#!/usr/bin/python3 -B
"""EXP2: `get --last` joins a feed across an `untrusted` version, and exits 0 without listing it.

The second of three versions is signed by a key that is then revoked; with --control, it is not.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        site.run_checked(None, "key", "publisher", "spare", "/h")
        for index, key in enumerate(("camera", "spare", "camera")):
            path = create_numbered_video("input.mp4", 2, 2 * FRAME_RATE * index)
            site.run_checked(
                "camera", "publish", "/h/live", path, "--live", "--key", f"keys/{key}.key"
            )
        if not is_control:
            site.run_checked("p1", "revoke", "keys/spare.cert")
        site.run_cli("p1", "get", "/h/live", "--copy", "-o", "whole.mkv")
        get = site.run_cli("p1", "get", "/h/live", "--last", 6, "--copy", "-o", "last.mkv")
        observed = read_frame_numbers("last.mkv")
        if get.returncode == (0 if observed == list(range(6 * FRAME_RATE)) else 3):
            return []
        return [f"get --last exits {get.returncode} with frames {format_ranges(observed)}"]


run_case(detect_fault)
