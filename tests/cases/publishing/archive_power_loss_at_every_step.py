#!/usr/bin/python3 -B
"""EXP5, EXP6, EXP8: a power loss at any step of an export costs no saved video, and a repeat
completes it.

p1-p3 hold the start of a feed, and p4-p6 the rest. A first run saves the start, and p1-p3 then
go off for good. strace kills the second run at each rename and sync, and some unlinks, in turn.
A copy of the ext4 image at that moment is the disk after a power loss. With --control, no run is
killed and each is synced.
"""
import glob
import itertools
import contextlib
import json
import os
import shutil
import subprocess

from harness.case import run_case, wait_for_condition
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

FIRST_POLES, SECOND_POLES, DURATION_S = ("p1", "p2", "p3"), ("p4", "p5", "p6"), 12
EXPORTS = {"archive": ("--all", "-o", "disk/archive"), "feed": ("/h/live", "-o", "disk/feed.mkv")}
SYSTEM_CALLS = ("rename,renameat,renameat2", "fsync", "syncfs", "unlink,unlinkat")


@contextlib.contextmanager
def mount_until_power_loss(image, result_image):
    """Mounts a copy of image as disk/. result_image gets only what had been written back at the
    end."""
    shutil.copy(image, "mounted.img")
    subprocess.run(["mount", "-o", "loop", "mounted.img", "disk"], check=True)
    try:
        yield
        shutil.copy("mounted.img", result_image)
    finally:
        subprocess.run(["umount", "disk"], check=True)
        # `mount` would reuse a loop device that another mount namespace keeps on this inode.
        os.remove("mounted.img")


def read_saved_frames():
    return [
        number
        for path in sorted(glob.glob("disk/**/*.mkv", recursive=True))
        for number in read_frame_numbers(path)
    ]


def detect_fault(checkout, is_control):
    with PublishingSite(checkout, ["camera", *FIRST_POLES, *SECOND_POLES]) as site:

        def run_export(node, kind, wrapper=()):
            process = site.run_cli(
                node,
                "export",
                *EXPORTS[kind],
                "--copy",
                "--timeout",
                3,
                wrapper=wrapper,
                is_quiet=True,
            )
            if is_control:
                subprocess.run(["sync", "-f", "disk"], check=True)
            return process

        site.start_nodes("camera", *FIRST_POLES)
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", DURATION_S), "--live"
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= 2
                for status in site.list_publications("camera")
            )
        )
        site.stop_nodes(*FIRST_POLES)
        site.start_nodes(*SECOND_POLES)
        assert site.finish_cli(publish).returncode == 0
        site.stop_nodes(*SECOND_POLES)
        site.start_nodes(*FIRST_POLES)
        wait_for_condition(
            lambda: all(
                stream["segment_count"]
                for stream in json.loads(site.run_checked("p1", "ls", "--json").output)["streams"]
            ),
            description="the feed's end on p1",
        )
        site.stop_nodes("camera")

        os.mkdir("disk")
        subprocess.run(
            ["mkfs.ext4", "-q", "empty.img", "8M"], check=True, stdout=subprocess.DEVNULL
        )
        first_frames = {}
        for kind in EXPORTS:
            with mount_until_power_loss("empty.img", f"{kind}.img"):
                assert run_export("p1", kind).returncode == 3
                first_frames[kind] = read_saved_frames()
        site.stop_nodes(*FIRST_POLES)
        site.start_nodes(*SECOND_POLES)
        # Three missing poles could hold another version, so the archive would stay incomplete.
        for pole in FIRST_POLES:
            site.run_checked("p4", "revoke", f"keys/{pole}.cert")

        all_frames, faults = list(range(DURATION_S * FRAME_RATE)), []
        for kind, calls in itertools.product(EXPORTS, SYSTEM_CALLS):
            for index in itertools.count(1, 4 if "unlink" in calls else 1):
                wrapper = (
                    "strace",
                    "-f",
                    "-o",
                    os.devnull,
                    "-e",
                    f"trace={calls}",
                    "-e",
                    f"inject={calls}:signal=KILL:when={index}",
                )
                with mount_until_power_loss(f"{kind}.img", "crashed.img"):
                    status = run_export("p4", kind, () if is_control else wrapper).returncode
                with mount_until_power_loss("crashed.img", "repeated.img"):
                    step = f"{kind}, call {index} of {calls}, exit {status}"
                    if not set(frames := read_saved_frames()) >= set(
                        first_frames[kind] if status < 0 else all_frames
                    ):
                        faults.append(f"{step}: the power loss left frames {format_ranges(frames)}")
                    repeat = run_export("p4", kind) if status < 0 else None
                if repeat and repeat.returncode != 0:
                    faults.append(
                        f"{step}: the repeat exits {repeat.returncode}: {list_notices(repeat)}"
                    )
                with mount_until_power_loss("repeated.img", "unused.img"):
                    if (frames := read_saved_frames()) != all_frames:
                        faults.append(f"{step}: the end result has frames {format_ranges(frames)}")
                if status >= 0:
                    print(f"{kind}: the run has fewer than {index} calls of {calls}")
                    break
        return faults


run_case(detect_fault)
