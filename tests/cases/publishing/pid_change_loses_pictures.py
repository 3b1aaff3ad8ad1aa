#!/usr/bin/python3 -B
"""The last pictures before an MPEG-TS track moves to another PID are lost, and `publish` exits 0.

--control keeps the PIDs.
"""
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        pid_options = () if is_control else ("-mpegts_start_pid", 512, "-tables_version", 1)
        parts = [
            create_numbered_video("a.ts", 4),
            create_numbered_video("b.ts", 4, 120, options=("-output_ts_offset", 4.1, *pid_options)),
        ]
        Path("joined.ts").write_bytes(b"".join(Path(part).read_bytes() for part in parts))
        site.run_checked("camera", "publish", "/h/clip", "joined.ts", "--preset", "light")
        frames = site.export_frame_numbers("camera", "/h/clip")
        if set(frames) == set(range(240)):
            return []
        return [f"exit 0 with frames {format_ranges(frames)} of 0-239"]


run_case(detect_fault)
