"""The page on a pole whose access radio has room for one base layer and some sound."""

from pathlib import Path

import pytest

from access_site import GATEWAY_URL, AccessSite
from browser import open_page
from gateway_site import FEED
from mesh import Site
from programs import wait_until


@pytest.mark.parametrize("decoder_script", ["", "delete window.MediaSource"])
def test_a_refused_viewer_gets_sound_and_then_video(
    site: Site, decoder_script: str, tmp_path: Path
) -> None:
    festival = AccessSite(site, link_mbps=74, unicast_mbps=1.1)
    festival.start_camera()
    other_viewer = festival.start_crowd(FEED, [0], duration_s=600)
    counter = "gateway.segments_with_1_layer"
    wait_until(lambda: counter in festival.poles[0].get_status()["counters"], "the other viewer")
    phone = festival.add_phone()
    viewport = {"width": 375, "height": 553}
    with open_page(viewport=viewport, command_prefix=phone.command_prefix) as page:
        page.add_startup_script(decoder_script)
        page.load_url(f"{GATEWAY_URL}/#{FEED}")
        page.wait_for_text("Too many people are watching here")
        page.wait_for_script("document.querySelector('.caption h1').textContent")
        festival.crew.run_command(
            "safety", "announce", "Gate 2 is closed", "--key", site.key_directory / "site.key"
        )
        page.wait_for_text("Gate 2 is closed")
        page.save_screenshot(tmp_path / "refused.png")
        page.click_element("::-p-text(Play sound only)")
        page.wait_for_script("channelLog.filter(({layers}) => layers === 0).length >= 4")
        page.wait_for_text("Sound only.")

        other_viewer.kill()
        page.wait_for_text("of 4 layers")
        page.wait_for_element(".controls .live")
        assert page.evaluate_script("!document.body.textContent.includes('Sound only.')")
