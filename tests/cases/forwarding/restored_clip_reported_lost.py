#!/usr/bin/python3 -B
"""CUS2, DIR9: after withdraw and restore, a crew reports an intact clip as lost and never as
safe.

pole1-3 take a clip, which the crew then evicts for a later one. The crew moves to pole4-6 of the
same connected site. The clip is withdrawn and restored. Expected: it is safe to leave, with no
error. --control leaves out the withdrawal and the restoration. Harness: tests/cases/forwarding.
"""
import itertools
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

LAYER_KBPS = [30, 45, 75, 150]
OLD_POLES, NEW_POLES = ["pole1", "pole2", "pole3"], ["pole4", "pole5", "pole6"]


def detect_fault(checkout, is_control):
    with ForwardingSite(
        checkout, ["camera", *OLD_POLES, *NEW_POLES], {"camera": "custody_mb = 1"}
    ) as site:

        def get_publication(name):
            statuses = site.get_status("camera")["publications"]
            return next(item for item in statuses if item["stream"]["name"] == name)

        for group in (OLD_POLES, NEW_POLES):
            for pair in itertools.combinations(group, 2):
                site.link_nodes(*pair)
        site.link_nodes("pole3", "pole4")
        old_links = [site.link_nodes("camera", pole, delay_s=0) for pole in OLD_POLES]
        new_links = [site.link_nodes("camera", pole, delay_s=0) for pole in NEW_POLES]
        for link in new_links:
            link.is_blocked = [True, True]
        site.start_nodes()
        time.sleep(4)
        for name in ("/h/first", "/h/second"):
            publish_stream("camera", name, 11, layer_kbps=LAYER_KBPS)
            require_condition(
                wait_until(lambda: get_publication(name)["is_safe_to_leave"], 40), name
            )
        for link in old_links + new_links:
            link.is_blocked = [link in old_links] * 2
        time.sleep(15)
        if not is_control:
            site.run_checked("pole1", "withdraw", "/h/first")
            time.sleep(3)
            print(site.run_checked("pole1", "restore", "/h/first").output)
            time.sleep(3)
        is_safe = wait_until(lambda: get_publication("/h/first")["is_safe_to_leave"], 60)
        print({key: value for key, value in get_publication("/h/first").items() if key != "stream"})
        print(site.run_checked("camera", "status").output)
        site.run_checked("pole6", "get", "/h/first", "--raw", "output")
        print("get --raw on pole6 saves the whole clip")
        return not is_safe


run_case(detect_fault)
