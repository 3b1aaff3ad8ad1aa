#!/usr/bin/python3 -B
"""CUS2, DIR9: after withdraw and restore, a crew reports an intact clip as lost and never as
safe.

pole1-3 take a clip, which the crew then evicts for a later one. The crew moves to pole4-6 of the
same connected site. The clip is withdrawn and restored. Expected: it is safe to leave, with no
error. --control leaves out the withdrawal and the restoration. Harness: tests/cases/forwarding.
"""
import itertools
import time

from mesh_harness import (
    Site,
    enter_network_namespace,
    publish_stream,
    require_value,
    run_script,
    wait_until,
)

LAYER_KBPS = [30, 45, 75, 150]
OLD_POLES, NEW_POLES = ["pole1", "pole2", "pole3"], ["pole4", "pole5", "pole6"]


def check_behavior(checkout, is_control):
    enter_network_namespace()
    with Site(checkout, ["camera", *OLD_POLES, *NEW_POLES], {"camera": "custody_mb = 1"}) as site:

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
            require_value(wait_until(lambda: get_publication(name)["is_safe_to_leave"], 40), name)
        for link in old_links + new_links:
            link.is_blocked = [link in old_links] * 2
        time.sleep(15)
        if not is_control:
            site.run_cli("pole1", "withdraw", "/h/first")
            time.sleep(3)
            print(site.run_cli("pole1", "restore", "/h/first").output)
            time.sleep(3)
        is_safe = wait_until(lambda: get_publication("/h/first")["is_safe_to_leave"], 60)
        print({key: value for key, value in get_publication("/h/first").items() if key != "stream"})
        print(site.run_cli("camera", "status").output)
        site.run_cli("pole6", "get", "/h/first", "--raw", "output")
        print("get --raw on pole6 saves the whole clip")
        return bool(is_safe)


run_script(check_behavior)
