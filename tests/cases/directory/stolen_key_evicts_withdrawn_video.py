#!/usr/bin/python3 -B
"""A clip that a stolen key withdraws must return with `revoke --keep-before`.

Trigger: the thief fills the stores before the revocation. Control: the thief only withdraws.
"""
import signal
import time
from datetime import datetime, timezone

from harness.case import run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/replay/goal"
POLES = ["p1", "p2", "p3"]


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", *POLES], settings=dict.fromkeys(POLES, "custody_mb=4")
    ) as site:
        site.start_nodes()
        versioned_name = site.publish_clip("crew", NAME, duration_s=16)
        time.sleep(4)
        theft_time = datetime.now(timezone.utc).isoformat()
        time.sleep(4)
        site.run_checked("crew", "withdraw", NAME, "--key", "keys/crew.key")
        time.sleep(1)
        if not is_control:
            filler = create_video("filler.y4m", 16, seed=1)
            site.run_cli(
                "crew", "publish", "/h/filler", filler, "--preset", "light", "--timeout", 15
            )
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        site.run_checked("p1", "revoke", "keys/crew.cert", "--keep-before", theft_time)
        # The restart empties the poles' memory caches.
        site.stop_nodes(*POLES, signal_number=signal.SIGTERM)
        site.start_nodes(*POLES)
        if wait_until(lambda: not site.list_unserved_segments("p2", versioned_name, 8), 20):
            return []
        return [f"no pole has segments {site.list_unserved_segments('p2', versioned_name, 8)}"]


run_case(detect_fault)
