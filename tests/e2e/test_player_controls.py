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
IMITATE_IPHONE_FULLSCREEN = """delete Document.prototype.fullscreenEnabled;
delete Element.prototype.requestFullscreen;
HTMLVideoElement.prototype.webkitEnterFullscreen = () => window.hasEnteredFullscreen = true;"""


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


def test_the_page_is_a_web_app_in_a_secure_context(private_festival: GatewaySite) -> None:
    with open_page() as page:
        page.add_startup_script(RECORD_WAKE_LOCKS)
        page.load_url(f"{private_festival.url}/#{FEED}")
        page.wait_for_script("lockCount == 1")
        page.wait_for_playback(0)
        page.click_element("[aria-label=Pause]")
        page.wait_for_script("lockCount == 0")
        page.evaluate_script("navigator.serviceWorker.ready.then(() => true)")

        private_festival.gateway.stop()
        page.load_url(f"{private_festival.url}/?launched")
        page.wait_for_text("The festival network is out of reach")


def test_a_tap_on_the_top_of_pause_does_not_seek(festival: GatewaySite) -> None:
    with open_page(viewport={**PHONE, "hasTouch": True}) as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(0)
        box = page.evaluate_script(
            "document.querySelector('[aria-label=Pause]').getBoundingClientRect().toJSON()"
        )
        page.call_method("touchscreen.tap", box["x"] + box["width"] / 2, box["top"] + 1)
        page.wait_for_element("[data-phase=paused]")
        assert page.evaluate_script("channelLog.findLast(m => m.isSent && m.request).request") == 1


def test_the_share_switch_says_what_it_does_and_why_it_is_locked(
    festival: GatewaySite, tmp_path: Path
) -> None:
    get_label = "document.querySelector('[role=switch]').textContent"
    with open_page(viewport={"width": 320, "height": 553}) as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        assert "to people nearby" in page.evaluate_script(get_label)
        page.click_element(".caption .button")
        page.wait_for_script(f"{get_label}.includes('Battery saver keeps it off')")
        page.save_screenshot(tmp_path / "share.png")


@pytest.mark.parametrize(
    "decoder_script, is_fullscreen",
    [
        ("", "window.hasEnteredFullscreen"),
        ("delete window.MediaSource", "document.querySelector('.viewport').clientHeight == 844"),
    ],
)
def test_an_iphone_has_a_full_screen_button(
    festival: GatewaySite, decoder_script: str, is_fullscreen: str
) -> None:
    with open_page() as page:
        page.add_startup_script(IMITATE_IPHONE_FULLSCREEN + decoder_script)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_element("[data-phase=playing]")
        assert not page.evaluate_script(is_fullscreen)
        page.click_element("[aria-label='Full screen']")
        page.wait_for_script(is_fullscreen)


@pytest.mark.parametrize("size", [(390, 720), (720, 390)], ids=["portrait", "landscape"])
def test_a_new_announcement_is_in_view_and_hidden_text_is_evident(
    festival: GatewaySite, size: tuple[int, int], tmp_path: Path
) -> None:
    key_option = ("--key", festival.crew.site.key_directory / "site.key")
    box = "document.querySelector('[role=alert]')"
    is_end_visible = (
        f"{box}.querySelector('p:last-of-type').getBoundingClientRect().bottom"
        f" <= Math.min(innerHeight, {box}.getBoundingClientRect().bottom) + 1"
    )
    with open_page(viewport={"width": size[0], "height": size[1]}) as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(0)
        try:
            festival.crew.run_command("safety", "announce", "Walk to gate B. " * 26, *key_option)
            page.wait_for_text("Walk to gate B.")
            assert page.evaluate_script(is_end_visible)
            for index in range(9):
                festival.crew.run_command("safety", "announce", f"No. {index}\na\nb", *key_option)
            page.wait_for_text("No. 8")
            texts = page.evaluate_script(f"[...{box}.querySelectorAll('p')].map(p => p.innerText)")
            expected_texts = [f"No. {index}\na\nb" for index in range(8, -1, -1)]
            assert texts == [*expected_texts, ("Walk to gate B. " * 26).strip()]
            page.wait_for_element(".more-text button")
            page.save_screenshot(tmp_path / "announcements.png")
            page.click_element(".more-text button")
            page.wait_for_script(f"{box}.scrollTop > 0")
            page.evaluate_script(f"{box}.scrollTop = 9999")
            page.wait_for_script(f"{is_end_visible} && !document.querySelector('.more-text')")
            festival.crew.run_command("safety", "announce", "Correction: gate C", *key_option)
            page.wait_for_text("Correction: gate C")
            assert page.evaluate_script(f"{box}.scrollTop") == 0
        finally:
            festival.crew.run_command("safety", "clear", "--all", *key_option)


def test_an_announcement_is_text_over_the_video_until_it_is_cleared(
    festival: GatewaySite, tmp_path: Path
) -> None:
    text = "<b>Storm</b> & lightning\nLeave by the north gate"
    key_option = ("--key", festival.crew.site.key_directory / "site.key")
    get_text = "document.querySelector('[role=alert]').innerText"
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(0)
        festival.crew.run_command("safety", "announce", text, *key_option)
        assert page.wait_for_script(get_text) == text
        page.save_screenshot(tmp_path / "announcement.png")
        assert page.evaluate_script(
            "(box => document.elementFromPoint(box.x + 30, box.y + 15).closest('[role=alert]'))"
            "(document.querySelector('video').getBoundingClientRect()) !== null"
        )
        page.load_url(f"{festival.url}/?later")
        assert page.wait_for_script(get_text) == text
        festival.crew.run_command("safety", "clear", "--all", *key_option)
        page.wait_for_script(f"{get_text} === ''")
