"""The attendee's page, in real browsers."""

import time
from pathlib import Path

import pytest

from browser import DESKTOP, PHONE, open_page
from gateway_site import CLIP, CLIP_TITLE, FEED, GatewaySite, fetch_url
from programs import run_program


@pytest.mark.parametrize("browser, viewport", [("chromium", PHONE), ("firefox", DESKTOP)])
def test_replay_plays_seeks_and_ends(
    festival: GatewaySite, browser: str, viewport: dict[str, int], tmp_path: Path
) -> None:
    with open_page(browser, viewport) as page:
        page.load_url(festival.url)
        page.wait_for_text(CLIP_TITLE)
        page.wait_for_picture(".replays .loaded")
        page.save_screenshot(tmp_path / "catalog.png")

        page.click_element(".replays .card")
        page.wait_for_text("4 of 4 layers · 360p")
        page.wait_for_script("recording.heights.at(-1) == 360")
        page.save_screenshot(tmp_path / "replay.png")
        assert page.evaluate_script(
            "(v => !v.muted && (v.webkitAudioDecodedByteCount > 0 || v.mozHasAudio))"
            "(document.querySelector('video'))"
        )
        page.wait_for_element("[data-phase=ended]")

        page.drag_seek_bar(4.5)
        page.wait_for_script("recording.position > 4.4 && recording.position < 7.5")
        page.wait_for_element("[data-phase=ended]")
        page.click_element("[aria-label=Play]")
        page.wait_for_script("recording.position < 4")


@pytest.mark.parametrize("browser, viewport", [("chromium", DESKTOP), ("firefox", PHONE)])
def test_live_feed_rewinds_and_returns_to_live(
    festival: GatewaySite, browser: str, viewport: dict[str, int], tmp_path: Path
) -> None:
    festival.wait_for_segments(8)
    with open_page(browser, viewport) as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_playback(0)
        page.click_element(".stages .card")
        page.wait_for_script("recording.position >= 12")
        live_position = page.wait_for_playback()

        page.drag_seek_bar(1)
        page.wait_for_script("recording.position < 8")
        page.wait_for_playback()
        page.save_screenshot(tmp_path / "rewound.png")

        page.click_element("[aria-label='Return to live']")
        page.wait_for_script(f"recording.position > {live_position}")
        page.wait_for_element(".controls .badge.live")


def test_unknown_name_gets_a_message(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#/hartwell/replay/missing")
        page.wait_for_text("Nothing is published under this name")


def test_unknown_path_gets_a_page_that_links_to_the_player(festival: GatewaySite) -> None:
    assert fetch_url(f"{festival.url}/../package.json").status == 404
    with open_page() as page:
        page.load_url(f"{festival.url}/stages/main")
        page.wait_for_text("There is no page at this address")
        page.click_element("a")
        # A script fails if the navigation interrupts it, but a wait for an element continues.
        page.wait_for_element(f"[href='#{FEED}']")
        page.wait_for_text(CLIP_TITLE)


@pytest.mark.parametrize(
    "password, wifi_code",
    [
        ("", r"WIFI:T:nopass;S:Ridge\; north;;"),
        ("mud:boots", r"WIFI:T:WPA;S:Ridge\; north;P:mud\:boots;;"),
    ],
)
def test_poster_codes_can_be_scanned(
    festival: GatewaySite, password: str, wifi_code: str, tmp_path: Path
) -> None:
    with open_page(viewport=DESKTOP) as page:
        page.load_url(f"{festival.url}/poster")
        page.wait_for_text("is a loopback address")
        page.call_method("type", "label:nth-child(2) input", "Ridge; north")
        page.call_method("type", "label:nth-child(3) input", password)
        page.save_screenshot(tmp_path / "poster.png")
    codes = run_program("zbarimg", "--nodbus", "--quiet", "--raw", tmp_path / "poster.png").stdout
    assert set(codes.splitlines()) == {f"{festival.url}/", wifi_code}


def test_a_weak_wifi_link_gets_the_layers_that_fit_it(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(festival.url)
        page.wait_for_picture(".stages .loaded")
        link = {"download": 800_000 // 8, "upload": 200_000 // 8, "latency": 30}
        page.call_method("emulateNetworkConditions", link)
        # The first segment is then 6.9 s old, so its transfer exceeds the delay limit of 8 s,
        # and the pole must skip ahead before the buffer ends.
        festival.wait_for_segments(3)
        time.sleep((0.85 - festival.describe_stream(FEED)["live_position"]) % 2)
        page.click_element(".stages .card")
        page.wait_for_playback(14)
        assert page.get_recording()["stallCount"] == 0
