"""VLC and video.js play a gateway's HLS, and VLC plays what `get` saves."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from browser import open_page
from gateway_site import CLIP, FEED, GatewaySite
from programs import ROOT, wait_until


def play_in_vlc(location: str, *descriptors: int) -> None:
    """Returns once VLC has displayed 100 pictures, which span more than one segment."""
    options = "-I rc --ignore-config --no-metadata-network-access --avcodec-hw none --repeat"
    with subprocess.Popen(
        ["vlc", *options.split(), "--vout", "vdummy", "--aout", "adummy", location],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        pass_fds=descriptors,
        user="nobody" if os.geteuid() == 0 else None,  # VLC must run as an unprivileged user.
    ) as vlc:

        def count_displayed_frames() -> int:
            assert vlc.stdin and vlc.stdout
            print("stats\nstatus", file=vlc.stdin, flush=True)
            report = ""
            while "( state" not in report:
                assert (line := vlc.stdout.readline()), "VLC has exited"
                report += line
            return sum(map(int, re.findall(r"frames displayed *: *(\d+)", report)))

        try:
            wait_until(lambda: count_displayed_frames() >= 100, "100 pictures in VLC")
        finally:
            vlc.kill()


@pytest.mark.parametrize("name", [CLIP, FEED])
def test_vlc_plays_hls(festival: GatewaySite, name: str) -> None:
    play_in_vlc(f"{festival.url}/hls{name}/index.m3u8")


def test_vlc_plays_a_saved_file(festival: GatewaySite, tmp_path: Path) -> None:
    festival.crew.run_command("get", CLIP, "-o", tmp_path / "clip.mp4")
    with (tmp_path / "clip.mp4").open() as file:
        play_in_vlc(f"fd://{file.fileno()}", file.fileno())


@pytest.mark.parametrize("name", [CLIP, FEED])
def test_videojs_plays_hls_from_another_origin(
    festival: GatewaySite, tmp_path: Path, name: str
) -> None:
    (tmp_path / "page.html").write_text(
        f"""<script src="{(ROOT / "node_modules/video.js/dist/video.min.js").as_uri()}"></script>
        <video id="player"></video><script>videojs("player", {{autoplay: "muted"}})
          .src("{festival.url}/hls{name}/index.m3u8")</script>"""
    )
    with open_page() as page:
        page.load_url((tmp_path / "page.html").as_uri())
        page.wait_for_playback(2.5)
