#!/usr/bin/python3 -B
"""One zeroed sector in a fragmented MP4 makes `publish` drop all that follows, with no notice.

The zeros run from the 4th of 20 `moof` boxes to the end of its sector. The later fragments and the
`mfra` index are intact. --control zeroes nothing. AREA: publishing.
"""
import re
from pathlib import Path

from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges

SECTOR_SIZE = 512


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = Path(
            create_numbered_video("clip.mp4", 20, options=["-movflags", "frag_keyframe+empty_moov"])
        )
        content = bytearray(path.read_bytes())
        box_offset = [match.start() - 4 for match in re.finditer(b"moof", content)][3]
        if not is_control:
            sector_offset = box_offset - box_offset % SECTOR_SIZE
            content[sector_offset : sector_offset + SECTOR_SIZE] = bytes(SECTOR_SIZE)
            # Leave the previous fragment's samples intact, so that only the demuxer sees damage.
            content[:box_offset] = path.read_bytes()[:box_offset]
        path.write_bytes(content)
        publish = site.run_cli("camera", "publish", "/h/clip", path)
        if publish.returncode != 0:
            assert not is_control, "the intact file was refused"
            return []
        missing = set(range(600)) - set(site.export_frame_numbers("p1", "/h/clip"))
        if missing and not list_notices(publish):
            return [f"exit 0 with no notice, without frames {format_ranges(sorted(missing))}"]
        return []


run_case(detect_fault)
