#!/usr/bin/python3 -B
"""`publish` drops the missing first or last segment files of an HLS playlist, with no notice.

Each playlist has #EXT-X-ENDLIST and declares 8 s in 4 segments, of which 3 files are missing. The
timestamps of `tail` start at 100 s, as a recording's do. --control deletes none. AREA: publishing.
"""
import os

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges


def detect_fault(checkout, is_control):
    inputs = {"head": (0, [0, 1, 2]), "tail": (100, [1, 2, 3])}
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for label, (offset_s, missing_indexes) in inputs.items():
            options = ["-output_ts_offset", offset_s, "-hls_time", 2, "-hls_list_size", 0]
            path = create_numbered_video(f"{label}.m3u8", 8, options=options)
            for index in [] if is_control else missing_indexes:
                os.remove(f"{label}{index}.ts")
            publish = site.run_cli("camera", "publish", f"/h/{label}", path)
            if publish.returncode != 0:
                assert not is_control, "the intact playlist was refused"
                continue
            missing = set(range(240)) - set(site.export_frame_numbers("p1", f"/h/{label}"))
            if missing and not list_notices(publish):
                faults.append(f"{path}: exit 0 without frames {format_ranges(sorted(missing))}")
        return faults


run_case(detect_fault)
