#!/usr/bin/python3 -B
"""On a phone, `get` and `export NAME` join a feed across an `untrusted` version and exit 0."""
import subprocess
import time

from harness.case import require_condition, run_case
from harness.sites.forwarding import ForwardingSite


def detect_fault(checkout, is_control):
    with ForwardingSite(
        checkout, ["camera", "camera2", "pole1", "pole2", "pole3", "phone"]
    ) as site:
        for link in (
            ("camera", "pole1"),
            ("camera2", "pole1"),
            ("pole1", "pole2"),
            ("pole2", "pole3"),
            ("pole3", "phone"),
        ):
            site.link_nodes(*link)
        site.start_nodes()
        subprocess.run(
            "ffmpeg -nostdin -v error -f lavfi -i testsrc=s=64x64:r=30:d=2".split()
            + ["-pix_fmt", "yuv420p", "a.y4m"],
            check=True,
        )
        for camera in ("camera", "camera2", "camera"):
            site.run_checked(camera, "publish", "/h/live", "a.y4m", "--live", "--preset", "light")
            time.sleep(1)
        site.run_checked("pole1", "revoke", "keys/camera2.cert")
        time.sleep(2)
        statuses = []
        for command in ("get", "export"):
            process = site.run_cli(
                "pole3" if is_control else "phone",
                command,
                "/h/live",
                "--copy",
                "-o",
                f"{command}.mkv",
            )
            print(f"{command}: exit {process.returncode}: {process.output.strip()}")
            statuses.append(process.returncode)
        require_condition(set(statuses) <= {0, 3}, "a file from both commands")
        return statuses != [3, 3]


run_case(detect_fault)
