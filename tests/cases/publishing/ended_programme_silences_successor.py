#!/usr/bin/python3 -B
"""The programme that succeeds an ended one in MPEG-TS loses 2.5 s of sound. AREA: publishing.

Trigger: two programmes run for 4 s. Then the first leaves the PAT, and the second continues for
6 s. --control keeps both programmes.
"""
import array
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        both = (
            "-map 0 -map 0 -c copy -program program_num=1:st=0:st=1 -program"
            " program_num=2:st=2:st=3"
        )
        second = "-c copy -mpegts_service_id 2 -mpegts_start_pid 258 -mpegts_pmt_start_pid 4097"
        run_ffmpeg("-i", create_numbered_video("first.mp4", 4), *both.split(), "first.ts")
        options = (both if is_control else second).split() + ["-output_ts_offset", 4.07]
        run_ffmpeg("-i", create_numbered_video("second.mp4", 6, 120), *options, "second.ts")
        Path("clip.ts").write_bytes(Path("first.ts").read_bytes() + Path("second.ts").read_bytes())
        assert site.run_cli("camera", "publish", "/h/clip", "clip.ts").returncode == 0
        site.run_checked("p1", "get", "/h/clip", "--copy", "-o", "clip.mkv")
        samples = array.array("h", run_ffmpeg("-i", "clip.mkv", "-ac", 1, "-f", "s16le", "-"))
        silent_count = sum(
            max(samples[offset : offset + 4800]) < 1000 for offset in range(0, len(samples), 4800)
        )
        return [f"{silent_count / 10} s are silent"] if silent_count > 5 else []


run_case(detect_fault)
