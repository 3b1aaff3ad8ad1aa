#!/usr/bin/python3 -B
"""A file with 3 kB of damage is published with missing and wrong pictures, and with no notice.

--control leaves the files intact. AREA: publishing.
"""
from pathlib import Path

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges

DAMAGE_SIZE = 3000


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        faults = []
        for extension in ("flv", "ts", "avi"):
            content = Path(create_numbered_video(f"intact.{extension}", 4)).read_bytes()
            for percent in (35, 45, 55):
                offset, path = len(content) * percent // 100, f"{percent}.{extension}"
                damaged = content[:offset] + bytes(DAMAGE_SIZE) + content[offset + DAMAGE_SIZE :]
                Path(path).write_bytes(content if is_control else damaged)
                publish = site.run_cli("camera", "publish", f"/h/{path}", path, is_quiet=True)
                if publish.returncode != 0 or list_notices(publish):
                    continue
                frames = site.export_frame_numbers("p1", f"/h/{path}")
                if missing := sorted(set(range(120)) - set(frames)):
                    faults.append(f"{path}: no notice, and lacks frames {format_ranges(missing)}")
        return faults


run_case(detect_fault)
