#!/usr/bin/python3 -B
"""Audio timestamps that jitter by over 0.1 s with no drift delay both tracks at each step back.

The input has 20 s of video and 8 kHz AAC (128 ms frames) stamped on arrival, in bursts of two.
--control has exact timestamps. AREA: publishing.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges, run_ffmpeg

DURATION_S = 20


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        create_numbered_video("exact.mkv", DURATION_S, options=("-ar", 8000))
        jitter_ms = 0 if is_control else 120
        timestamps = f"setts=ts=TS-mod(N\\,2)*{jitter_ms}"
        run_ffmpeg("-i", "exact.mkv", "-c", "copy", "-bsf:a", timestamps, "clip.mkv")
        site.run_cli("camera", "publish", "/h/clip", "clip.mkv", "--preset", "light")
        frames = site.export_frame_numbers("p1", "/h/clip")
        print(len(frames), "frames:", format_ranges(frames)[:150])
        if len(frames) > 30 * (DURATION_S + 1):
            return [f"{DURATION_S} s of video last {len(frames) / 30:.1f} s"]
        return []


run_case(detect_fault)
