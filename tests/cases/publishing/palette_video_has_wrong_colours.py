#!/usr/bin/python3 -B
"""Video with a palette is published with the wrong colour matrix.

--control publishes the same colour as RGB.
"""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import run_ffmpeg


def read_first_pixel(path, *options):
    return run_ffmpeg(
        "-i", path, "-frames:v", 1, *options, "-pix_fmt", "rgb24", "-f", "rawvideo", "-"
    )[:3]


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        palette = ",split[a][b];[a]palettegen[p];[b][p]paletteuse"
        source = "color=0xc0401f:320x180:d=1,format=rgb24" + ("" if is_control else palette)
        run_ffmpeg("-filter_complex", source, "-c:v", "png", "clip.mov")
        site.run_checked("camera", "publish", "/h/clip", "clip.mov")
        site.run_checked("p1", "get", "/h/clip", "--copy", "-o", "clip.mkv")
        expected = read_first_pixel("clip.mov")
        actual = read_first_pixel("clip.mkv", "-vf", "scale=in_color_matrix=bt709")
        error = max(abs(left - right) for left, right in zip(expected, actual))
        return [] if error <= 5 else [f"RGB {list(expected)} became {list(actual)}"]


run_case(detect_fault)
