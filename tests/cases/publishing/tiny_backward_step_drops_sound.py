#!/usr/bin/python3 -B
"""A backward step of 0.08 s in the audio's timestamps drops that much sound.

--control steps back by 0.3 s, which delays both tracks.
"""
import array

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg

SAMPLE_RATE = 48000


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        # The muxer keeps timestamps monotonic, so the step is inside a long audio frame.
        step_s = 0.3 if is_control else 0.08
        audio_filter = f"asetnsamples={SAMPLE_RATE // 2},asetpts='PTS-gte(T,2)*{step_s}/TB'"
        create_numbered_video("clip.nut", 4, options=("-c:a", "pcm_s16le", "-af", audio_filter))
        site.run_checked("camera", "publish", "/h/clip", "clip.nut")
        site.run_checked("p1", "get", "/h/clip", "--copy", "-o", "clip.mkv")
        samples = array.array("h", run_ffmpeg("-i", "clip.mkv", "-ac", 1, "-f", "s16le", "-"))
        block_size = SAMPLE_RATE // 200
        blocks = (
            samples[index : index + block_size] for index in range(0, len(samples), block_size)
        )
        tone_s = sum(max(block) > 1000 for block in blocks) / 200
        return [] if tone_s > 3.96 else [f"{tone_s:.2f} s of 4 s of sound are published"]


run_case(detect_fault)
