"""The faults that the map of scripts/demo injects. Each test has a demo of its own."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from browser import DESKTOP, open_page
from gateway_site import FEED, run_demo


@pytest.fixture
def demo_urls(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    with run_demo(tmp_path_factory.mktemp("demo")) as urls:
        yield urls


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


def test_a_killed_gateway_returns_at_the_same_url(demo_urls: dict[str, str]) -> None:
    with open_page(viewport=DESKTOP) as map_page, open_page() as page:
        page.load_url(f"{demo_urls['Watch']}#{FEED}")
        map_page.load_url(demo_urls["Valley map"])
        map_page.click_element("[aria-label=pole-11]")
        map_page.click_element("::-p-text(Kill pole)")
        page.wait_for_text("No signal right now")
        page.wait_for_element("[data-phase=playing]")
