"""What the player gives to the lock screen and to a screen reader."""

from browser import open_page
from gateway_site import CLIP, CLIP_TITLE, FEED, GatewaySite

POSITION_TEXT = "document.querySelector('.seek-bar')?.ariaValueText"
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
