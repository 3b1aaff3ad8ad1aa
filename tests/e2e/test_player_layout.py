"""What the attendee's page shows together on a phone."""

from pathlib import Path

import pytest

from browser import Page, open_page
from gateway_site import CLIP, GatewaySite
from mesh import Site
from video import create_pattern

PHONE_SIZES = [{"width": 360, "height": 640}, {"width": 720, "height": 360}]
OLD_TEXT = "Walk to gate B and wait for the stewards. " * 11
CORRECTION = "Correction: gate C. " + "Keep left on the path and follow the lights. " * 10
# Puppeteer's calls count as user gestures, so Chromium itself would not block the sound.
BLOCK_SOUND = """const play = HTMLMediaElement.prototype.play;
HTMLMediaElement.prototype.play = function () {
  return this.muted ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
};"""
# Returns true if the first letters of `text` are on the screen, and nothing covers them.
IS_TEXT_VISIBLE = """(text => {
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  for (let node; (node = walker.nextNode()); ) {
    const index = node.data.indexOf(text), range = new Range();
    if (index < 0) continue;
    range.setStart(node, index);
    range.setEnd(node, index + 3);
    const { x, y, width, height } = range.getBoundingClientRect();
    if (document.elementFromPoint(x + width / 2, y + height / 2) === node.parentNode) return true;
  }
  return false;
})"""


def wait_for_visible_text(page: Page, text: str) -> None:
    page.wait_for_script(f"{IS_TEXT_VISIBLE}({text!r})")


@pytest.mark.parametrize("viewport", PHONE_SIZES, ids=["portrait", "landscape"])
def test_long_announcements_hide_neither_the_newest_nor_the_players_messages(
    site: Site, viewport: dict[str, int], tmp_path: Path
) -> None:
    festival = GatewaySite(site)
    camera_name = "/hartwell/live/second"
    pattern = create_pattern(tmp_path / "pattern.mkv")
    festival.crew.start_command("publish", camera_name, pattern, "--live", "--loop")
    key_option = ("--key", site.key_directory / "site.key")
    for text in (OLD_TEXT, CORRECTION):
        festival.crew.run_command("safety", "announce", text, *key_option)
    with open_page(viewport=viewport) as page:
        page.add_startup_script(BLOCK_SOUND)
        page.load_url(f"{festival.url}/#{camera_name}")
        page.wait_for_text("Correction")
        page.wait_for_text("Tap for sound")
        page.save_screenshot(tmp_path / "prompt.png")
        wait_for_visible_text(page, "Tap for sound")

        festival.crew.run_command("withdraw", camera_name, *key_option)
        page.wait_for_text("has been withdrawn")
        page.click_element(".more-text button")
        page.wait_for_script("document.querySelector('[role=alert]').scrollTop > 0")
        page.save_screenshot(tmp_path / "more.png")
        wait_for_visible_text(page, "This video has been withdrawn")
        wait_for_visible_text(page, "Correction: gate C")
        page.click_element(".newest-text button")
        page.wait_for_script("!document.querySelector('.newest-text')")
        wait_for_visible_text(page, "Correction: gate C")


def test_a_replaced_replay_loses_its_old_picture_while_a_video_is_open(
    site: Site, tmp_path: Path
) -> None:
    festival = GatewaySite(site)
    for title in ("First", "Second"):
        create_pattern(tmp_path / f"{title}.mkv", duration=len(title) / 5)
    festival.crew.run_command("publish", CLIP, tmp_path / "First.mkv", "--title", "First")
    with open_page() as page:
        page.load_url(festival.url)
        page.wait_for_picture(".replays .loaded")
        page.evaluate_script("location.hash = '#/hartwell/other'")
        page.wait_for_text("Nothing is published")
        festival.crew.run_command("publish", CLIP, tmp_path / "Second.mkv", "--title", "Second")
        page.wait_for_text("Second")
        assert page.evaluate_script("!document.querySelector('.replays .loaded')")
        page.evaluate_script("location.hash = ''")
        page.wait_for_picture(".replays .loaded")


def test_a_congested_backbone_has_its_own_message_and_no_offer_of_sound(site: Site) -> None:
    festival = GatewaySite(site)
    with open_page() as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_text("Nothing is published")
        # The pole repeats its own error on a new connection, which can replace an injected one
        # before the page has shown it.
        overlay_text = page.evaluate_script(
            """new Promise((resolve) => {
              const player = document.querySelector(".player");
              new MutationObserver(() => resolve(player.querySelector(".overlay").textContent))
                .observe(player, { attributeFilter: ["data-phase"] });
              setInterval(() => {
                const { request } = channelLog.findLast((message) => message.type === "error");
                const data = JSON.stringify({ type: "error", code: "congestion", request });
                sockets.findLast((socket) => socket.onmessage)?.onmessage({ data });
              }, 50);
            })"""
        )
        assert overlay_text.startswith("The network has no room for this video.")
        assert "sound only" not in overlay_text
