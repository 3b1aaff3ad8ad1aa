"""The page while facilities of its browser fail or hang. Startup scripts inject the faults."""

import pytest

from browser import Page, open_page
from gateway_site import CLIP, FEED, GatewaySite

RECORD_MEDIA_SOURCE = """const addSourceBuffer = MediaSource.prototype.addSourceBuffer;
MediaSource.prototype.addSourceBuffer = function (type) {
  return addSourceBuffer.call(window.mediaSource = this, type);
};"""
# The probe and the thumbnails append less than a segment.
HANG_SEGMENT_APPENDS = """const appendBuffer = SourceBuffer.prototype.appendBuffer;
SourceBuffer.prototype.appendBuffer = function (bytes) {
  if (!document.querySelector("video")) appendBuffer.call(this, bytes);
};"""
LOAD_ONLY_AFTER_PLAY = """const {addEventListener: listen, play} = HTMLVideoElement.prototype;
HTMLVideoElement.prototype.play = function () { this.wasPlayed = true; return play.call(this); };
HTMLVideoElement.prototype.addEventListener = function (type, listener, options) {
  const isDelivered = () => type !== "loadeddata" || this.wasPlayed;
  listen.call(this, type, event => isDelivered() && listener(event), options);
};"""
WRONG_PICTURE_SIZE = (
    "Object.defineProperty(HTMLVideoElement.prototype, 'videoHeight', {value: 180})"
)
# A transaction that always has another request never completes.
HANG_READS = """const get = IDBObjectStore.prototype.get;
IDBObjectStore.prototype.get = function repeat(key) {
  get.call(this, key).onsuccess = () => repeat.call(this, key);
};"""
WITHOUT_MSE = "delete window.MediaSource;"
THUMBNAIL_REQUEST_COUNT = (
    "performance.getEntriesByType('resource').filter(e => e.name.includes('thumbnail')).length"
)


def get_position(page: Page) -> float:
    return float(page.evaluate_script("document.querySelector('.seek-bar').valueAsNumber"))


@pytest.mark.parametrize(
    "fault, element",
    [
        ("IDBFactory.prototype.open = () => new EventTarget()", "video"),
        ("IDBDatabase.prototype.transaction = () => { throw new Error() }", "video"),
        ("Object.defineProperty(window, 'localStorage', {get() { throw new Error() }})", "video"),
        ("delete window.WebAssembly; delete window.Worker", "video"),
        (LOAD_ONLY_AFTER_PLAY, "video"),
        (HANG_SEGMENT_APPENDS, "canvas"),
        (f"{WRONG_PICTURE_SIZE}; window.Worker = function () {{ throw new Error() }}", "video"),
        (f"{WRONG_PICTURE_SIZE}; Worker.prototype.postMessage = () => {{}}", "video"),
    ],
    ids=range(8),
)
def test_a_clip_plays_despite_a_fault(festival: GatewaySite, fault: str, element: str) -> None:
    with open_page() as page:
        page.add_startup_script(fault)
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_element(f"[data-phase=playing] .surface {element}")
        page.wait_for_text("0:02 /")


def test_a_stored_clip_plays_from_the_pole_when_reads_hang(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_text("0:08 of 0:08 saved")
        page.add_startup_script(HANG_READS)
        page.call_method("reload")
        page.wait_for_playback(2)


def test_a_decode_error_keeps_the_position_and_the_pause(festival: GatewaySite) -> None:
    with open_page() as page:
        page.add_startup_script(RECORD_MEDIA_SOURCE)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(1)
        page.click_element("[aria-label=Pause]")
        page.wait_for_element("[aria-label='Return to live']")
        position = get_position(page)
        page.evaluate_script(
            "window.failed = document.querySelector('video'); mediaSource.endOfStream('decode')"
        )
        page.wait_for_script(
            f"(v => v !== failed && Math.abs(v?.currentTime - {position}) < 0.3 && v.paused)"
            "(document.querySelector('video'))"
        )
        page.wait_for_element("[data-phase=paused]")
        page.click_element("[aria-label=Play]")
        page.wait_for_script(f"recording.position > {position + 1}")


def test_a_browser_with_no_decoder_says_so_and_downloads_no_thumbnail(
    festival: GatewaySite,
) -> None:
    with open_page() as page:
        page.add_startup_script(f"{WITHOUT_MSE} delete window.WebAssembly")
        page.load_url(festival.url)
        page.click_element(".replays .card")
        page.wait_for_text("This video cannot be played on this device")
        assert page.evaluate_script(THUMBNAIL_REQUEST_COUNT) == 0


def test_a_muted_feed_returns_to_live_from_a_background_tab(festival: GatewaySite) -> None:
    with open_page() as page:
        page.add_startup_script("""localStorage.settings = '{"isMuted": true}'""")
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(1)
        # Chromium does this to a video that has never had sound.
        page.evaluate_script(
            "Object.defineProperty(document, 'hidden', {value: true, configurable: true});"
            "document.querySelector('video').pause()"
        )
        page.wait_for_element("[data-phase=paused]")
        segment_count = festival.describe_stream(FEED)["published_segment_count"] + 4
        festival.wait_for_segments(segment_count)
        page.evaluate_script("delete document.hidden; document.querySelector('video').play()")
        page.wait_for_element(".controls .live")
        delay_script = "(m => m.live_ms - 2000 * m.number)(channelLog.findLast(m => m.live_ms))"
        assert page.evaluate_script(delay_script) < 8000
        page.wait_for_playback(0)
        assert page.evaluate_script("channelLog.findLast(m => m.watch).watch.is_live")
        assert page.evaluate_script("channelLog.findLast(m => m.watch).request") == 2
