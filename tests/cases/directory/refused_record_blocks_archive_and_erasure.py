#!/usr/bin/python3 -B
"""EXP8, DIR10: on a healthy site, `export --all` exits with 0 and `--erase` works on a publisher.

Trigger: the laptop publishes a clip out of range with a `--key` that has expired meanwhile, so the
poles refuse that record. Control: the key has not expired. Harness: tests/cases/directory.
"""
import time
from harness.case import log_event, run_case
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["laptop", "p1", "p2", "p3"]) as site:
        site.run_checked(None, "key", "publisher", "day", "/h", is_quiet=True)
        if not is_control:
            shorten_certificate("day")
        site.start_nodes()
        site.publish_clip("laptop", "/h/replay/goal")
        site.publish_clip("laptop", "/h/replay/private", seed=1)
        feed = site.start_feed("laptop", "/h/live/main")
        site.wait_for_acknowledgements("laptop", "/h/live/main", 2)
        feed.terminate()
        site.finish_cli(feed)
        site.partition_nodes("laptop")
        site.run_checked("p1", "set-time")
        video = create_video("late.y4m", 2, 2)
        site.run_cli(
            "laptop", "publish", "/h/other/late", video, "--key", "keys/day.key", "--timeout", 5
        )
        site.heal_partitions()
        site.wait_for_neighbors("laptop", 3)
        time.sleep(15)
        log_event("laptop:", site.list_states("laptop"), "p1:", site.list_states("p1"))
        violations = []
        for arguments in (
            ("export", "--all", "/h/replay", "--copy", "-o", "archive"),
            ("export", "/h/live/main", "--copy", "-o", "feed.mkv"),
            ("withdraw", "/h/replay/private", "--erase", "--yes"),
        ):
            if status := site.run_cli("laptop", *arguments).returncode:
                violations.append(f"{' '.join(arguments)} exited with {status}; expected 0")
        return violations


run_case(detect_fault)
