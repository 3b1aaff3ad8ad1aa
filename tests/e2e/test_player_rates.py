"""The page follows a segment header's start offset, playback rate and fallback."""

from pathlib import Path

import pytest

from browser import open_page
from gateway_site import CLIP, GatewaySite
from mesh import Site
from programs import run_program

TONE_HZ = 441
# A replay's headers are the same in every run, unlike those of a live feed.
REWRITE_HEADERS = """window.WebSocket = class extends WebSocket {
  set onmessage(handler) {
    super.onmessage = handler && (({data}) => {
      const message = typeof data === "string" && JSON.parse(data);
      handler({data: message.type === "segment" ? JSON.stringify({...message, ...(%s)}) : data});
    });
  }
  get onmessage() { return super.onmessage; }
};"""
RATE_CHANGES = (
    """{offset_ms: message.number ? 0 : 1000, rate: [1, 0.95, 1.05, 1][message.number]}"""
)
# Chromium's `played` starts at 0 if the position is set before the metadata has loaded.
RECORD_RATES = """window.rates = [];
addEventListener("ratechange", ({target}) => rates.push(target.playbackRate), true);
addEventListener("playing", ({target}) => window.startPosition ??= target.currentTime, true);"""
RECORD_SOUND = """window.chunks = [];
const copyToChannel = AudioBuffer.prototype.copyToChannel;
AudioBuffer.prototype.copyToChannel = function (samples, channel) {
  copyToChannel.call(this, samples, channel);
  if (channel > 0) return;
  const steps = samples.slice(1).map((sample, index) => Math.abs(sample - samples[index]));
  const rises = samples.filter((sample, index) => sample >= 0 && samples[index - 1] < 0);
  chunks.push({duration: this.duration, hz: rises.length / this.duration,
               maxStep: steps.reduce((left, right) => Math.max(left, right))});
};"""


@pytest.fixture(scope="module")
def clip_url(module_site: Site) -> str:
    festival = GatewaySite(module_site)
    path: Path = module_site.directory / "tone.mkv"
    inputs = f"-f lavfi -i testsrc2=s=320x180:r=30:d=8 -f lavfi -i sine={TONE_HZ}:r=48000:d=8"
    run_program("ffmpeg", *inputs.split(), "-c:a", "flac", path)
    festival.crew.run_command("publish", CLIP, path)
    festival.gateway.wait_for_name(CLIP)
    return f"{festival.url}/#{CLIP}"


@pytest.mark.parametrize("browser", ["chromium", "firefox"])
def test_the_video_element_starts_part_way_and_changes_its_rate(
    clip_url: str, browser: str
) -> None:
    with open_page(browser) as page:
        page.add_startup_script(REWRITE_HEADERS % RATE_CHANGES)
        page.add_startup_script(RECORD_RATES)
        page.load_url(clip_url)
        page.wait_for_element("[data-phase=ended]")
        assert page.evaluate_script("startPosition") >= 0.95
        assert page.evaluate_script("rates") == pytest.approx([0.95, 1.05, 1])
        assert page.evaluate_script("document.querySelector('video').preservesPitch")


def test_webassembly_changes_the_duration_of_the_sound_and_not_its_pitch(clip_url: str) -> None:
    with open_page() as page:
        page.add_startup_script("delete window.MediaSource")
        page.add_startup_script(REWRITE_HEADERS % RATE_CHANGES)
        page.add_startup_script(RECORD_SOUND)
        page.load_url(clip_url)
        page.wait_for_element("[data-phase=ended]")
        _, slow, fast, unchanged = page.evaluate_script("chunks")[-4:]
    for chunk, rate in ((slow, 0.95), (fast, 1.05)):
        assert chunk["duration"] == pytest.approx(2 / rate, abs=0.011)
        assert chunk["hz"] == pytest.approx(TONE_HZ, abs=1)
        # A splice between unaligned periods would be a click.
        assert chunk["maxStep"] < 1.5 * unchanged["maxStep"]


def test_a_fallback_plays_if_its_segment_does_not_follow(clip_url: str) -> None:
    """The last segment is marked as a fallback in every request, so no other copy of it arrives."""
    with open_page() as page:
        page.add_startup_script(REWRITE_HEADERS % "message.number == 3 ? {is_fallback: true} : {}")
        page.load_url(clip_url)
        page.wait_for_script("recording.position > 7")
