"""The page in a browser that limits or evicts its media buffer, or counts failed connections."""

import pytest

from browser import open_page
from gateway_site import CLIP, GatewaySite
from mesh import Site
from video import create_pattern

# `buffer` is the SourceBuffer that was last given a segment, and `appendCount` counts the segments.
TRACK_APPENDS = """const append = SourceBuffer.prototype.appendBuffer;
window.refusalCount = window.appendCount = 0;
SourceBuffer.prototype.appendBuffer = function (bytes) {
  const isSegment = new TextDecoder().decode(bytes.slice(4, 8)) === "moof";
  const { buffered } = this;
  const seconds = buffered.length && buffered.end(buffered.length - 1) - buffered.start(0);
  if (isSegment && seconds > window.quotaSeconds) {
    refusalCount++;
    throw new DOMException("the buffer is full", "QuotaExceededError");
  }
  if (isSegment) [window.buffer, appendCount] = [this, appendCount + 1];
  append.call(this, bytes);
};"""
# The probe's video element is not in the document.
KEEP_FIRST_VIDEO = """new MutationObserver(() => (window.video ??= document.querySelector("video")))
  .observe(document, { childList: true, subtree: true })"""
COUNT_DOWNLOADS = "channelLog.filter(message => message.type === 'segment').length"
SEGMENT_COUNT = 4
# Chromium's delay of a new WebSocket is at its maximum from this many failures on.
THROTTLED_FAILURE_COUNT = 16
# No socket ever opens or fails. Each one that follows the throttle's onset looks at the attempt
# that its predecessor replaced. A fast clock shortens the wait for that many attempts.
DELAY_SOCKETS = f"""const readClock = performance.now.bind(performance), schedule = setTimeout;
performance.now = () => 10 * readClock();
window.setTimeout = (callback, delayMs) => schedule(callback, delayMs / 10);
const attempts = [];
window.WebSocket = class {{
  constructor() {{
    if (attempts.push(this) > {THROTTLED_FAILURE_COUNT} + 2)
      window.isReplacedAttemptAlive ??= !attempts.at(-3).isClosed;
  }}
  close() {{
    this.isClosed = true;
  }}
}};"""


@pytest.fixture(scope="module")
def clip_url(module_site: Site, tmp_path_factory: pytest.TempPathFactory) -> str:
    festival = GatewaySite(module_site)
    path = tmp_path_factory.mktemp("clip") / "clip.mkv"
    festival.crew.run_command("publish", CLIP, create_pattern(path, duration=2 * SEGMENT_COUNT))
    festival.gateway.wait_for_name(CLIP)
    return f"{festival.url}/#{CLIP}"


def test_a_full_buffer_delays_a_segment_and_keeps_the_decoder(clip_url: str) -> None:
    with open_page() as page:
        page.add_startup_script(f"{TRACK_APPENDS}; window.quotaSeconds = 3; {KEEP_FIRST_VIDEO}")
        page.load_url(clip_url)
        page.wait_for_element("[data-phase=ended]")
        assert page.evaluate_script("refusalCount > 0 && video.isConnected && video.ended")
        assert page.evaluate_script("video.currentTime") == pytest.approx(8, abs=0.1)


@pytest.mark.parametrize(
    "browser, start, end", [("chromium", 0, 8), ("chromium", 4, 6), ("firefox", 0, 8)]
)
def test_evicted_media_is_restored_without_a_download(
    clip_url: str, browser: str, start: int, end: int
) -> None:
    with open_page(browser) as page:
        page.add_startup_script(f"{TRACK_APPENDS}; {KEEP_FIRST_VIDEO}")
        page.add_startup_script(
            "addEventListener('playing', e => e.target.pause(), {once: true, capture: true})"
        )
        page.load_url(clip_url)
        page.wait_for_script(f"appendCount == {SEGMENT_COUNT} && !buffer.updating && video.paused")
        download_count = page.evaluate_script(COUNT_DOWNLOADS)
        page.evaluate_script(f"buffer.remove({start}, {end})")
        page.click_element("[aria-label=Play]")
        page.wait_for_element("[data-phase=ended]")
        assert page.evaluate_script("video.isConnected && video.ended")
        assert page.evaluate_script("video.currentTime") == pytest.approx(8, abs=0.1)
        assert page.evaluate_script(COUNT_DOWNLOADS) == download_count


def test_a_long_outage_fails_too_few_websockets_for_the_browser_to_delay_one(site: Site) -> None:
    festival = GatewaySite(site)
    with open_page() as page:
        page.add_startup_script(
            "const send = fetch; window.probeCount = 0;"
            "window.fetch = (...parameters) => (probeCount++, send(...parameters))"
        )
        page.load_url(festival.url)
        page.wait_for_text("Live now")
        socket_limit = page.evaluate_script("sockets.length") + THROTTLED_FAILURE_COUNT
        festival.gateway.kill()
        page.wait_for_script(f"probeCount > 0 || sockets.length >= {socket_limit}")
        assert page.evaluate_script("sockets.length") < socket_limit
        key_option = ("--key", site.key_directory / "site.key")
        festival.crew.run_command("safety", "announce", "Gate 2 is closed", *key_option)
        festival.gateway.start()
        page.wait_for_text("Gate 2 is closed")


def test_an_attempt_that_the_browser_delays_outlives_its_replacement(site: Site) -> None:
    festival = GatewaySite(site)
    with open_page() as page:
        page.add_startup_script(DELAY_SOCKETS)
        page.load_url(festival.url)
        page.wait_for_script("window.isReplacedAttemptAlive !== undefined")
        assert page.evaluate_script("isReplacedAttemptAlive")
