"""What the player says of the video: in its labels, to the lock screen and to a screen reader."""

import subprocess

from browser import open_page
from gateway_site import CLIP, CLIP_TITLE, FEED, GatewaySite
from mesh import Site

POSITION_TEXT = "document.querySelector('.seek-bar')?.ariaValueText"
PLAYER_BADGE = "document.querySelector('.position-label .badge')?.textContent"
LOCK_SCREEN_TITLE = "navigator.mediaSession.metadata?.title"


def test_the_title_and_the_position_are_given_as_text(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_script(f"{POSITION_TEXT} == 'Live' && {LOCK_SCREEN_TITLE} == 'Main stage'")
        page.wait_for_playback()
        page.click_element("[aria-label=Pause]")
        page.wait_for_script(rf"/^\d+ seconds behind live$/.test({POSITION_TEXT})")

        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_element("[data-phase=ended]")
        assert page.evaluate_script(LOCK_SCREEN_TITLE) == CLIP_TITLE
        assert page.evaluate_script(POSITION_TEXT) == "8 seconds of 8 seconds"
        page.click_element(".brand")
        page.wait_for_script("navigator.mediaSession.metadata === null")


def test_a_late_feed_is_not_shown_as_live(site: Site) -> None:
    festival = GatewaySite(site)
    command = festival.crew.start_command(
        "publish", FEED, "-", "--live", "--preset", "light", stdin=subprocess.PIPE
    )
    # The sender loses 0.4 s in each second.
    site.start_process(
        *"ffmpeg -v error -readrate 0.6 -f lavfi -i testsrc=r=30[out0];sine[out1]".split(),
        *"-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -f mpegts -".split(),
        stdout=command.stdin,
    )
    festival.wait_for_segments(2)
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_script(f"{PLAYER_BADGE} == 'DELAYED' && {POSITION_TEXT} == 'Delayed'")
        page.click_element(".brand")
        page.wait_for_script("document.querySelector('.stages .badge')?.textContent == 'DELAYED'")
