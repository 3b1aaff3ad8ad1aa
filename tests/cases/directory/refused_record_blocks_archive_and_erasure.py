#!/usr/bin/python3 -B
"""EXP8, DIR10: on a healthy site, `export --all` exits with 0 and `--erase` works on a publisher.

Trigger: the laptop publishes a clip out of range with a `--key` that has expired meanwhile, so the
poles refuse that record. Control: the key has not expired. Harness: tests/cases/directory.
"""
import time
from lifecycle_site import Site, create_video, run_script, shorten_certificate


def run_scenario(checkout, is_control):
    with Site(checkout, ["laptop", "p1", "p2", "p3"]) as site:
        site.require_cli(None, "key", "publisher", "day", "/h", is_quiet=True)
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
        site.require_cli("p1", "set-time")
        video = create_video("late.y4m", 2, 2)
        site.run_cli(
            "laptop", "publish", "/h/other/late", video, "--key", "keys/day.key", "--timeout", 5
        )
        site.heal_partitions()
        site.wait_for_neighbors("laptop", 3)
        time.sleep(15)
        site.log_event("laptop:", site.list_states("laptop"), "p1:", site.list_states("p1"))
        violations = []
        for arguments in (
            ("export", "--all", "/h/replay", "--copy", "-o", "archive"),
            ("export", "/h/live/main", "--copy", "-o", "feed.mkv"),
            ("withdraw", "/h/replay/private", "--erase", "--yes"),
        ):
            if status := site.run_cli("laptop", *arguments).returncode:
                violations.append(f"{' '.join(arguments)} exited with {status}; expected 0")
        return violations


run_script(run_scenario)
