"""The replay desk and the safety form, in Chromium over HTTPS, two hops from the viewers."""

import base64
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from browser import DESKTOP, PHONE, WEB_ROOT, open_page
from certificates import expire_certificate_now
from crew_site import TABLET, Device, click_button, revoke_device, start_crew_site
from gateway_site import FEED, GatewaySite
from mesh import Node, Site
from programs import run_program, run_ridgecast, wait_until

MARKUP = '<b>Goal</b> & "encore" ⚽'


@pytest.fixture(scope="module")
def crew_site(module_site: Site) -> Iterator[tuple[GatewaySite, Node]]:
    festival, pole = start_crew_site(module_site)
    festival.wait_for_segments(6)
    yield festival, pole


def list_replays(node: Node, prefix: str) -> list[Any]:
    return list(node.run_json("ls", prefix, expected_status=None).get("streams", []))


def count_segments(festival: GatewaySite) -> int:
    return int(festival.describe_stream(FEED)["published_segment_count"])


def test_a_tablet_cuts_offers_and_withdraws_a_replay(
    crew_site: tuple[GatewaySite, Node], tmp_path: Path
) -> None:
    festival, pole = crew_site
    prefix = "/hartwell/replay/desk"
    with open_page(viewport=TABLET) as desk, open_page() as viewer:
        desk.load_url(Device(pole, "desk", "--replays", prefix).url)
        desk.wait_for_text(f"desk at {pole.label}")
        assert desk.evaluate_script("location.hash") == ""
        desk.call_method("reload")
        desk.wait_for_playback()
        desk.save_screenshot(tmp_path / "desk.png")
        viewer.load_url(f"{festival.url}/#{FEED}")
        viewer.wait_for_playback()

        captured_segment = count_segments(festival)
        click_button(desk, "Last 10 s")
        desk.wait_for_element(".draft input")
        desk.call_method("type", ".draft input", MARKUP)
        desk.save_screenshot(tmp_path / "draft.png")
        click_button(desk, "Publish and offer")
        viewer.wait_for_script("document.querySelector('.replay-prompt img')?.naturalWidth")
        viewer.wait_for_text(MARKUP)
        viewer.save_screenshot(tmp_path / "prompt.png")
        (replay,) = list_replays(festival.gateway, prefix)
        assert 10 <= replay["duration"] <= 14
        assert replay["cut"]["first_segment"] + replay["segment_count"] > captured_segment

        viewer.click_element(".replay-prompt button")
        viewer.wait_for_element(".back-to-live")
        viewer.wait_for_text(f"/ 0:{replay['duration']:.0f}")
        viewer.save_screenshot(tmp_path / "replay.png")
        viewer.wait_for_element(".controls .badge.live")
        assert not viewer.evaluate_script("!!document.querySelector('.replay-prompt')")
        pole.wait_for_custody(replay["name"])

        desk.click_element(".offer:enabled")
        viewer.wait_for_element(".replay-prompt")
        desk.wait_for_picture(".replay-list canvas")
        desk.save_screenshot(tmp_path / "published.png")
        desk.call_method("setViewport", PHONE)
        desk.save_screenshot(tmp_path / "desk-phone.png")
        desk.click_element(".withdraw:enabled")
        desk.wait_for_text("No replays yet")
        viewer.wait_for_script("!document.querySelector('.replay-prompt')")
        assert list_replays(festival.gateway, prefix) == []


def test_a_marked_range_is_published_until_the_credential_is_revoked(
    crew_site: tuple[GatewaySite, Node]
) -> None:
    festival, pole = crew_site
    prefix = "/hartwell/replay/marks"
    device = Device(pole, "marks", "--replays", prefix)
    with open_page(viewport=TABLET) as desk:
        desk.load_url(device.url)
        start_position = desk.wait_for_playback()
        click_button(desk, "Mark start")
        end_position = desk.wait_for_playback(2)
        click_button(desk, "Mark end")
        desk.click_element(".publish")
        desk.wait_for_text("Published “Main stage replay”")
        (replay,) = list_replays(pole, prefix)
        start = 2 * replay["cut"]["first_segment"]
        assert start_position - 3 < start < end_position - 0.5 < start + replay["duration"]

        desk.load_url(device.url[:-600])
        desk.wait_for_element(".page-notice")
        desk.wait_for_text(f"marks at {pole.label}")
        revoke_device(pole, "marks")
        click_button(desk, "Last 20 s")
        desk.wait_for_text("The credential 'marks' is revoked.")
        desk.call_method("reload")
        desk.wait_for_text("This device is not enrolled")


def test_a_safety_officer_announces_and_clears(
    crew_site: tuple[GatewaySite, Node], tmp_path: Path
) -> None:
    festival, pole = crew_site
    with open_page() as form, open_page() as viewer:
        form.load_url(Device(pole, "officer", "--safety").url)
        viewer.load_url(festival.url)

        def announce_text(text: str) -> None:
            form.wait_for_element("textarea")
            form.call_method("type", "textarea", text)
            click_button(form, "Announce")
            viewer.wait_for_text(text)

        announce_text(MARKUP)
        form.wait_for_element(".in-force article")
        form.save_screenshot(tmp_path / "safety.png")
        click_button(form, "Clear")
        viewer.wait_for_script("!document.querySelector('.announcements p')")
        click_button(form, "250 m around me")
        announce_text("Step back")
        form.wait_for_text("within 250 m of 0, 0")
        revoke_device(pole, "officer")
        viewer.wait_for_script("!document.querySelector('.announcements p')")


