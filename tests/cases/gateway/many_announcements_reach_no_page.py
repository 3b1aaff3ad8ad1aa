#!/usr/bin/python3 -B
"""Once the announcements in force exceed 256 kB of JSON, no page gets any of them.

`safety announce` exits with 0, and the pole resets each /channel, so no page plays video.
--control has 50 announcements instead of 270. AREA: gateway.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.web_clients import ChannelClient

NEWEST_TEXT = "Lightning: leave the open fields now."


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["p1", "p2", "p3"]) as site:
        site.start_nodes()
        open_page = ChannelClient(site, "p1")
        # JSON escapes each quotation mark, so fewer announcements reach the size.
        texts = [f"Notice {index} ".ljust(500, '"') for index in range(50 if is_control else 270)]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda text: site.run_checked("p1", "safety", "announce", text), texts))
        site.run_checked("p1", "safety", "announce", NEWEST_TEXT)
        new_page = ChannelClient(site, "p1")
        time.sleep(8)
        faults = []
        for label, page in (("open", open_page), ("new", new_page)):
            messages = page.list_messages("announcements")
            texts = [item["text"] for item in messages[-1]["announcements"]] if messages else []
            log_event(f"the {label} page has {len(texts)} texts; is_closed={page.is_closed}")
            if NEWEST_TEXT not in texts:
                faults.append(f"the {label} page lacks the newest text, is_closed={page.is_closed}")
        return "; ".join(faults)


run_case(detect_fault)
