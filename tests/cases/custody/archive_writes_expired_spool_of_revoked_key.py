#!/usr/bin/python3 -B
"""DIR13, EXP8: `export --all` writes a new file of a revoked key's video once that has expired.

An archive is interrupted while it fetches a clip with --retention. The clip's key is then revoked
with no --keep-before, and the retention period ends. Expected: the next run writes no file of the
clip. --control revokes with a cutoff that keeps nothing. AREA: custody.
"""
import glob

from harness.case import log_event, run_case
from harness.sites.custody import CustodySite
from harness.video import create_centred_video
from interrupted_archive import export_archive, interrupt_export, wait_for_state


def detect_fault(checkout, is_control):
    with CustodySite(checkout, ["cam", "editor", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.run_checked("editor", "publish", "/h/other", create_centred_video("other.y4m", 2))
        video = create_centred_video("input.y4m", 12, amplitude=128)
        site.run_checked("cam", "publish", "/h/a", video, "--retention=15")
        # An export takes its origins in the order of their random identifiers.
        interrupt_export(site, 2, "/h/a")
        options = ("--keep-before", "1h ago") if is_control else ()
        site.run_checked("p1", "revoke", "keys/cam.cert", *options)
        log_event("while untrusted:", export_archive(site)[0], glob.glob("archive/h_a.*.mkv"))
        wait_for_state(site, "expired")
        status, result = export_archive(site)
        log_event(status, [(file["file"], file["is_complete"]) for file in result["files"]])
        return bool(glob.glob("archive/h_a.*.mkv"))


run_case(detect_fault)
