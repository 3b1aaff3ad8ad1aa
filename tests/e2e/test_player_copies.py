"""What a page has watched plays with no network, and reaches other viewers through a pole."""

import json
import shutil
from pathlib import Path

import pytest

from browser import BATTERY_SAVER_SCRIPT, open_page
from gateway_site import CLIP, FEED, GatewaySite, decode_hls
from mesh import Site
from programs import ROOT, run_ridgecast

OFFERED_RANGE_COUNT = "channelLog.findLast(m => m.isSent && m.bytes?.[0] === 0)?.bytes[1]"
VISIT_STORED_COPIES = """visit => new Promise(resolve => {
  indexedDB.open("copies").onsuccess = ({target}) => {
    const transaction = target.result.transaction("index", "readwrite");
    transaction.oncomplete = () => resolve();
    transaction.objectStore("index").openCursor().onsuccess = ({target: {result: cursor}}) => {
      if (cursor) visit(cursor);
      cursor?.continue();
    };
  };
})"""
INFLATE_STORED_SIZES = f"""({VISIT_STORED_COPIES})(cursor =>
  cursor.value.segment < 4 && cursor.update({{...cursor.value, byteCount: 64 * 2 ** 20}}))"""
DELETE_SEGMENT_1 = (
    f"({VISIT_STORED_COPIES})(cursor => cursor.value.segment == 1 && cursor.delete())"
)
STORED_MEGABYTES = "parseInt(document.querySelector('.storage-note button')?.textContent.slice(7))"


def count_uploads(festival: GatewaySite) -> int:
    return int(festival.gateway.get_status()["counters"].get("sharing.uploaded_segments", 0))


def test_a_browser_plays_a_clip_whose_only_copy_is_in_another_browser(
    site: Site, tmp_path: Path
) -> None:
    festival = GatewaySite(site)
    festival.publish_clip()
    with open_page() as holder, open_page() as viewer:
        holder.load_url(f"{festival.url}/#{CLIP}")
        holder.wait_for_element("[data-phase=ended]")
        for selector in (".caption .button", "[role=switch]"):
            holder.wait_for_script(f"{OFFERED_RANGE_COUNT} > 0")
            holder.click_element(selector)
            holder.wait_for_element("[role=switch][aria-checked=false]")
            assert holder.evaluate_script(OFFERED_RANGE_COUNT) == 0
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


def test_a_browser_carries_a_cut_and_its_source_to_an_empty_pole(site: Site) -> None:
    name = "/hartwell/cuts/last"
    festival = GatewaySite(site)
    camera = festival.start_camera()
    festival.wait_for_segments(4)
    festival.crew.run_command("cut", FEED, name, "--last", 4)
    with open_page() as holder:
        holder.load_url(f"{festival.url}/#{name}")
        holder.wait_for_element("[data-phase=ended]")
        camera.kill()
        for node in [festival.crew, *festival.poles]:
            node.kill()
        shutil.rmtree(festival.gateway.directory / "data")
        festival.gateway.start()
        festival.gateway.wait_for_name(name)
        assert decode_hls(f"{festival.url}/hls{name}/index.m3u8") == (120, 200)


def test_the_store_evicts_at_its_limit_and_can_be_deleted(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_element("[data-phase=ended]")
        page.evaluate_script(INFLATE_STORED_SIZES)
        page.load_url(f"{festival.url}/?reloaded")
        page.wait_for_script(f"{STORED_MEGABYTES} == 256")
        page.click_element(".stages .card")
        page.wait_for_script(f"{STORED_MEGABYTES} > 192 && {STORED_MEGABYTES} < 256")
        page.click_element(".brand")
        page.click_element(".storage-note button")
        page.wait_for_script(f"isNaN({STORED_MEGABYTES})")


def test_offline_playback_skips_a_segment_that_is_not_stored(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_element("[data-phase=ended]")
        page.evaluate_script(DELETE_SEGMENT_1)
        page.load_url(f"{festival.url}/?reloaded")
        page.call_method("setOfflineMode", True)
        page.wait_for_text("Saved on this phone")
        page.click_element(".replays .card")
        page.wait_for_element("[data-phase=ended]")
        played_starts = page.evaluate_script(
            "(({played}) => Array.from(played, (_, i) => Math.round(played.start(i))))"
            "(document.querySelector('video'))"
        )
        assert played_starts == [0, 4]


def test_saved_videos_are_listed_online_with_their_stored_length(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(f"{festival.url}/#{CLIP}")
        page.wait_for_text("0:08 of 0:08 saved")
        page.evaluate_script(DELETE_SEGMENT_1)
        page.load_url(f"{festival.url}/?reloaded")
        page.wait_for_text("0:06 of 0:08 saved")


def test_what_is_saved_after_a_delete_during_playback_plays_offline(
    private_festival: GatewaySite,
) -> None:
    with open_page() as page:
        page.load_url(f"{private_festival.url}/#{FEED}")
        page.wait_for_playback(1)
        page.wait_for_element(".storage-note button")
        page.evaluate_script("document.querySelector('.storage-note button').click()")
        page.wait_for_playback(4)
        page.wait_for_element(".saved .card")
        page.load_url(f"{private_festival.url}/?reloaded")
        private_festival.gateway.stop()
        page.wait_for_text("The festival network is out of reach")
        page.click_element(".saved .card")
        page.wait_for_playback(1)


def test_a_replay_that_is_stored_with_one_layer_is_upgraded(festival: GatewaySite) -> None:
    with open_page() as page:
        page.load_url(festival.url)
        page.evaluate_script(BATTERY_SAVER_SCRIPT)
        page.load_url(f"{festival.url}/?saving#{CLIP}")
        page.wait_for_text("0:08 of 0:08 saved")
        assert page.evaluate_script("channelLog.every(({layers}) => !(layers > 1))")
        page.evaluate_script("localStorage.clear()")
        page.call_method("reload")
        page.wait_for_text("4 of 4 layers")
        page.call_method("reload")
        page.wait_for_script("channelLog.some(({layers, size}) => layers === 4 && size === 0)")


@pytest.mark.parametrize("client", ["node", "browser"])
def test_simulated_phones_carry_a_replay_to_cut_off_poles(client: str, tmp_path: Path) -> None:
    run_ridgecast(
        "simulate", ROOT / "scenarios/carried-copies.toml", "--client", client, "--output", tmp_path
    )
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["groups"]["campers"]["good_session_ratio"] >= 0.95
