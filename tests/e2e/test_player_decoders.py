"""The player's choice of decoder. Startup scripts imitate browsers that are not available here."""

from pathlib import Path

import pytest

from browser import open_page
from gateway_site import FEED, GatewaySite, fetch_media_playlist
from mesh import Site

RECORD_AUDIO_PEAK = """const start = AudioBufferSourceNode.prototype.start;
AudioBufferSourceNode.prototype.start = function (...parameters) {
  window.audioPeak = this.buffer.getChannelData(0).reduce((a, b) => Math.max(a, b), audioPeak);
  start.apply(this, parameters);
};
window.audioPeak = 0;"""
# Puppeteer's calls count as user gestures, so Chromium itself would not block it.
BLOCK_AUTOPLAY = """AudioContext.prototype.resume = function () {
  window.pendingContext = this;
  return new Promise((_, reject) => this.addEventListener("statechange", () => {
    if (this.state === "closed") reject(new DOMException("closed", "InvalidStateError"));
  }));
};"""


def test_managed_media_source_is_used_where_it_is_the_only_one(festival: GatewaySite) -> None:
    with open_page() as page:
        page.add_startup_script(
            "window.ManagedMediaSource = MediaSource; delete window.MediaSource"
        )
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback()
        assert page.evaluate_script("document.querySelector('video').disableRemotePlayback")


@pytest.mark.parametrize(
    "browser, defect",
    [
        ("firefox", "delete window.MediaSource"),
        # A decoder that outputs only the base layer.
        (
            "chromium",
            "Object.defineProperty(HTMLVideoElement.prototype, 'videoHeight', {value: 180})",
        ),
    ],
)
def test_webassembly_plays_where_the_probe_fails(
    festival: GatewaySite, browser: str, defect: str, tmp_path: Path
) -> None:
    with open_page(browser) as page:
        page.add_startup_script(defect)
        page.add_startup_script(RECORD_AUDIO_PEAK)
        page.load_url(festival.url)
        page.click_element(".replays .card")
        page.wait_for_text("2 of 4 layers")
        page.wait_for_picture(".surface canvas")
        page.save_screenshot(tmp_path / "webassembly.png")
        page.wait_for_element("[data-phase=ended]")
        # Firefox starts no AudioContext on a machine that has no sound device.
        assert browser == "firefox" or 0.01 < page.evaluate_script("audioPeak") < 1.5


def test_webassembly_plays_a_live_feed_to_its_end_and_replays_it(site: Site) -> None:
    festival = GatewaySite(site)
    camera = festival.start_camera()
    with open_page() as page:
        page.add_startup_script("delete window.MediaSource")
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_text("2 of 4 layers")
        camera.terminate()
        page.wait_for_element("[data-phase=ended]")
        page.click_element("[aria-label=Play]")
        page.wait_for_text("0:02 /")
    playlist = fetch_media_playlist(f"{festival.url}/hls{FEED}/index.m3u8")
    assert playlist.body.endswith(b"#EXT-X-ENDLIST\n")


def test_leaving_webassembly_while_autoplay_is_blocked_raises_no_error(
    festival: GatewaySite,
) -> None:
    with open_page() as page:
        page.add_startup_script("delete window.MediaSource")
        page.add_startup_script(BLOCK_AUTOPLAY)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_script("window.pendingContext !== undefined")
        page.evaluate_script("location.hash = ''")
        page.wait_for_script("pendingContext.state === 'closed'")
        page.wait_for_picture(".stages .loaded")
