#!/usr/bin/python3 -B
"""EXP5, EXP8: `export --all` exits with 0 and no file for a feed whose segments it has fetched.

A camera with --retention loses power, so its version stays `active` after all its segments have
expired. The first export is killed after it has fetched some of them.
Expected: the second export writes a file from FILE.partial, or exits with 3.
--control repeats the export before the expiry. Harness: tests/cases/fleet.
"""
import signal
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

NAME = "/hartwell/live/main"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["camera"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        options = ("--live", "--preset", "light", "--retention", 20)
        feed = site.spawn_cli("camera", "publish", NAME, create_video("f.y4m", 30), *options)
        time.sleep(10)
        site.stop_nodes("camera", signal_number=signal.SIGKILL)
        feed.kill()
        archive = site.directory / "archive"
        exporter = site.spawn_cli("p1", "export", "--all", "-o", "archive")
        wait_until(lambda: len(list(archive.glob("*.partial/*.segment"))) >= 2, 15, 0.001)
        exporter.kill()
        exporter.wait()
        spooled_count = len(list(archive.glob("*.partial/*.segment")))
        require_condition(spooled_count and not list(archive.glob("*.mkv")), "no interruption")
        time.sleep(0 if is_control else 35)
        export = site.run_cli("p1", "export", "--all", "-o", "archive")
        print(f"FILE.partial had {spooled_count} segments; archive:", *archive.iterdir())
        return export.returncode == 0 and not list(archive.glob("*.mkv"))


run_case(detect_fault)
