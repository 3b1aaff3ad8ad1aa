"""What a page has watched plays with no network, and reaches other viewers through a pole."""

import shutil
from pathlib import Path

from browser import open_page
from gateway_site import CLIP, GatewaySite
from mesh import Site

RECORD_SOCKETS = """window.sockets = [];
window.WebSocket = class extends WebSocket { constructor(url) { sockets.push(super(url)); } };"""
IS_CONNECTED = "sockets.some(socket => socket.readyState == WebSocket.OPEN)"


def count_uploads(festival: GatewaySite) -> int:
    return int(festival.gateway.get_status()["counters"].get("sharing.uploaded_segments", 0))


def test_a_browser_plays_a_clip_whose_only_copy_is_in_another_browser(
    site: Site, tmp_path: Path
) -> None:
    festival = GatewaySite(site)
    festival.publish_clip()
    with open_page() as holder, open_page() as viewer:
        holder.add_startup_script(RECORD_SOCKETS)
        holder.load_url(f"{festival.url}/#{CLIP}")
        holder.wait_for_element("[data-phase=ended]")
        for selector in (".caption .button", "[role=switch]"):
            holder.wait_for_script(IS_CONNECTED)
            holder.click_element(selector)
            holder.wait_for_element("[role=switch][aria-checked=false]")
            assert not holder.evaluate_script(IS_CONNECTED)
            holder.click_element(selector)

        for node in [festival.crew, *festival.poles]:
            node.kill()
        holder.click_element(".brand")
        holder.call_method("reload")
        holder.wait_for_text("Saved on this phone")
        holder.click_element(".replays .card")
        holder.wait_for_text("4 of 4 layers")
        holder.save_screenshot(tmp_path / "offline.png")

        shutil.rmtree(festival.gateway.directory / "data")
        festival.gateway.start()
        viewer.load_url(festival.url)
        viewer.click_element(".replays .card")
        viewer.wait_for_text("4 of 4 layers")
        viewer.wait_for_element("[data-phase=ended]")
        assert count_uploads(festival) == festival.describe_stream(CLIP)["segment_count"]
