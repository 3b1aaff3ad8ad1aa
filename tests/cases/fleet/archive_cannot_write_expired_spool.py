#!/usr/bin/python3 -B
"""EXP5, EXP7: `export --all` never writes the fetched segments of a version that has expired.

The first run is killed after it has fetched segments of a feed, which then expires.
Expected (export.md, Archives): "An unfinished file whose version has expired is written from its
FILE.partial". --control repeats the export before the expiry. Harness: tests/cases/fleet.
"""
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
        site.run_checked("camera", "publish", NAME, create_video("feed.y4m", 6), *options)
        archive = site.directory / "archive"
        exporter = site.spawn_cli("p1", "export", "--all", "-o", "archive")
        wait_until(lambda: len(list(archive.glob("*.partial/*.segment"))) >= 2, 10, 0.001)
        exporter.kill()
        exporter.wait()
        spooled_names = sorted(path.name for path in archive.glob("*.partial/*"))
        require_condition(spooled_names and not list(archive.glob("*.mkv")), "no interruption")
        print("FILE.partial has", spooled_names)
        require_condition(
            is_control
            or wait_until(lambda: " expired " in site.run_checked("p1", "ls", "--all").output, 40),
            "the feed has not expired after 40 s",
        )
        print(site.run_cli("p1", "export", "--all", "-o", "archive").errors)
        return not list(archive.glob("*.mkv"))


run_case(detect_fault)
