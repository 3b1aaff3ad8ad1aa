#!/usr/bin/python3 -B
"""An HLS master playlist with two audio groups is published without sound. AREA: publishing.

Trigger: the default audio track belongs to the second variant, and the sound begins 0.1 s before
the pictures. --control makes the first variant's audio track the default.
"""
import array

from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, run_ffmpeg


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        path = create_numbered_video("source.mp4", 6)
        low, high = (",default:yes", "") if is_control else ("", ",default:yes")
        variants = f"v:0,agroup:lo v:1,agroup:hi a:0,agroup:lo{low} a:1,agroup:hi{high}"
        options = f"-itsoffset 0.1 -i {path} -i {path} -map 0:v -map 0:v -map 1:a -map 1:a -c copy"
        options += " -hls_time 2 -hls_list_size 0 -master_pl_name clip.m3u8"
        run_ffmpeg(*options.split(), "-var_stream_map", variants, "variant%v.m3u8")
        assert site.run_cli("camera", "publish", "/h/clip", "clip.m3u8").returncode == 0
        site.run_checked("p1", "get", "/h/clip", "--copy", "-o", "clip.mkv")
        samples = array.array("h", run_ffmpeg("-i", "clip.mkv", "-ac", 1, "-f", "s16le", "-"))
        silent_count = sum(
            max(samples[offset : offset + 4800]) < 1000 for offset in range(0, 6 * 48000, 4800)
        )
        return [f"{silent_count / 10} s of 6 s are silent"] if silent_count else []


run_case(detect_fault)
