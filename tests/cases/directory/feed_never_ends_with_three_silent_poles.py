#!/usr/bin/python3 -B
"""30 s after a camera's daemon returns from a power loss, its feed must end and the other camera
resume.
Trigger: three poles that hold none of the feed are off. Control: two are off.
"""
import time
from harness.case import log_event, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
POLES = [f"p{index}" for index in range(1, 7)]
RECOVERY_TIMEOUT_S = 100


def detect_fault(checkout, is_control):
    links = [("camera", "p1"), ("spare", "p1"), *zip(POLES, POLES[1:])]
    with DirectorySite(checkout, ["camera", "spare", *POLES], links) as site:
        site.start_nodes()
        time.sleep(4)
        site.stop_nodes(*POLES[4 if is_control else 3 :])
        site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        second_publisher = site.start_feed("spare", NAME, seed=1)
        second_version = site.wait_for_acknowledgements("spare", NAME, 2)["stream"]["version"]
        second_publisher.kill()
        site.stop_nodes("spare")
        time.sleep(5)
        site.start_nodes("spare")

        def resolve_version():
            return site.get_reply("p2", "resolve_name", name=NAME, timeout=3)["result"]["version"]

        if wait_until(lambda: resolve_version() > second_version, RECOVERY_TIMEOUT_S):
            log_event("the first camera has resumed")
            return []
        site.run_cli("p2", "ls")
        return [
            f"{RECOVERY_TIMEOUT_S} s after the restart, {NAME} still means the dead feed; the first"
            " camera has published"
            f" {site.get_publication('camera', NAME)['segment_count']} segments under a replaced"
            " version"
        ]


run_case(detect_fault)
