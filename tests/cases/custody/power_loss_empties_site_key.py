#!/usr/bin/python3 -B
"""A power loss just after `ridgecast key` exits 0 loses the site key, which cannot be replaced.

Expected: both keys sign after the disk is mounted again. --control leaves the power on.
"""
from harness.case import run_case
from harness.disks import LoopDisk
from harness.sites.custody import CustodySite


def detect_fault(checkout, is_control):
    with CustodySite(checkout, []) as site:
        disk = LoopDisk("laptop", size_mb=16)
        options = ("--keys", "laptop/festival/keys")
        for arguments in (("site", "/h"), ("publisher", "crew", "/h")):
            site.run_checked(None, "key", *arguments, *options)
            if not is_control:
                disk.drop_unsynced_writes()
            disk.remount_image()
            if site.run_cli(None, "key", "pole", f"after-{arguments[0]}", *options).returncode:
                return True
        return site.run_cli(None, "key", "show", f"{options[1]}/crew.cert").returncode != 0


run_case(detect_fault)
