#!/usr/bin/python3 -B
"""Still AVIF, GIF and ICO images are published as clips."""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for extension in ("png", "jpg") if is_control else ("avif", "gif", "ico"):
            run_ffmpeg("-f", "lavfi", "-i", "testsrc=s=64x64", "-frames:v", 1, f"still.{extension}")
            publish = site.run_cli(
                "camera", "publish", f"/h/{extension}", f"still.{extension}", "--preset", "light"
            )
            if publish.returncode != 2:
                faults.append(f"still.{extension}: exit {publish.returncode}, expected 2")
        return faults


run_case(detect_fault)
