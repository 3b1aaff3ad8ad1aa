"""The operator's map on real processes, in a phone's browser."""

import signal
import subprocess

from browser import open_page
from gateway_site import FEED, OPERATOR_TOKEN, GatewaySite, fetch_url
from mesh import Site
from programs import SAMPLE_VIDEO

SMALL_PHONE = {"width": 390, "height": 720}


def test_a_token_link_signs_in_a_tab_that_shows_the_page_already(site: Site) -> None:
    festival = GatewaySite(site)
    with open_page(viewport=SMALL_PHONE) as page:
        page.load_url(f"{festival.url}/operator")
        page.wait_for_element(".sign-in")
        page.evaluate_script(f"location.hash = 'token={OPERATOR_TOKEN}'")
        page.wait_for_text("poles reporting")
        assert page.evaluate_script("location.hash") == ""


def test_a_lost_source_and_a_dead_camera_raise_alerts_above_the_fold(site: Site) -> None:
    festival = GatewaySite(site)
    camera = festival.crew
    command = camera.start_command(
        "publish", FEED, "-", "--live", "--preset", "light", stdin=subprocess.PIPE
    )
    source = site.start_process(
        *("ffmpeg", "-v", "error", "-re", "-stream_loop", -1, "-i", SAMPLE_VIDEO),
        *("-s", "320x180", "-f", "mpegts", "-"),
        stdout=command.stdin,
    )
    festival.wait_for_segments(2)
    with open_page(viewport=SMALL_PHONE) as page:
        page.load_url(f"{festival.url}/operator#token={OPERATOR_TOKEN}")
        page.wait_for_element(f".healthy[aria-label={camera.label}] .camera-icon")
        source.kill()
        page.wait_for_text(f"{camera.label} Source lost: {FEED}")
        page.wait_for_text("Alerts (1)")
        bottom = page.evaluate_script(
            "document.querySelector('.alert').getBoundingClientRect().bottom"
        )
        assert 0 < bottom <= SMALL_PHONE["height"]
        camera.kill()
        page.wait_for_text(f"{camera.label} Camera silent: {FEED}")


def test_the_map_marks_what_it_does_not_know_and_signs_out(site: Site) -> None:
    festival = GatewaySite(site)
    pole = site.add_node("pole", {"battery_path": site.directory / "missing"}, "--days", 1)
    festival.gateway.stop()
    site.link_nodes(festival.gateway, pole)
    site.start()
    with open_page(viewport=SMALL_PHONE) as page:
        page.load_url(f"{festival.url}/operator#token={OPERATOR_TOKEN}")
        page.wait_for_text(f"{pole.label} Battery unreadable")
        page.wait_for_text(f"{pole.label} Key expires")
        page.wait_for_text("4 of 4 poles reporting")
        page.click_element(f"[aria-label={pole.label}]")
        pole.kill()
        page.wait_for_text("Silent. Last readings, from")
        for max_age, expected_count in ((0, 0), (3600, 4)):
            url = f"{festival.url}/api/operator/site?max_report_age={max_age}"
            poles = fetch_url(url, OPERATOR_TOKEN).parse_json()["poles"]
            assert sum(pole["report"] is not None for pole in poles) == expected_count

        assert festival.gateway.process
        festival.gateway.process.send_signal(signal.SIGSTOP)
        page.wait_for_text("This pole is out of reach. The map is")
        festival.gateway.process.send_signal(signal.SIGCONT)
        page.wait_for_text("3 of 4 poles reporting")

        page.click_element("::-p-text(Sign out)")
        page.call_method("reload")
        page.wait_for_text("Operator token")