def test_a_recorded_request_is_refused(crew_site: tuple[GatewaySite, Node]) -> None:
    _, pole = crew_site
    officer = Device(pole, "recorded", "--safety")
    announcement_id = officer.call_pole("announce", text="Once")["result"]["id"]
    recording = officer.sent_messages
    officer.call_pole("clear", id=announcement_id)
    assert "has not signed this request for this connection" in officer.get_error(
        "announce", recording=recording
    )
    assert officer.call_pole("list_announcements") == {"result": []}


def test_bad_requests_name_their_cause_and_publish_nothing(
    crew_site: tuple[GatewaySite, Node], tmp_path: Path
) -> None:
    _, pole = crew_site
    prefix = "/hartwell/replay/bad"
    desk = Device(pole, "limited", "--replays", prefix)
    cut: dict[str, Any] = {"source": FEED, "name": f"{prefix}/a", "title": "", "start": 0, "end": 2}
    changes: dict[str, Any] = {
        f"is certified for {prefix} and cannot publish": {"name": "/hartwell/replay/other"},
        f"would replace {FEED}": {"name": FEED},
        "the range is empty": {"start": 2},
        f"reaches beyond {FEED}": {"end": 1e11},
        "the title has 241 bytes": {"title": "a" * 241},
        "malformed request": {"start": "soon"},
    }
    for cause, change in changes.items():
        assert cause in desk.get_error("cut", **{**cut, **change})
    assert "has the scope 'replays'" in desk.get_error("announce", text="a")
    assert "has the scope 'safety'" in Device(pole, "other", "--safety").get_error("cut", **cut)
    assert list_replays(pole, prefix) == []

    foreign_desk = Device(pole, "foreign", "--replays", "/hartwell/replay/foreign")
    assert desk.call_pole("cut", **cut)["result"]["duration"] == 2
    assert "cannot withdraw" in foreign_desk.get_error("withdraw", name=cut["name"])
    assert "cannot sign this offer" in foreign_desk.get_error("offer", name=cut["name"], feed=FEED)
    picture = base64.b64encode(b"<svg/>").decode()
    assert "JPEG or WebP" in desk.get_error("offer", name=cut["name"], feed=FEED, picture=picture)

    with Site(tmp_path) as other_site:
        stranger = Node(other_site, "pole", "pole", {"gateway": pole.config["gateway"]})
        assert "another site" in Device(stranger, "a", "--safety").get_error("identify")


def test_cut_last_includes_the_segment_that_is_being_captured(
    crew_site: tuple[GatewaySite, Node]
) -> None:
    festival, _ = crew_site
    previous_count = count_segments(festival)
    wait_until(lambda: count_segments(festival) > previous_count, "the next segment")
    cut = festival.crew.run_json("cut", FEED, "/hartwell/replay/last", "--last", 6)["stream"]
    assert cut["duration"] == 6
    assert cut["cut"]["first_segment"] + cut["segment_count"] > previous_count + 1


def test_a_clock_outside_the_credentials_validity_dates_no_replay(
    crew_site: tuple[GatewaySite, Node]
) -> None:
    _, pole = crew_site
    prefix = "/hartwell/replay/dated"
    desk = Device(pole, "wrong-clock", "--replays", prefix)
    for index, offset_s in enumerate((-365 * 86400, 365 * 86400)):
        start_time = int(time.time())
        cut = {"source": FEED, "name": f"{prefix}/{index}", "title": "", "start": 0, "end": 2}
        replay = desk.call_pole("cut", None, time=start_time + offset_s, **cut)["result"]
        assert start_time <= replay["published_at"] <= time.time()


def test_a_credential_expires_with_site_time(site: Site) -> None:
    pole = site.add_pole()
    pole.enable_gateway(web_root=WEB_ROOT)
    site.start()
    officer = Device(pole, "officer", "--safety")
    certificate_path, key_path = (
        site.key_directory / name for name in ("officer.cert", "site.key")
    )
    expire_certificate_now(certificate_path, key_path)
    officer.certificate = "".join(certificate_path.read_text().split())
    expiry_time = time.time()
    wait_until(lambda: time.time() > expiry_time + 1, "the end of the certificate")
    assert "result" in officer.call_pole("announce", text="Before")
    pole.run_command("set-time", "--key", key_path)
    assert officer.get_error("announce", text="After") == "the credential 'officer' has expired"
    pole.kill()
    site.start()
    assert officer.get_error("identify") == "the credential 'officer' has expired"


def test_a_reader_decodes_the_enrolment_code(site: Site, tmp_path: Path) -> None:
    pole = site.add_pole(gateway={"listen": "ridgecast.internal"})
    code_path = tmp_path / "code.svg"
    device = Device(pole, "desk", "--replays", "/hartwell/replay", "--output", code_path)
    with open_page(viewport=DESKTOP) as page:
        page.load_url(code_path.as_uri())
        page.call_method("screenshot", {"path": str(tmp_path / "code.png")})
    codes = run_program("zbarimg", "--nodbus", "--quiet", "--raw", tmp_path / "code.png").stdout
    assert codes.splitlines() == [device.url]
    assert [path.name for path in site.key_directory.glob("desk.*")] == ["desk.cert"]

    def get_error(*arguments: object) -> str:
        keys = ("--keys", site.key_directory)
        return run_ridgecast("enrol", *arguments, *keys, expected_status=2).stderr

    assert "desk.cert" in get_error("desk", "--safety")
    assert "not a content name under the site prefix" in get_error("b", "--replays", "/other")
    assert "code.svg" in get_error("b", "--safety", "--output", code_path)
    assert not (site.key_directory / "b.cert").exists()
