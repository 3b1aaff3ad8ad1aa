"""The page when its pole is full. A startup script supplies the refusals."""

from pathlib import Path

import pytest

from browser import open_page
from gateway_site import FEED, GatewaySite

REFUSE_VIDEO = """window.isFull = true;
const fetchResponse = fetch;
window.fetch = async (url, options) => isFull && url.includes(".m4s")
  ? Response.json({error: {code: "over_capacity"}}, {status: 503, headers: {"Retry-After": 2}})
  : fetchResponse(url, options);"""


@pytest.mark.parametrize("decoder_script", ["", "delete window.MediaSource"])
def test_a_refused_viewer_gets_sound_and_then_video(
    festival: GatewaySite, decoder_script: str, tmp_path: Path
) -> None:
    with open_page(viewport={"width": 375, "height": 553}) as page:
        page.add_startup_script(REFUSE_VIDEO + decoder_script)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_text("Too many people are watching here")
        page.save_screenshot(tmp_path / "refused.png")
        page.click_element("::-p-text(Play sound only)")
        festival.wait_for_segments(festival.describe_stream(FEED)["published_segment_count"] + 2)
        page.wait_for_text("Sound only.")

        page.evaluate_script("isFull = false")
        page.wait_for_text("of 4 layers")
        page.wait_for_element(".controls .live")
        assert page.evaluate_script("!document.body.textContent.includes('Sound only.')")
