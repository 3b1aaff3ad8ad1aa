#!/usr/bin/python3 -B
"""PUB6: one sender whose colour tags the filter chain rejects ends `publish --live`.

Three senders connect in turn. The second is tagged ICtCp with the BT.709 transfer function; with
--control, BT.2020 non-constant luminance.
"""
import signal
import time

from harness.case import run_case
from harness.sites.publishing import INGEST_PORT, PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges

SENDER_DURATION_S, LAST_SENDER_FRAME_NUMBER = 3, 2000


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        colour_options = (
            "-color_primaries",
            "bt2020",
            "-color_trc",
            "bt709",
            "-colorspace",
            "bt2020nc" if is_control else "ictcp",
        )
        paths = [
            create_numbered_video("first.mp4", SENDER_DURATION_S),
            create_numbered_video("second.mp4", SENDER_DURATION_S, 1000, colour_options),
            create_numbered_video("third.mp4", SENDER_DURATION_S, LAST_SENDER_FRAME_NUMBER),
        ]
        url = f"srt://{site.get_address('camera')}:{INGEST_PORT}"
        publish = site.spawn_cli("camera", "publish", "/h/live", url, "--live")
        for path in paths:
            time.sleep(3)
            sender = site.spawn_process(
                [
                    "ffmpeg",
                    "-nostdin",
                    "-v",
                    "quiet",
                    "-re",
                    "-i",
                    path,
                    "-c",
                    "copy",
                    "-f",
                    "mpegts",
                    url,
                ]
            )
            print(f"sender of {path}: exit {sender.wait(30)}")
            assert sender.returncode == 0 or path != paths[0], "the first sender could not connect"
        has_ended_early = publish.poll() is not None
        publish.send_signal(signal.SIGINT)
        site.finish_cli(publish)
        if has_ended_early:
            return [f"publish exited with {publish.returncode} before any signal"]
        observed = site.export_frame_numbers("p1", "/h/live")
        assert LAST_SENDER_FRAME_NUMBER + FRAME_RATE in observed, format_ranges(observed)
        return []


run_case(detect_fault)
