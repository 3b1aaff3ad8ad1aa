"""The page on a pole whose access radio has room for a thinned base layer but not a whole one."""

import pytest

from access_site import GATEWAY_URL, AccessSite
from browser import open_page
from gateway_site import CLIP
from mesh import Site
from programs import run_program

SEGMENT_COUNT = 4
COUNT_CANVAS_PICTURES = """window.pictureCount = 0;
const drawImage = CanvasRenderingContext2D.prototype.putImageData;
CanvasRenderingContext2D.prototype.putImageData = function (...parameters) {
  if (this.canvas.closest(".surface")) pictureCount++;
  drawImage.apply(this, parameters);
};"""
LIST_SEGMENTS = "channelLog.filter(({type}) => type === 'segment')"


@pytest.fixture(scope="module")
def festival(module_site: Site) -> AccessSite:
    festival = AccessSite(module_site, link_mbps=74, unicast_mbps=0.6)
    path = module_site.directory / "footage.mkv"
    sources = f"testsrc2=320x180:30:{2 * SEGMENT_COUNT}[out0];sine=d={2 * SEGMENT_COUNT}[out1]"
    run_program("ffmpeg", "-f", "lavfi", "-i", sources, "-c:v", "ffvhuff", "-c:a", "flac", path)
    festival.crew.run_command("publish", CLIP, path, "--preset", "light")
    festival.poles[0].wait_for_name(CLIP)
    return festival


@pytest.mark.parametrize(
    "browser, uses_webassembly", [("chromium", False), ("firefox", False), ("chromium", True)]
)
def test_the_page_plays_thinned_segments_and_does_not_store_them(
    festival: AccessSite, browser: str, uses_webassembly: bool
) -> None:
    with open_page(browser, command_prefix=festival.add_phone().command_prefix) as page:
        if uses_webassembly:
            page.add_startup_script(f"delete window.MediaSource; {COUNT_CANVAS_PICTURES}")
        page.load_url(GATEWAY_URL)
        page.click_element(".replays .card")
        page.wait_for_element("[data-phase=ended]")
        segments = page.evaluate_script(LIST_SEGMENTS)
        thinned_numbers = {segment["number"] for segment in segments if "is_thinned" in segment}
        assert len(thinned_numbers) == SEGMENT_COUNT
        picture_count = page.evaluate_script(
            "pictureCount" if uses_webassembly else "recording.frameCount"
        )
        assert 30 < picture_count <= 60 * SEGMENT_COUNT - 30 * len(thinned_numbers) + 2
        position = page.evaluate_script("Number(document.querySelector('.seek-bar').value)")
        assert position == pytest.approx(2 * SEGMENT_COUNT, abs=0.2)

        # A stored segment would not be sent again.
        page.drag_seek_bar(0)
        page.wait_for_script(
            f"{sorted(thinned_numbers)}.every(expected => {LIST_SEGMENTS}.slice({len(segments)})"
            ".some(({number, size}) => number === expected && size > 0))"
        )
