#!/usr/bin/python3 -B
"""`cat a.mp4 b.mp4 | publish -` drops b.mp4 with no notice if b.mp4 exceeds the input buffer.

Each file has 20 s, about 200 kB. --control uses files of 1 s. AREA: publishing.
"""
import subprocess

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

FASTSTART, FRAGMENTED = ("-movflags", "faststart"), ("-movflags", "frag_keyframe+empty_moov")
PAIRS = {
    "faststart": (FASTSTART, FASTSTART),
    "index-last": (FASTSTART, ()),
    "fragmented": (FRAGMENTED, FRAGMENTED),
    "mixed": (FRAGMENTED, FASTSTART),
}


def detect_fault(checkout, is_control):
    duration_s = 1 if is_control else 20
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for label, (first_options, second_options) in PAIRS.items():
            create_numbered_video("a.mp4", duration_s, 0, first_options)
            create_numbered_video("b.mp4", duration_s, 1000, second_options)
            source = site.spawn_process(["cat", "a.mp4", "b.mp4"], stdout=subprocess.PIPE)
            publish = site.run_cli("camera", "publish", f"/h/{label}", "-", stdin=source.stdout)
            if publish.returncode != 0 or list_notices(publish):
                continue
            if 1015 not in site.export_frame_numbers("p1", f"/h/{label}"):
                faults.append(f"{label}: exit 0 with no notice and without b.mp4")
        return faults


run_case(detect_fault)
