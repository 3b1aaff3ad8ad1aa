#!/usr/bin/python3 -B
"""An AVI file that is cut to half its size is published, although its header declares the frame
count."""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = create_numbered_video(
            "a.mkv" if is_control else "a.avi", 12, options=("-c:a", "mp3")
        )
        contents, faults = open(path, "rb").read(), []
        for percent in (43, 50, 61, 75):
            part_path = f"{percent}-{path}"
            with open(part_path, "wb") as file:
                file.write(contents[: len(contents) * percent // 100])
            publish = site.run_cli(
                "camera", "publish", f"/h/{percent}", part_path, "--preset", "light"
            )
            if publish.returncode != 2:
                frames = format_ranges(site.export_frame_numbers("camera", f"/h/{percent}"))
                faults.append(
                    f"{percent}% of the file: exit {publish.returncode}, frames {frames} of 0-359"
                )
        return faults


run_case(detect_fault)
