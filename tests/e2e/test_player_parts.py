"""A live segment reaches the page in signed parts while it is being encoded."""

import pytest

from browser import open_page
from gateway_site import FEED, GatewaySite
from mesh import Site
from programs import SAMPLE_VIDEO

# The connection closes after the first slice of a segment, once a whole one has come in slices.
INTERRUPT_SEGMENT = """window.WebSocket = class extends WebSocket {
  #header;
  constructor(url) {
    super(url);
    this.addEventListener("message", ({data}) => {
      if (typeof data === "string" && JSON.parse(data).type === "segment")
        this.#header = JSON.parse(data);
      else if (typeof data === "string" && this.#header?.quarters?.[1] === 1 &&
               !window.interruptedSegment && channelLog.some((entry) => entry.has_manifest)) {
        window.interruptedSegment = this.#header.number;
        this.close();
      }
    });
  }
};"""
COUNT_SINKS = """window.sinks = new Set();
setInterval(() => sinks.add(document.querySelector(".player video, .player canvas")), 50);"""


@pytest.fixture(scope="module")
def festival(module_site: Site) -> GatewaySite:
    festival = GatewaySite(module_site)
    festival.start_camera(SAMPLE_VIDEO, "--parts", 4)
    festival.wait_for_segments(3)
    return festival


@pytest.mark.parametrize("decoder", ["chromium", "firefox", "webassembly"])
def test_the_page_plays_parts_and_resumes_within_a_segment(
    festival: GatewaySite, decoder: str
) -> None:
    with open_page("firefox" if decoder == "firefox" else "chromium") as page:
        if decoder == "webassembly":
            page.add_startup_script("delete window.MediaSource")
        page.add_startup_script(INTERRUPT_SEGMENT)
        page.add_startup_script(COUNT_SINKS)
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_script(
            "channelLog.some((entry) => entry.isSent && entry.watch && entry.quarter)"
        )
        segment = page.evaluate_script("interruptedSegment")
        page.wait_for_script(
            f"channelLog.some((entry) => entry.type == 'segment' && entry.number > {segment + 2})"
        )
        page.wait_for_script(
            "document.querySelector('[type=range]').valueAsNumber > %d" % (2 * segment + 3)
        )
        log = page.get_channel_log()
        # A decoder that rejects a slice is replaced.
        assert page.evaluate_script("[...sinks].filter(Boolean).length") == 1
    resume_index = next(
        index for index, entry in enumerate(log) if "watch" in entry and "quarter" in entry
    )
    status = log[resume_index]
    header = next(entry for entry in log[resume_index:] if entry.get("type") == "segment")
    if not header["is_jump"]:
        assert (header["number"], header["quarters"][0]) == (status["segment"], status["quarter"])
        assert header["layers"] <= status["watch"]["received_layers"]
    slices = {tuple(entry["quarters"]) for entry in log if "quarters" in entry}
    assert {(0, 1), (1, 2), (2, 3), (3, 4)} <= slices
