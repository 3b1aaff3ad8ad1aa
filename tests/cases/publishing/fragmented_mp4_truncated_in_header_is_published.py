#!/usr/bin/python3 -B
"""`publish` accepts a fragmented MP4 that ends inside a `moof` box, with no notice.

The box declares more bytes than the file has. --control truncates nothing. AREA: publishing.
"""
import re
from pathlib import Path

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = Path(
            create_numbered_video("clip.mp4", 8, options=["-movflags", "frag_keyframe+empty_moov"])
        )
        content = path.read_bytes()
        box_offset = [match.start() - 4 for match in re.finditer(b"moof", content)][3]
        faults = []
        for byte_count in (34, 60, 100, 200):
            path.write_bytes(content if is_control else content[: box_offset + byte_count])
            publish = site.run_cli("camera", "publish", f"/h/clip{byte_count}", path)
            if publish.returncode != (0 if is_control else 2):
                faults.append(
                    f"{byte_count} bytes of the box: exit {publish.returncode},"
                    f" notices {list_notices(publish)}"
                )
        return faults


run_case(detect_fault)
