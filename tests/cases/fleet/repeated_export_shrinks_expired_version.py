#!/usr/bin/python3 -B
"""EXP5, EXP6: a repeated `export NAME` replaces its file by one with a smaller picture.

A feed has a 640x360 version with --retention, and a 64x64 version whose camera has lost power.
With one pole off, the export exits with 3 and writes a 640x360 file. The first version expires, the
pole returns, and the command is repeated, as its message says.
Expected (export.md): "The file has the picture size of the largest".
--control repeats the export before the expiry. Harness: tests/cases/fleet.
"""
import shutil
import signal
import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

NAME = "/hartwell/live/main"
EXPORT_ARGUMENTS = ("export", NAME, "-o", "main.mkv")
FEED_OPTIONS = ("--live", "--preset", "light")


def get_picture_size(site, file_name="main.mkv"):
    command = "ffprobe -v error -select_streams v -show_entries stream=width,height -of csv=p=0"
    return subprocess.check_output([*command.split(), site.directory / file_name], text=True)


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3", "p4"], ["camera"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("camera", 4)
        command = "ffmpeg -v error -f lavfi -i testsrc=s=640x360:r=30:d=4 -pix_fmt yuv420p"
        subprocess.run([*command.split(), site.directory / "large.y4m"], check=True)
        retention_s = 300 if is_control else 35
        site.run_checked(
            "camera", "publish", NAME, "large.y4m", *FEED_OPTIONS, "--retention", retention_s
        )
        feed = site.spawn_cli(
            "camera", "publish", NAME, create_video("small.y4m", 20), *FEED_OPTIONS
        )
        time.sleep(7)
        site.stop_nodes("camera", "p4", signal_number=signal.SIGKILL)
        feed.kill()
        require_condition(site.run_cli("p1", *EXPORT_ARGUMENTS).returncode == 3, "no status 3")
        first_size = get_picture_size(site)
        require_condition(first_size.startswith("640,"), f"the first file has {first_size}")
        site.start_nodes("p4")
        require_condition(
            is_control
            or wait_until(lambda: " expired " in site.run_checked("p1", "ls", "--all").output, 50),
            "the first version has not expired after 50 s",
        )
        time.sleep(3)
        # The spool of release 82b5ee6 has no descriptions.
        shutil.copytree(site.directory / "main.mkv.partial", site.directory / "old.mkv.partial")
        for path in site.directory.glob("old.mkv.partial/*.stream"):
            path.unlink()
        site.run_cli("p1", "export", NAME, "-o", "old.mkv")
        site.run_cli("p1", *EXPORT_ARGUMENTS)
        second_size = get_picture_size(site)
        has_spool = (site.directory / "main.mkv.partial").exists()
        print(f"picture: {first_size.strip()} -> {second_size.strip()}; spool kept: {has_spool}")
        return {second_size, get_picture_size(site, "old.mkv")} != {first_size}


run_case(detect_fault)
