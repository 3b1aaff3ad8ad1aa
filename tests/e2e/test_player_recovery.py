"""Players and the valley map while cameras and poles fail."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from browser import Page, open_page
from gateway_site import FEED, OPERATOR_TOKEN, GatewaySite, decode_hls
from mesh import Site, parse_address
from programs import ROOT, wait_until
from stalling_proxy import SegmentDelayingProxy

START_HLS_JS = f"""const video = Object.assign(document.createElement("video"), {{muted: true}});
const hls = new Hls({{enableWorker: false}});
hls.loadSource("/hls{FEED}/index.m3u8");
hls.attachMedia(document.body.appendChild(video));
video.play()"""
LAST_RECEIVED_SEGMENT = "channelLog.findLast(message => message.type === 'segment').number"


def test_every_player_follows_a_restarted_camera(site: Site) -> None:
    festival = GatewaySite(site)
    camera = festival.start_camera()
    with open_page() as page, open_page() as stock_page, ThreadPoolExecutor() as executor:
        festival.wait_for_segments(4)
        page.load_url(f"{festival.url}/#{FEED}")
        stock_page.load_url(f"{festival.url}/poster")
        stock_page.evaluate_script((ROOT / "node_modules/hls.js/dist/hls.min.js").read_text())
        stock_page.evaluate_script(START_HLS_JS)
        stock_page.wait_for_playback(0)
        ffmpeg = executor.submit(decode_hls, f"{festival.url}/hls{FEED}/index.m3u8", "-t", 24)
        page.wait_for_playback(6)

        camera.kill()
        old_end_position = 2 * festival.describe_stream(FEED)["published_segment_count"]
        assert not ffmpeg.done()
        festival.start_camera()

        page.wait_for_script("recording.position < 8")
        page.wait_for_playback(2)
        page.wait_for_text("4 of 4 layers")
        stock_page.wait_for_script(f"recording.position > {old_end_position + 4}")
        assert ffmpeg.result() == (720, 1200)


def test_an_outage_shows_a_message_and_ends_by_itself(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback()
        for pole in festival.poles[1:]:
            underrun_count = page.get_recording()["underrunCount"]
            pole.kill()
            page.wait_for_text("No signal right now")
            page.wait_for_script(f"recording.underrunCount > {underrun_count}")
            assert page.evaluate_script("!document.querySelector('.controls .live')")
            page.save_screenshot(tmp_path / "outage.png")
            pole.start()
            page.wait_for_playback(2)
            page.wait_for_element("[data-phase=playing]")
            wait_until(lambda: measure_live_delay(festival, page) < 8, "a live delay below 8 s")


def test_a_page_that_reconnects_frozen_skips_ahead_with_the_same_decoder(site: Site) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback()
        page.evaluate_script("window.video = document.querySelector('video')")
        festival.gateway.kill()
        next_segment: int = page.evaluate_script(LAST_RECEIVED_SEGMENT) + 1
        wait_until(
            lambda: int(festival.crew.get_publication(FEED)["segment_count"]) >= next_segment + 7,
            f"7 segments from segment {next_segment} on",
        )
        festival.gateway.start()
        page.wait_for_script(f"recording.position > {2 * (next_segment + 4)}")
        assert page.evaluate_script("video.isConnected")


def test_a_stalled_page_discards_a_segment_that_arrives_too_late(site: Site) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    proxy = SegmentDelayingProxy(site, parse_address(festival.gateway.config["gateway"]["listen"]))
    with open_page() as page:
        page.load_url(f"http://pole.test:{proxy.port}/#{FEED}")
        page.wait_for_playback()
        proxy.is_armed = True
        subscription_script = "channelLog.find(m => m.watch && m.request === 2)"
        page.wait_for_script(subscription_script)
        subscription = page.evaluate_script(subscription_script)
        assert subscription["state"] == "stalled"
        page.wait_for_script(f"recording.position > {2 * subscription['segment']}")
        assert page.get_recording()["position"] >= 2 * (subscription["segment"] + 1)
        assert measure_live_delay(festival, page) < 8


def measure_live_delay(festival: GatewaySite, page: Page) -> float:
    """Waits for the next publication, when the end of the published video is the present."""
    segment_count: int = festival.describe_stream(FEED)["published_segment_count"] + 1
    festival.wait_for_segments(segment_count)
    return 2 * segment_count - float(page.get_recording()["position"])


def test_a_paused_viewer_keeps_the_position_while_the_feed_restarts_and_ends(site: Site) -> None:
    festival = GatewaySite(site)
    camera = festival.start_camera()
    with open_page() as page:
        page.load_url(f"{festival.url}/#{FEED}")
        page.wait_for_playback(2)
        # This is what a lock screen or a headset does.
        page.evaluate_script("window.video = document.querySelector('video'); video.pause()")
        page.wait_for_element("[aria-label='Return to live']")
        position = page.evaluate_script("video.currentTime")
        festival.wait_for_segments(int(position / 2) + 8)
        assert page.evaluate_script(LAST_RECEIVED_SEGMENT) <= position / 2 + 4

        camera.kill()
        camera = festival.start_camera()
        page.wait_for_script("/^\\d/.test(document.querySelector('.position-label').textContent)")
        page.wait_for_script(f"Math.abs(video.currentTime - {position}) < 0.1")
        page.click_element("[aria-label=Play]")
        page.wait_for_script(f"recording.position > {position + 1}")

        page.click_element("[aria-label='Return to live']")
        page.wait_for_element(".controls .live")
        camera.terminate()
        page.wait_for_text("This live feed has ended")
        page.wait_for_text("No stage is live right now")


def test_a_stage_whose_camera_is_dead_is_not_listed_as_live(site: Site) -> None:
    festival = GatewaySite(site)
    festival.start_camera()
    with open_page() as page:
        page.load_url(festival.url)
        page.wait_for_element(".stages .card")
        festival.crew.kill()
        page.wait_for_text("No stage is live right now")
        page.wait_for_text("No signal from the camera")


def test_the_map_needs_the_token_and_names_the_pole_to_visit(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    far_pole = festival.poles[0]
    with open_page("firefox") as page:
        page.load_url(f"{festival.url}/operator#token=wrong")
        page.wait_for_text("the operator token is missing or wrong")
        page.call_method("type", "[name=token]", f"{OPERATOR_TOKEN}\n")
        page.wait_for_text("3 of 3 poles reporting")
        assert "Kill pole" not in page.evaluate_script("document.body.textContent")

        far_pole.kill()
        page.wait_for_text(f"{far_pole.label} Silent")
        far_pole.config["battery_path"] = tmp_path / "battery"
        far_pole.config["battery_path"].write_text("8\n")
        far_pole.start()
        page.wait_for_text(f"{far_pole.label} Battery at 8%")
        page.save_screenshot(tmp_path / "map.png")
