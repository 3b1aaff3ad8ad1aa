#!/usr/bin/python3 -B
"""EXP8: just after a partition heals, `export --all` exits 0 without the clips of the other side.

Poles form a chain. The pole BRIDGE is off while clips are published behind it. The script restarts
that pole and repeats the export on p1 until it exits 0, as the manual says. With --control, it
waits until p1 lists every clip before the first export.
"""
import json
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

POLES = [f"p{number}" for number in range(1, 17)]
BRIDGE, CLIPS_PER_ROUND, ROUND_COUNT = "p13", 8, 3


def detect_fault(checkout, is_control):
    with PublishingSite(
        checkout, [*POLES, "camera"], list(zip(POLES, [*POLES[1:], "camera"]))
    ) as site:
        site.start_nodes()
        create_numbered_video("clip.mp4", 0.2)
        names = ["/h/first"]
        site.run_checked("camera", "publish", names[0], "clip.mp4")

        def export_archive():
            export = site.run_cli(
                "p1", "export", "--all", "--copy", "-o", "archive", "--json", is_quiet=True
            )
            return export.returncode == 0 and json.loads(export.output)

        def wait_for_catalogue():
            wait_for_condition(
                lambda: site.run_cli("p1", "ls", is_quiet=True).output.count("/h/") >= len(names),
                description="p1 to list every clip",
            )

        wait_for_condition(export_archive, description="the first complete archive")
        for round_index in range(ROUND_COUNT):
            site.stop_nodes(BRIDGE)
            new_names = [f"/h/round{round_index}/clip{index}" for index in range(CLIPS_PER_ROUND)]
            for publish in [
                site.spawn_cli("camera", "publish", name, "clip.mp4") for name in new_names
            ]:
                assert site.finish_cli(publish, is_quiet=True).returncode == 0, publish.errors
            names += new_names
            time.sleep(5)
            assert not export_archive(), "expected exit 3 during the partition"
            site.start_nodes(BRIDGE, should_wait=False)
            restart_time = time.monotonic()
            if is_control:
                wait_for_catalogue()
            result = wait_for_condition(export_archive, 60, "export --all to exit 0")
            missing = set(names) - {file["streams"][0]["name"] for file in result["files"]}
            print(
                f"round {round_index}: exit 0 at {time.monotonic() - restart_time:.1f} s after the"
                f" restart, is_list_complete={result['is_list_complete']},"
                f" {len(result['files'])} of {len(names)} clips"
            )
            wait_for_catalogue()
            print(f"    p1 lists every clip at {time.monotonic() - restart_time:.1f} s")
            if missing:
                return [
                    f"export --all exited 0 without {len(missing)} acknowledged clips:"
                    f" {sorted(missing)}"
                ]
        return []


run_case(detect_fault)
