#!/usr/bin/python3 -B
"""PUB2, PUB8: repeats of one damaged H.264 file give different notices or different bytes.

Expected: each of 16 runs reports the damaged frames, and all find one version.
--control limits `publish` to one core. AREA: publishing.
"""
import collections
import json
import os
from pathlib import Path

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        source = "-f lavfi -i testsrc2=s=160x96:r=25:d=2.4 -f lavfi -i sine=r=48000:d=2.4"
        run_ffmpeg(*f"{source} -threads 1 -c:v libx264 -g 12 -pix_fmt yuv420p a.ts".split())
        contents = bytearray(Path("a.ts").read_bytes())
        contents[len(contents) // 2 : len(contents) // 2 + 600] = bytes(600)
        Path("a.ts").write_bytes(contents)
        notices, digests = collections.Counter(), collections.Counter()
        arguments = ("publish", "/h/clip", "a.ts", "--preset", "light", "--json")
        for _ in range(16):
            wrapper = ("taskset", "-c", str(min(os.sched_getaffinity(0)))) if is_control else ()
            result = site.run_cli("camera", *arguments, is_quiet=True, wrapper=wrapper)
            notices["damaged frames" in result.errors] += 1
            digests[bytes(json.loads(result.output)["stream"]["media_parameters"][-4:]).hex()] += 1
        print("has notice:", dict(notices), "digests:", dict(digests))
        return ["the runs differ"] if notices[False] or len(digests) > 1 else []


run_case(detect_fault)
