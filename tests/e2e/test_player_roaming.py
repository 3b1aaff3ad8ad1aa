"""A browser whose phone changes poles without telling it."""

from access_site import GATEWAY_URL, AccessSite, roam_between_poles
from browser import BATTERY_SAVER_SCRIPT, open_page
from gateway_site import FEED
from mesh import Site


def test_the_base_layer_never_freezes_in_20_moves(site: Site) -> None:
    festival = AccessSite(site, link_mbps=74, gateway_count=2)
    festival.start_camera()
    phone = festival.add_phone()
    with open_page(command_prefix=phone.command_prefix) as page:
        page.add_startup_script(BATTERY_SAVER_SCRIPT)
        page.load_url(f"{GATEWAY_URL}/#{FEED}")
        page.wait_for_playback()
        # The moves fall on all phases of a segment's period.
        roam_between_poles(festival, phone, page, [1 + index % 5 * 0.4 for index in range(20)])
        page.wait_for_playback(2)
        assert page.get_recording()["underrunCount"] == 0
        segments = [item for item in page.get_channel_log() if item.get("type") == "segment"]
        assert {(item["layers"], item["is_jump"]) for item in segments} == {(1, False)}
    for pole in festival.poles[:2]:
        assert pole.get_status()["counters"]["gateway.segments_with_1_layer"] >= 5
