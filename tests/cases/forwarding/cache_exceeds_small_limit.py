#!/usr/bin/python3 -B
"""A phone with cache_mb = 1 keeps 6 MiB of video, also when no request is pending.

Usage: SCRIPT CHECKOUT [--control]. The control has cache_mb = 8.
"""

import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

CLIP_NAME = "/h/replay/goal"


def detect_fault(checkout, is_control):
    cache_mb = 8 if is_control else 1
    with ForwardingSite(
        checkout, ["camera", "pole", "phone"], {"phone": f"cache_mb = {cache_mb}"}
    ) as site:
        site.link_nodes("camera", "pole")
        site.link_nodes("pole", "phone")
        site.start_nodes("camera", "pole")
        site.start_nodes("phone", should_wait=False)
        require_condition(
            wait_until(lambda: site.get_status("phone") or site.daemons["phone"].poll() == 2, 15),
            "the phone to start or to reject its configuration",
        )
        if site.daemons["phone"].poll() == 2 and "cache_mb" in open("phone.log").read():
            print(f"the daemon rejects cache_mb = {cache_mb}")
            return False
        publish_stream("camera", CLIP_NAME, 15)
        site.wait_for_name("phone", CLIP_NAME)
        site.run_checked("phone", "get", CLIP_NAME, "--raw", "output")
        time.sleep(12)
        status = site.get_status("phone")
        print(
            f"cache_bytes={status['usage']['cache_bytes']} "
            f"cache_limit_bytes={status['cache_limit_bytes']} "
            f"pending_count={status['usage']['pending_count']}"
        )
        return status["usage"]["cache_bytes"] > cache_mb << 20


run_case(detect_fault)
