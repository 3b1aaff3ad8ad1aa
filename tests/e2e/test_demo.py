"""scripts/demo: real footage over the emulated radio, in a browser and in ffmpeg."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from browser import open_page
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


def test_replays_are_dated_by_the_host_clock(demo_urls: dict[str, str]) -> None:
    clips = fetch_url(f"{demo_urls['Watch']}api/catalog?kind=clip").parse_json()["streams"]
    assert 0 <= time.time() - clips[0]["published_at"] < DEMO_DURATION_SECONDS
