"""The page at the ends of versions, and with links that name one."""

import signal
import time
from pathlib import Path

import pytest

from browser import open_page
from gateway_site import CLIP, FEED, GatewaySite
from mesh import Site
from video import create_pattern

# Presses Pause in the task that receives the header of a jump, before the page handles it.
PAUSE_BEFORE_JUMP = """window.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    this.addEventListener("message", ({data}) => {
      if (!window.isArmed || typeof data !== "string" || !JSON.parse(data).is_jump) return;
      document.querySelector("[aria-label=Pause]").click();
      window.isArmed = false;
      window.pausedPosition = document.querySelector("video").currentTime;
    });
  }
};"""


def test_a_pause_keeps_the_position_while_a_jump_is_in_transit(site: Site) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    with open_page() as page:
        page.add_startup_script(PAUSE_BEFORE_JUMP)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback()
        relay = festival.poles[1].process
        assert relay
        relay.send_signal(signal.SIGSTOP)
        try:
            page.wait_for_text("No signal right now")
            time.sleep(4)
            page.evaluate_script("window.isArmed = true")
        finally:
            relay.send_signal(signal.SIGCONT)
        page.wait_for_script("!isArmed")
        page.wait_for_script("channelLog.findLast(message => message.state).buffer_ms > 4000")
        position = page.evaluate_script("document.querySelector('video').currentTime")
        assert position == pytest.approx(page.evaluate_script("pausedPosition"), abs=0.3)


def test_a_clip_of_three_frames_ends_with_the_first_decoder(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    path = create_pattern(tmp_path / "short.mkv", duration=0.1)
    festival.crew.run_command("publish", CLIP, path, "--preset", "light")
    festival.gateway.wait_for_name(CLIP)
    with open_page() as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_element("[data-phase=ended]")
        assert page.evaluate_script("document.querySelector('video')?.ended")


def test_a_link_to_a_version_never_moves_to_another(site: Site) -> None:
    festival = GatewaySite(site)
    camera = festival.start_camera()
    festival.wait_for_segments(4)
    versioned_name = festival.describe_stream(FEED)["versioned_name"]
    with open_page() as page:
        page.load_url(f"{festival.url}/#{versioned_name}")
        page.wait_for_playback()
        page.click_element("[aria-label='Return to live']")
        page.wait_for_playback()
        page.drag_seek_bar(1000)
        page.wait_for_playback()
        camera.terminate()
        festival.start_camera()
        page.wait_for_text("This live feed has ended")
        log = page.get_channel_log()
        assert {message["watch"]["name"] for message in log if "watch" in message} == {
            versioned_name
        }
        assert {message["stream"]["versioned_name"] for message in log if "stream" in message} == {
            versioned_name
        }
