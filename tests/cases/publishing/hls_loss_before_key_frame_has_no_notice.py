#!/usr/bin/python3 -B
"""PUB3, publishing.md ("Damage that the demuxer skips"): an HLS recording loses frames silently.

The second of three segments lacks its last 10 pictures and their sound. Expected: a notice, or
status 2. --control publishes the same bytes as one MPEG-TS file. AREA: publishing.
"""
from pathlib import Path

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges

PACKET_SIZE, VIDEO_PID = 188, 256


def starts_picture(packet):
    return ((packet[1] & 31) << 8 | packet[2]) == VIDEO_PID and packet[1] & 64


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        options = "-sc_threshold 0 -bf 0 -hls_time 2 -hls_list_size 0"
        create_numbered_video("a.m3u8", 6, options=options.split())
        data = Path("a1.ts").read_bytes()
        starts = [i for i in range(0, len(data), PACKET_SIZE) if starts_picture(data[i : i + 3])]
        Path("a1.ts").write_bytes(data[: starts[-10]])
        Path("all.ts").write_bytes(b"".join(Path(f"a{i}.ts").read_bytes() for i in range(3)))
        path = "all.ts" if is_control else "a.m3u8"
        publish = site.run_cli("camera", "publish", "/h/clip", path, "--preset", "light")
        if publish.returncode == 2 or list_notices(publish):
            return []
        frames = site.export_frame_numbers("p1", "/h/clip")
        return [f"no notice, and the frames are {format_ranges(frames)}"]


run_case(detect_fault)
