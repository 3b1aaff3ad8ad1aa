#!/usr/bin/python3 -B
"""EXP5, EXP7, EXP8: a repeated `export --all` exits with 0 without segments that it had fetched.

Trigger: the first run is killed after it has fetched a feed's first version, and that version
expires before the second run. A later version of the feed stays active.
Expected: the second run writes a file from FILE.partial, as `export NAME` does, or exits with 3.
Control: the second run starts before the expiry.
"""
import glob

from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        options = ("--live", "--preset", "light")
        path = create_video("first.y4m", 6)
        result = site.run_json("camera", "publish", NAME, path, *options, "--retention", 22)
        first = result["stream"]
        site.run_checked("camera", "publish", NAME, create_video("second.y4m", 2, 1), *options)
        prefix = f"archive/h_live_main.{first['version']}.000000.mkv"
        exporter = site.spawn_cli("p1", "export", "--all", "-o", "archive")
        wait_until(lambda: len(glob.glob(f"{prefix}.partial/*.segment")) >= 2, 10, 0.001)
        exporter.kill()
        exporter.wait()
        spooled_count = len(glob.glob(f"{prefix}.partial/*.segment"))
        require_condition(spooled_count > 0 and not glob.glob(prefix), "no interruption")
        require_condition(
            is_control
            or wait_until(lambda: site.list_states("p1")[first["versioned_name"]] == "expired", 40),
            "no expiry",
        )
        result = site.run_cli("p1", "export", "--all", "-o", "archive")
        if result.returncode != 0 or glob.glob(prefix):
            return []
        return [f"status 0, but no file has the {spooled_count} segments in {prefix}.partial"]


run_case(detect_fault)
