"""Every player follows a base layer whose size changes from one segment to the next."""

import pytest

from browser import open_page
from gateway_site import CLIP, GatewaySite, decode_hls
from mesh import Site
from programs import ROOT, run_program

# The second of three segments is too dense for a base layer of the full size.
FOOTAGE = "testsrc2=320x180:30:6,noise=c0s=100:c0f=t:enable='between(t,2,3.99)',eq=contrast=3"
PLAYLIST_PATH = f"/hls{CLIP}/index.m3u8?layers=1"
START_HLS_JS = f"""const video = Object.assign(document.createElement("video"), {{muted: true}});
const hls = new Hls({{enableWorker: false}});
hls.loadSource("{PLAYLIST_PATH}");
hls.attachMedia(document.body.appendChild(video));
video.play()"""
# The page then requests only the base layer.
ENABLE_BATTERY_SAVER = "localStorage.settings = JSON.stringify({isBatterySaverOn: true})"
RECORD_CANVAS_HEIGHTS = """window.canvasHeights = [];
const drawImage = CanvasRenderingContext2D.prototype.putImageData;
CanvasRenderingContext2D.prototype.putImageData = function (image, ...position) {
  const isNew = this.canvas.closest(".surface") && canvasHeights.at(-1) !== image.height;
  if (isNew) canvasHeights.push(image.height);
  drawImage.call(this, image, ...position);
};"""


@pytest.fixture(scope="module")
def gateway_url(module_site: Site) -> str:
    festival = GatewaySite(module_site)
    path = module_site.directory / "footage.y4m"
    run_program("ffmpeg", "-f", "lavfi", "-i", FOOTAGE, path)
    festival.crew.run_command("publish", CLIP, path, "--preset", "light")
    festival.gateway.wait_for_name(CLIP)
    return festival.url


def test_ffmpeg_decodes_every_frame(gateway_url: str) -> None:
    assert decode_hls(gateway_url + PLAYLIST_PATH) == (180, 300)


def test_hls_js_shows_each_size(gateway_url: str) -> None:
    with open_page() as page:
        page.load_url(f"{gateway_url}/poster")
        page.evaluate_script((ROOT / "node_modules/hls.js/dist/hls.min.js").read_text())
        page.evaluate_script(START_HLS_JS)
        page.wait_for_script("document.querySelector('video').ended")
        assert page.get_recording()["heights"] == [180, 90, 180]


@pytest.mark.parametrize(
    "browser, uses_webassembly", [("chromium", False), ("firefox", False), ("chromium", True)]
)
def test_the_page_shows_each_size(gateway_url: str, browser: str, uses_webassembly: bool) -> None:
    with open_page(browser) as page:
        if uses_webassembly:
            page.add_startup_script(f"delete window.MediaSource; {RECORD_CANVAS_HEIGHTS}")
        page.add_startup_script(ENABLE_BATTERY_SAVER)
        page.load_url(gateway_url)
        page.click_element(".replays .card")
        page.wait_for_element("[data-phase=ended]")
        heights = page.evaluate_script("canvasHeights" if uses_webassembly else "recording.heights")
    assert heights == [180, 90, 180]
