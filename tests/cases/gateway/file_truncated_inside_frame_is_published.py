#!/usr/bin/python3 -B
"""Files that end inside a frame are published with status 0 and no notice.

The formats are Matroska of unknown size (a crashed recorder's file), Ogg and DV. Each declares the
size of the block, page or frame in which it ends. AREA: gateway. --control truncates AVI instead.
"""
import os
import subprocess

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite

FORMATS = {"a.mkv": "-live 1", "a.ogv": "", "a.dv": "-s 720x576 -pix_fmt yuv420p"}


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        accepted = []
        for path, options in ({"a.avi": ""} if is_control else FORMATS).items():
            source = "-f lavfi -i testsrc2=s=160x96:r=25:d=5"
            command = f"ffmpeg -nostdin -v error {source} {options} {path}"
            subprocess.run(command.split(), check=True)
            os.truncate(path, os.path.getsize(path) * 6 // 10 + 501)
            result = site.run_cli("crew", "publish", f"/h/{path}", path, "--preset", "light")
            log_event(path, result.returncode, result.output, result.errors[-300:])
            if result.returncode != 2:
                accepted.append(path)
        return accepted and f"published although truncated inside a frame: {accepted}"


run_case(detect_fault)
