#!/usr/bin/python3 -B
"""`publish` drops part of a concatenated file, and exits with 0 with no notice of the drop.

MPEG-TS: a part of 1 s has PIDs of its own between two longer parts. FLV: a second recording
follows the first. --control has a middle part of 4 s, and one FLV recording. AREA: publishing.
"""
from pathlib import Path

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    pid_option = "-mpegts_start_pid"
    inputs = {
        "joined.ts": [
            (4, [pid_option, 256]),
            (4 if is_control else 1, [pid_option, 300]),
            (4, [pid_option, 400]),
        ],
        "joined.flv": [(3, [])] * (1 if is_control else 2),
    }
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for path, parts in inputs.items():
            expected_frames = set()
            with open(path, "wb") as file:
                for index, (duration_s, options) in enumerate(parts):
                    part_path = create_numbered_video(
                        f"{index}{path}", duration_s, 1000 * index, options
                    )
                    file.write(Path(part_path).read_bytes())
                    expected_frames |= {1000 * index + frame for frame in range(30 * duration_s)}
            publish = site.run_cli("camera", "publish", f"/h/{path}", path)
            if publish.returncode != 0:
                continue
            missing = expected_frames - set(site.export_frame_numbers("p1", f"/h/{path}"))
            has_notice = any(
                word in line
                for line in list_notices(publish)
                for word in ("drop", "skip", "damage", "not published", "only track")
            )
            if len(missing) > 5 and not has_notice:
                faults.append(f"{path}: frames {format_ranges(sorted(missing))} are missing")
        return faults


run_case(detect_fault)
