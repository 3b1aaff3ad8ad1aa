#!/usr/bin/python3 -B
"""CUS7: a damaged first page loses nothing, also if SQLite still accepts its header.

One bit of store.db's header changes on each of three poles. Each must then serve its copy alone.
Control: the whole first page is overwritten with zeros.
"""
import os
import signal
import time

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import run_ffmpeg

PAGE_SIZE = 8192


def damage_header(path, field_name):
    with open(path, "r+b") as file:
        page = bytearray(file.read(PAGE_SIZE))
        if field_name == "page_count":
            page_count = int.from_bytes(page[28:32], "big")
            page[28:32] = (page_count ^ 1 << page_count.bit_length() - 1).to_bytes(4, "big")
        elif field_name == "reserved_size":
            page[20] ^= 16
        elif field_name == "write_version":
            page[18] ^= 4
        else:
            page = bytes(PAGE_SIZE)
        file.seek(0)
        file.write(page)


def detect_fault(checkout, is_control):
    fields = {"p1": "page_count", "p2": "reserved_size", "p3": "write_version"}
    faults = []
    with PublishingSite(checkout) as site:
        site.start_nodes()
        run_ffmpeg(
            "-f",
            "lavfi",
            "-i",
            "testsrc2=320x180:d=2:r=30,noise=alls=60:allf=t",
            "-preset",
            "ultrafast",
            "-threads",
            1,
            "noise.mp4",
        )
        site.run_checked(
            "camera",
            "publish",
            "/h/clip",
            "noise.mp4",
            "--preset",
            "light",
            "--loop",
            "--duration",
            16,
        )
        site.stop_nodes(*site.nodes, signal_number=signal.SIGTERM)
        for pole, field_name in fields.items():
            path = f"{pole}/store.db"
            old_size = os.path.getsize(path)
            damage_header(path, "whole_page" if is_control else field_name)
            site.start_nodes(pole, should_wait=False)
            wait_for_condition(
                lambda: "is_ready" in site.get_status(pole),
                description=f"the control socket of {pole}",
            )
            time.sleep(4)
            get = site.run_cli(
                pole, "get", "/h/clip", "--raw", f"layers-{pole}", wrapper=("timeout", 15)
            )
            site.stop_nodes(pole, signal_number=signal.SIGTERM)
            errors = [line[38:].strip() for line in open(f"{pole}.log") if "[error]" in line]
            print(
                f"{field_name}: store.db had {old_size} bytes and has {os.path.getsize(path)}",
                *list(dict.fromkeys(errors))[:5],
                sep="\n    ",
            )
            if get.returncode != 0:
                faults.append(f"{field_name}: {pole} no longer serves the clip")
        site.start_nodes(should_wait=False)
        time.sleep(12)
        for pole in fields:
            os.truncate(f"{pole}.log", 0)
        publish = site.run_cli(
            "camera", "publish", "/h/next", "noise.mp4", "--preset", "light", "--timeout", 20
        )
        if publish.returncode != 0:
            failing_poles = [
                pole for pole in fields if "write failed" in open(f"{pole}.log").read()
            ]
            faults.append(f"after another restart, writes still fail on {failing_poles}")
    return faults


run_case(detect_fault)
