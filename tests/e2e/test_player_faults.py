"""The page while facilities of its browser fail or hang. Startup scripts inject the faults."""

import json
import time

import pytest

from browser import WEB_ROOT, Page, open_page
from gateway_site import CLIP, FEED, GatewaySite
from mesh import Site, parse_address
from stalling_proxy import StallingProxy
from video import create_noise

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
# Once `isArmed`, it pauses the video and gives it an error in the task that completes the next
# segment. It hooks every socket, because the page opens another whenever its pole is slow.
FAIL_BEFORE_NEXT_SEGMENT = """window.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    let events;
    this.addEventListener("message", event => {
      const [type] = typeof event.data === "string" ? [] : new Uint8Array(event.data);
      if (window.isArmed && type === 1 && event.data.byteLength <= 16384 && !window.failed) {
        const video = document.querySelector("video");
        document.querySelector("[aria-label=Pause]").click();
        Object.assign(window, {failed: video, failedPosition: video.currentTime});
        events = [];
        setTimeout(() => {
          Object.defineProperty(video, "error", {value: {}});
          events.forEach(delayed => this.onmessage?.(delayed));
          events = undefined;
        }, 300);
      }
      if (events?.push(event)) event.stopImmediatePropagation();
    });
  }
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
        ("Object.defineProperty(navigator, 'serviceWorker', {get() { throw Error() }})", "video"),
        ("navigator.wakeLock.request = () => { throw new Error() }", "video"),
        ("MediaSource.isTypeSupported = () => { throw new Error() }", "canvas"),
        ("delete window.WebAssembly; delete window.Worker", "video"),
        (LOAD_ONLY_AFTER_PLAY, "video"),
        (HANG_SEGMENT_APPENDS, "canvas"),
        ("HTMLCanvasElement.prototype.getContext = () => null", "video"),
        (f"{WRONG_PICTURE_SIZE}; window.Worker = function () {{ throw new Error() }}", "video"),
        (f"{WRONG_PICTURE_SIZE}; Worker.prototype.postMessage = () => {{}}", "video"),
    ],
    ids=range(12),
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


def test_a_decode_error_just_before_a_segment_keeps_the_position(festival: GatewaySite) -> None:
    with open_page() as page:
        page.add_startup_script(FAIL_BEFORE_NEXT_SEGMENT)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(1)
        page.evaluate_script("window.isArmed = true")
        page.wait_for_script("window.failed && document.querySelector('video') !== failed")
        page.wait_for_script("document.querySelector('video').readyState >= 2")
        position = page.evaluate_script("document.querySelector('video').currentTime")
        assert position == pytest.approx(page.evaluate_script("failedPosition"), abs=0.3)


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


def test_a_frozen_page_returns_to_live_without_playing_its_old_buffer(
    festival: GatewaySite,
) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(1)
        # A phone stops both the scripts and the video of a background tab, with no event.
        frozen_position = page.evaluate_script(
            "const video = document.querySelector('video'); video.playbackRate = 0;"
            "for (const end = Date.now() + 12_000; Date.now() < end;);"
            "video.playbackRate = 1; video.currentTime"
        )
        page.wait_for_script("channelLog.findLast(m => m.watch).request > 1")
        assert page.evaluate_script("channelLog.findLast(m => m.watch).segment") == -1
        page.wait_for_script(f"recording.position > {frozen_position + 10}")


def test_a_link_with_a_query_plays_and_an_invalid_name_is_not_found(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#/hartwell/../.")
        page.wait_for_text("Nothing is published under this name yet")
        page.load_url(f"{festival.url}/#{CLIP}?utm_source=chat")
        page.wait_for_playback(1)


def test_the_service_worker_uses_the_network_when_its_cache_hangs(festival: GatewaySite) -> None:
    script = (WEB_ROOT / "service_worker.js").read_text()
    with open_page() as page:
        page.load_url(f"{festival.url}/poster")
        status = page.evaluate_script(
            f"""const listeners = {{}};
            Function("caches", "addEventListener", {json.dumps(script)})(
              {{open: () => new Promise(() => {{}})}},
              (type, listener) => listeners[type] = listener);
            const response = new Promise(respondWith =>
              listeners.fetch({{request: new Request("/"), respondWith}}));
            Promise.race([response.then(({{status}}) => status),
                          new Promise(resolve => setTimeout(resolve, 30_000))])"""
        )
        assert status == 200


def test_a_link_that_stalls_plays_on_and_carries_no_segment_twice(site: Site) -> None:
    festival = GatewaySite(site)
    video = create_noise(site.directory / "noise.mp4")
    festival.crew.run_command(
        "publish", CLIP, video, "--preset", "light", "--loop", "--duration", 50
    )
    proxy = StallingProxy(site, parse_address(festival.gateway.config["gateway"]["listen"]))
    with open_page() as page:
        page.load_url(f"http://pole.test:{proxy.port}/#{CLIP}")
        page.wait_for_element("[data-phase=playing]")
        time.sleep(40)
        assert get_position(page) >= 36
        log = page.get_channel_log()
    numbers = [message["number"] for message in log if message.get("type") == "segment"]
    assert numbers == list(range(len(numbers)))
