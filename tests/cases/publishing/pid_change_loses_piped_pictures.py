#!/usr/bin/python3 -B
"""Pictures are lost each time that the video of a piped MPEG-TS stream moves to another PID.

The stream has B-frames, returns to its first PID, and its 33-bit clock wraps at the first move.
--control keeps the PIDs.
"""
import subprocess

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges

CLOCK_PERIOD_S = 2**33 / 90_000
MUXER_DELAY_S = 1.4


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        parts = []
        for index, pid in enumerate((256, 512, 256)):
            options = ("-output_ts_offset", CLOCK_PERIOD_S - MUXER_DELAY_S - 3.95 + 4.1 * index)
            if not is_control:
                options += ("-mpegts_start_pid", pid, "-tables_version", index)
            parts.append(
                create_numbered_video(f"{index}.ts", 4, 120 * index, options=(*options, "-bf", 2))
            )
        pipe = site.spawn_process(["cat", *parts], stdout=subprocess.PIPE).stdout
        publish = site.run_cli("camera", "publish", "/h/clip", "-", "--preset", "light", stdin=pipe)
        assert publish.returncode == 0, publish.errors
        frames = site.export_frame_numbers("camera", "/h/clip")
        if set(frames) == set(range(360)) and frames == sorted(frames):
            return []
        return [f"exit 0 with frames {format_ranges(frames)} of 0-359"]


run_case(detect_fault)
