"""The page names its pole, and the map and `trace` say what is wrong with a feed."""

from pathlib import Path

from browser import WEB_ROOT, open_page
from gateway_site import FEED, OPERATOR_TOKEN, OPERATOR_TOKEN_DIGEST, GatewaySite, fetch_url
from mesh import Site
from programs import SAMPLE_VIDEO, run_program, wait_until

DESKTOP = {"width": 1280, "height": 900}


def test_the_map_and_trace_name_a_slow_link(site: Site, tmp_path: Path) -> None:
    camera = site.add_publisher()
    first, second = site.add_pole(position=[0, 0]), site.add_pole(position=[50, 0])
    last = site.add_pole(position=[100, 0], operator_token_sha256=OPERATOR_TOKEN_DIGEST)
    site.link_nodes(camera, first)
    site.link_nodes(first, second, mbps=0.4)
    site.link_nodes(second, last)
    url = last.enable_gateway(web_root=WEB_ROOT)
    site.start()
    camera.start_command("publish", FEED, SAMPLE_VIDEO, "--live", "--loop", "--preset", "light")
    last.wait_for_name(FEED)
    with open_page(viewport=DESKTOP) as page:
        page.load_url(f"{url}/operator#token={OPERATOR_TOKEN}")
        page.click_element(".feeds .toolbar .button")
        page.wait_for_text(f"Pole: {last.label}")
        page.wait_for_element(".path select")
        page.call_method("select", ".path select", FEED)
        page.wait_for_text(f"The limit is the hop from {first.label} to {second.label}: its link")
        page.wait_for_element("polyline.limiting")
        page.save_screenshot(tmp_path / "path.png")
        arguments = ("trace", FEED, "--pole", last.label)
        wait_until(
            lambda: str(first.run_json(*arguments)["picture"]["cause"]) == "wire", "the cause"
        )
    assert "picture" in last.run_command("trace", FEED).stdout
    assert "'mast'" in last.run_command("trace", FEED, "--pole", "mast", expected_status=1).stderr
    for query, status in [("pole=mast", 400), (f"pole={16 * '0'}&feed=/hartwell/none", 404)]:
        assert fetch_url(f"{url}/api/operator/path?{query}", OPERATOR_TOKEN).status == status


def test_a_black_and_silent_camera_has_alerts_that_stay_in_the_log(
    site: Site, tmp_path: Path
) -> None:
    festival = GatewaySite(site)
    run_program(
        *("ffmpeg", "-f", "lavfi", "-i", "color=black:320x180:30:4,noise=alls=4:allf=t"),
        *("-f", "lavfi", "-i", "anoisesrc=a=0.0003:d=4", tmp_path / "dark.mp4"),
    )
    command = festival.start_camera(tmp_path / "dark.mp4")
    with open_page(viewport=DESKTOP) as page:
        page.load_url(f"{festival.url}/operator#token={OPERATOR_TOKEN}")
        page.wait_for_text(f"{festival.crew.label} Black picture: {FEED}")
        page.wait_for_text(f"{festival.crew.label} No sound: {FEED}")
        command.terminate()
        command.wait()
        festival.start_camera()
        page.wait_for_text("None. No pole reports a problem.")
        festival.gateway.stop()
        site.start()
        page.click_element(".alert-log summary")
        page.wait_for_text(f"{festival.crew.label} Black picture: {FEED}")
        page.wait_for_text(f"{festival.crew.label} No sound: {FEED}")
        page.save_screenshot(tmp_path / "log.png")
