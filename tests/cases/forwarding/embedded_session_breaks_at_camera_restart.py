#!/usr/bin/python3 -B
"""A libridgecast session writes an invalid MP4 timeline once its feed gets a new version.

examples/watch.c plays a live feed, whose `ridgecast publish --live` is killed and started again.
The decode times (tfdt) of the output must rise, by at most 60 s per fragment.
Usage: SCRIPT CHECKOUT [--control]. The control does not restart `publish`.
"""

import struct
import subprocess
import time

from harness.case import require_condition, run_case, wait_until
from harness.sites.forwarding import ForwardingSite

FEED_NAME = "/h/live/main"
MAX_STEP_S = 60


def find_boxes(data, path):
    """Yields the payload of each complete box at `path`, a list of box types."""
    offset = 0
    while offset + 8 <= len(data):
        size, box_type = struct.unpack_from(">I4s", data, offset)
        if size < 8 or offset + size > len(data):
            return
        if box_type == path[0]:
            payload = data[offset + 8 : offset + size]
            yield from find_boxes(payload, path[1:]) if path[1:] else [payload]
        offset += size


def read_decode_times(path):
    """Returns the video track's decode time of each fragment, in seconds."""
    data = open(path, "rb").read()
    media_header = next(find_boxes(data, [b"moov", b"trak", b"mdia", b"mdhd"]), None)
    if media_header is None:
        return []
    (timescale,) = struct.unpack_from(">I", media_header, 20 if media_header[0] else 12)
    return [
        int.from_bytes(next(find_boxes(fragment, [b"traf", b"tfdt"]))[4:], "big") / timescale
        for fragment in find_boxes(data, [b"moof"])
    ]


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole", "phone"]) as site:
        site.link_nodes("camera", "pole")
        site.link_nodes("pole", "phone")
        subprocess.run(
            [
                "cc",
                f"{checkout}/examples/watch.c",
                f"-I{checkout}/src/embed",
                "-o",
                "watch",
                f"-L{checkout}/build/lib",
                f"-Wl,-rpath,{checkout}/build/lib",
                "-lridgecast",
            ],
            check=True,
        )
        subprocess.run(
            [
                "ffmpeg",
                "-nostdin",
                "-v",
                "error",
                "-f",
                "lavfi",
                "-i",
                "testsrc=size=160x96:rate=30:duration=4",
                "-pix_fmt",
                "yuv420p",
                "input.y4m",
            ],
            check=True,
        )
        site.start_nodes("camera", "pole")
        publish_arguments = ("camera", "publish", FEED_NAME, "input.y4m", "--live", "--loop")
        publish_process = site.spawn_cli(*publish_arguments)
        site.wait_for_name("pole", FEED_NAME)
        time.sleep(12)
        watch_process = site.spawn_process(
            ["./watch", site.prepare_config("phone"), FEED_NAME],
            stdout=open("output.mp4", "wb"),
            stderr=open("watch.log", "w"),
        )
        require_condition(
            wait_until(lambda: len(read_decode_times("output.mp4")) >= 5, 30),
            "5 fragments from examples/watch.c",
        )
        if not is_control:
            publish_process.kill()
            site.spawn_cli(*publish_arguments)
        wait_until(
            lambda: len(read_decode_times("output.mp4")) >= 14 or watch_process.poll() is not None,
            40,
        )
        decode_times = read_decode_times("output.mp4")
        require_condition(
            len(decode_times) >= 9 or watch_process.poll() is not None,
            f"9 fragments or the end of the session, got {decode_times}",
        )
        print(
            "segment numbers:",
            *(
                line.split()[1].rstrip(":")
                for line in open("watch.log")
                if line.startswith("segment")
            ),
        )
        print("decode times (s):", *(f"{decode_time:.0f}" for decode_time in decode_times))
        return not all(
            0 < later - earlier <= MAX_STEP_S
            for earlier, later in zip(decode_times, decode_times[1:])
        )


run_case(detect_fault)
