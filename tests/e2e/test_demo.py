"""scripts/demo: real footage over the emulated radio, in a browser and in ffmpeg."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from browser import DESKTOP, open_page
from gateway_site import FEED, decode_hls, fetch_url, run_demo

DEMO_DURATION_SECONDS = 1200


@pytest.fixture(scope="module")
def demo_urls(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    with run_demo(tmp_path_factory.mktemp("demo")) as urls:
        yield urls


def test_live_feed_plays_for_30_seconds_while_the_layer_count_changes(
    demo_urls: dict[str, str], tmp_path: Path
) -> None:
    with open_page() as page:
        page.load_url(demo_urls["Watch"])
        page.click_element(f"[href='#{FEED}']")
        start_position = page.wait_for_playback(0)
        for expected_height in ("> 360", "<= 360"):
            page.wait_for_script(f"recording.heights.at(-1) {expected_height}")
            page.click_element(".caption .button")
        page.wait_for_script("recording.heights.at(-1) > 360")
        page.wait_for_script(f"recording.position >= {start_position + 30}")
        recording = page.get_recording()
        page.save_screenshot(tmp_path / "live.png")
    assert recording["stallCount"] == 0, recording["stalls"]


def test_ffmpeg_reads_the_same_feed(demo_urls: dict[str, str]) -> None:
    assert decode_hls(demo_urls["Stock player"], "-t", 10) == (300, 500)


def test_video_continues_while_the_map_kills_a_pole(
    demo_urls: dict[str, str], tmp_path: Path
) -> None:
    with open_page(viewport=DESKTOP) as page:
        page.load_url(demo_urls["Valley map"])
        page.wait_for_text("18 of 18 poles reporting")
        page.click_element("[aria-label=pole-3]")
        page.click_element("::-p-text(Raise loss)")
        page.click_element("[aria-label=pole-10]")
        page.click_element("::-p-text(Kill pole)")
        page.wait_for_text("pole-10 Silent")
        page.wait_for_text("pole-3 Links lose")
        page.wait_for_playback(8)
        page.save_screenshot(tmp_path / "map.png")
        assert page.get_recording()["underrunCount"] == 0


def test_replays_are_dated_by_the_host_clock(demo_urls: dict[str, str]) -> None:
    clips = fetch_url(f"{demo_urls['Watch']}api/catalog?kind=clip").parse_json()["streams"]
    assert 0 <= time.time() - clips[0]["published_at"] < DEMO_DURATION_SECONDS


def test_a_killed_gateway_returns_at_the_same_url(demo_urls: dict[str, str]) -> None:
    with open_page(viewport=DESKTOP) as map_page, open_page() as page:
        page.load_url(f"{demo_urls['Watch']}#{FEED}")
        map_page.load_url(demo_urls["Valley map"])
        map_page.click_element("[aria-label=pole-11]")
        map_page.click_element("::-p-text(Kill pole)")
        page.wait_for_text("No signal right now")
        page.wait_for_element("[data-phase=playing]")
