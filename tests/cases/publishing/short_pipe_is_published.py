#!/usr/bin/python3 -B
"""A pipe that ends between two frames, before its declared duration, is published with status 0.

The input is the first half of an FLV file's tags, with no declared size. Expected: status 2.
--control passes the same bytes as a file.
"""
import subprocess
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video

FLV_HEADER_SIZE, TAG_OVERHEAD_SIZE = 13, 15


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        contents = (
            Path(create_numbered_video("a.flv", 12)).read_bytes().replace(b"filesize", b"comments")
        )
        offset = FLV_HEADER_SIZE
        while offset < len(contents) // 2:
            offset += TAG_OVERHEAD_SIZE + int.from_bytes(contents[offset + 1 : offset + 4], "big")
        Path("half.flv").write_bytes(contents[:offset])
        pipe = site.spawn_process(["cat", "half.flv"], stdout=subprocess.PIPE).stdout
        source = "half.flv" if is_control else "-"
        publish = site.run_cli("camera", "publish", "/h/clip", source, stdin=pipe)
        assert publish.returncode in (0, 2), publish.errors
        return [] if publish.returncode == 2 else ["exit 0 for half of the declared 12 s"]


run_case(detect_fault)
