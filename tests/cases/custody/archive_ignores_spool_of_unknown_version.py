#!/usr/bin/python3 -B
"""EXP8: `export --all` exits with 0 beside the spool of a version that no node knows any more.

New disks take the place of an eviction, which needs a full directory. Expected: status 3, but 0
for another prefix, and 0 beside the regular file "._X.mkv.partial" that macOS writes.
--control keeps the disks.
"""
import glob
import shutil
from pathlib import Path

from harness.case import run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import export_archive, interrupt_export


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.run_checked(
            "crew", "publish", "/h/clip", create_centred_video("long.y4m", 12, amplitude=128)
        )
        interrupt_export(site, 1)
        (spool,) = map(Path, glob.glob("archive/*.mkv.partial"))
        spool.with_name(f"._{spool.name}").write_bytes(b"\0\5\x16\7")
        site.stop_nodes(*site.nodes)
        for node in [] if is_control else site.nodes:
            shutil.rmtree(node)
        site.start_nodes()
        site.run_checked("crew", "publish", "/h/other", create_centred_video("short.y4m", 2))
        statuses = [export_archive(site, "/h/other")[0], export_archive(site)[0]]
        shutil.rmtree(spool, ignore_errors=True)
        statuses.append(export_archive(site)[0])
        return statuses != [0, 0 if is_control else 3, 0]


run_case(detect_fault)
