"""The player's layout, controls and settings on phone-sized screens."""

from pathlib import Path

import pytest

from browser import PHONE, Page, open_page
from gateway_site import CLIP, FEED, GatewaySite

IS_PLAYER_IN_VIEW = """[".surface", ".controls"].every(selector => {
  const box = document.querySelector(selector).getBoundingClientRect();
  return box.height > 40 && box.top >= 0 && box.bottom <= innerHeight && box.right <= innerWidth;
})"""
RECORD_WAKE_LOCKS = """window.lockCount = 0;
navigator.wakeLock.request = async () => (lockCount++, {release: () => lockCount--});"""
DENY_UNMUTED_AUTOPLAY = """const play = HTMLMediaElement.prototype.play;
HTMLMediaElement.prototype.play = function () {
  return this.muted ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
};"""


def get_position_label(page: Page) -> str:
    return str(page.evaluate_script("document.querySelector('.position-label').textContent"))


@pytest.mark.parametrize("width, height", [(844, 390), (375, 553), (1024, 640)])
def test_a_tapped_video_and_its_controls_are_in_view(
    festival: GatewaySite, width: int, height: int, tmp_path: Path
) -> None:
    with open_page(viewport={"width": width, "height": height}) as page:
        page.load_url(festival.url)
        page.click_element(".replays .card")
        page.wait_for_playback(0)
        page.save_screenshot(tmp_path / "player.png")
        assert page.evaluate_script(IS_PLAYER_IN_VIEW)
        assert page.evaluate_script(
            "(title => title.scrollWidth <= title.clientWidth)(document.querySelector('h1'))"
        )
        page.evaluate_script("scrollTo(0, document.body.scrollHeight)")
        assert page.evaluate_script(IS_PLAYER_IN_VIEW)


def test_settings_last_across_videos_and_visits(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(festival.url)
        page.click_element(".replays .card")
        page.click_element("[aria-label=Mute]")
        page.click_element(".caption .button")
        page.click_element(".stages .card")
        for _ in range(2):
            page.wait_for_element(".controls .live")
            page.wait_for_element(".caption [aria-pressed=true]")
            assert page.evaluate_script("document.querySelector('video').muted")
            assert page.evaluate_script("!document.querySelector('.sound-prompt')")
            page.call_method("reload")


def test_a_link_that_starts_muted_prompts_for_sound(festival: GatewaySite, tmp_path: Path) -> None:
    with open_page() as page:
        # Puppeteer's scripts count as user gestures, which lift the real autoplay policy.
        page.add_startup_script(DENY_UNMUTED_AUTOPLAY)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_text("Tap for sound")
        page.save_screenshot(tmp_path / "muted.png")
        page.click_element(".sound-prompt")
        page.wait_for_script("!document.querySelector('video').muted")


def test_the_seek_bar_follows_a_drag_and_ignores_a_scroll(festival: GatewaySite) -> None:
    with open_page(viewport={**PHONE, "height": 500, "hasTouch": True}) as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_playback(0)
        page.click_element("[aria-label=Pause]")
        y = page.evaluate_script("document.querySelector('.controls').getBoundingClientRect().top")
        duration = festival.describe_stream(CLIP)["duration"]

        def touch_position(method: str, seconds: float, y_offset: int = 0) -> None:
            x = PHONE["width"] * seconds / duration
            page.call_method(f"touchscreen.{method}", x, y + y_offset)

        touch_position("tap", 1)
        page.wait_for_text("0:01 /")
        touch_position("touchStart", 1)
        for seconds in (3, 5, 1):
            touch_position("touchMove", seconds)
            page.wait_for_text(f"0:0{seconds} /")
        page.call_method("touchscreen.touchEnd")

        touch_position("touchStart", 6)
        for y_offset in (-20, -40, -60):
            touch_position("touchMove", 6, y_offset)
        page.call_method("touchscreen.touchEnd")
        page.wait_for_script("scrollY > 0")
        assert get_position_label(page).startswith("0:01 /")

        page.evaluate_script("document.querySelector('video').play()")
        page.wait_for_script("document.querySelector('.seek-bar').value > 2")


def test_the_page_is_a_web_app_in_a_secure_context(festival: GatewaySite) -> None:
    with open_page() as page:
        page.add_startup_script(RECORD_WAKE_LOCKS)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_script("lockCount == 1")
        page.wait_for_playback(0)
        page.click_element("[aria-label=Pause]")
        page.wait_for_script("lockCount == 0")
        page.evaluate_script("navigator.serviceWorker.ready.then(() => true)")

        festival.gateway.stop()
        try:
            page.load_url(f"{festival.url}/?launched")
            page.wait_for_text("The festival network is out of reach")
        finally:
            festival.gateway.start()
