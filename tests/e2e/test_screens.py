"""An enrolled screen in Chromium, and `ridgecast restream` to stock ffmpeg as the service."""

import json
import subprocess
from pathlib import Path

import pytest

from browser import DESKTOP, PHONE, open_page
from crew_site import Device, revoke_device, start_crew_site
from gateway_site import FEED, OPERATOR_TOKEN, OPERATOR_TOKEN_DIGEST, GatewaySite
from mesh import Site
from programs import run_program, wait_until

HAS_SLIDE = "!!document.querySelector('.slide')"


def test_a_screen_shows_its_assigned_stage_and_recovers(site: Site, tmp_path: Path) -> None:
    festival, pole = start_crew_site(site)
    pole.config["operator_token_sha256"] = OPERATOR_TOKEN_DIGEST
    device = Device(pole, "bar-screen", "--screen")
    with open_page(viewport=DESKTOP) as screen:
        screen.load_url(device.url)
        screen.wait_for_text("bar-screen: no stage is assigned")
        screen.save_screenshot(tmp_path / "slide.png")
        pole.kill()
        site.start()
        assert "has the scope 'screen'" in device.get_error("list_screens")

        with open_page(viewport=DESKTOP) as valley_map:
            valley_map.load_url(Device(pole, "director", "--director").url)
            valley_map.wait_for_text("bar-screen")
            valley_map.load_url(f"https://{device.address}/operator#token={OPERATOR_TOKEN}")
            valley_map.wait_for_element(f".screen-list option[value='{FEED}']")
            valley_map.call_method("select", ".screen-list select", FEED)
            screen.wait_for_playback()
            valley_map.save_screenshot(tmp_path / "map.png")
            valley_map.call_method("setViewport", PHONE)
            valley_map.click_element(".tabs button:last-child")
            valley_map.save_screenshot(tmp_path / "map-phone.png")
        screen.wait_for_script(f"!{HAS_SLIDE}")
        assert pole.get_status()["counters"]["screen.priority_renewals"] > 0

        pole.kill()
        screen.wait_for_script(HAS_SLIDE)
        site.start()
        screen.wait_for_script(f"!{HAS_SLIDE}")
        screen.wait_for_playback()
        key_path = site.key_directory / "site.key"
        pole.run_command("safety", "announce", "Storm <b>warning</b>", "--key", key_path)
        screen.wait_for_text("Storm <b>warning</b>")
        screen.save_screenshot(tmp_path / "screen.png")

        pole.run_command("withdraw", FEED, "--key", key_path)
        screen.wait_for_script(HAS_SLIDE)
        festival.start_camera()
        screen.wait_for_script(f"!{HAS_SLIDE}")
        revoke_device(pole, "bar-screen")
        screen.wait_for_text("The credential 'bar-screen' is revoked.")
    assert Device(pole, "other", "--director").call_pole("list_screens") == {"result": []}


@pytest.mark.parametrize("scheme", ["rtmp", "srt"])
def test_restream_sends_h264_and_aac_and_reconnects(
    private_festival: GatewaySite, scheme: str, tmp_path: Path
) -> None:
    pole = private_festival.gateway
    url = f"{scheme}://{pole.site.allocate_address()}"
    url += "/live/SECRET-KEY" if scheme == "rtmp" else "?passphrase=SECRET-KEY"
    listener = ["-listen", 1, "-i", url] if scheme == "rtmp" else ["-mode", "listener", "-i", url]
    log_path = tmp_path / "restream.log"
    with log_path.open("wb") as log:
        command = pole.start_command(
            *("restream", FEED, url, "--size", "320x240", "--kbps", 300, "--json"),
            stdout=subprocess.PIPE,
            stderr=log,
        )

    def receive_video(path: Path) -> None:
        run_program("ffmpeg", "-v", "error", *listener, "-t", 3, "-c", "copy", path)
        probe = run_program("ffprobe", "-count_frames", "-show_streams", "-of", "json", path)
        video, audio = json.loads(probe.stdout)["streams"]
        assert (video["codec_name"], video["width"], video["height"]) == ("h264", 320, 240)
        assert audio["codec_name"] == "aac"
        assert int(video["nb_read_frames"]) >= 85 and int(audio["nb_read_frames"]) >= 130

    receive_video(tmp_path / "first.mkv")
    pole.kill()
    wait_until(lambda: "waiting for the feed" in log_path.read_text(), "the daemon's loss")
    pole.site.start()
    receive_video(tmp_path / "second.mkv")
    command.terminate()
    assert json.loads(command.communicate(timeout=60)[0])["connection_count"] >= 2
    assert command.returncode == 0
    assert "SECRET-KEY" not in log_path.read_text()


def test_restream_refuses_bad_arguments(site: Site) -> None:
    crew = site.add_chain()[0]
    site.start()
    crew.publish_clip("/hartwell/clip")
    url = f"rtmp://{site.allocate_address()}/live"

    def get_error(*arguments: str) -> str:
        return crew.run_command("restream", *arguments, expected_status=2).stderr

    assert "must begin with rtmp://" in get_error(FEED, "out.flv")
    assert "needs a port" in get_error(FEED, "srt://127.0.0.1")
    assert "even sides" in get_error(FEED, url, "--size", "321x240")
    assert "must be a live feed" in get_error("/hartwell/clip", url)
