#!/usr/bin/python3 -B
"""`revoke --keep-before T [--erase]` must keep all feed segments that poles acknowledged before T.

Trigger: the camera's daemon was down for 40 s earlier, so `publish` delivered a backlog.
Control: the daemon is not restarted.
"""
import signal
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
DOWNTIME_S = 40


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.start_feed("camera", NAME)
        first_version = site.wait_for_acknowledgements("camera", NAME, 1)["stream"]["version"]
        if not is_control:
            site.stop_nodes("camera", signal_number=signal.SIGTERM)
            time.sleep(DOWNTIME_S)
            site.start_nodes("camera")
            require_condition(
                wait_until(
                    lambda: site.get_publication("camera", NAME)["stream"]["version"]
                    > first_version
                ),
                "the feed did not continue as a new version",
            )
        publication = site.wait_for_acknowledgements("camera", NAME, 25)
        versioned_name = publication["stream"]["versioned_name"]
        acknowledged_count = publication["fully_acknowledged_count"]
        require_condition(
            not site.list_unserved_segments("p2", versioned_name, acknowledged_count),
            "acknowledged segments are not served before the revocation",
        )
        log_event(f"three poles hold {acknowledged_count} segments of {versioned_name}")
        time.sleep(2)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())

        violations = []
        for options in ([], ["--erase", "--yes"]):
            site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff, *options)
            time.sleep(2)
            if missing := site.list_unserved_segments("p2", versioned_name, acknowledged_count):
                violations.append(
                    f"after revoke {options}, segments {missing} are not served, although "
                    "three poles had acknowledged them before the cutoff"
                )
        site.run_cli("p2", "export", "--all", "-o", "archive", "--copy", "--timeout", "5")
        log_event("stored:", site.get_reply("p2", "take_inventory", name=versioned_name, timeout=5))
        return violations


run_case(detect_fault)
