"""The player in WebKitGTK, which shares Safari's engine but not its decoders."""

import json
import os
import signal
import socket
import subprocess
from base64 import b64decode
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from gateway_site import FEED, GatewaySite, fetch_url
from mesh import Site
from programs import wait_until
from video import decode_track


class WebDriver:
    """A client of the W3C WebDriver protocol, which Puppeteer does not speak."""

    def __init__(self, address: str) -> None:
        self.url = f"http://{address}"
        capabilities = {"alwaysMatch": {"timeouts": {"implicit": 50_000}}}
        session = self.send_command("session", capabilities=capabilities)
        self.url += f"/session/{session['sessionId']}"

    def send_command(self, path: str, method: str = "POST", **parameters: object) -> Any:
        body = json.dumps(parameters).encode() if method == "POST" else None
        response = fetch_url(f"{self.url}/{path}", data=body, method=method)
        assert response.status == 200, response.body
        return response.parse_json()["value"]

    def wait_for_element(self, xpath: str) -> str:
        [element_id] = self.send_command("element", using="xpath", value=xpath).values()
        return str(element_id)

    def click_element(self, xpath: str) -> None:
        self.send_command(f"element/{self.wait_for_element(xpath)}/click")

    def evaluate_script(self, script: str) -> Any:
        return self.send_command("execute/sync", script=f"return {script}", args=[])


def is_listening(host: str, port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex((host, port)) == 0


@pytest.fixture
def webkit(module_site: Site) -> Iterator[WebDriver]:
    address = module_site.allocate_address()
    host, port = address.split(":")
    command = ["xvfb-run", "-a", "WebKitWebDriver", f"--host={host}", f"--port={port}"]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            wait_until(lambda: is_listening(host, int(port)), "WebKitWebDriver")
            yield WebDriver(address)
        finally:
            os.killpg(process.pid, signal.SIGTERM)


def test_a_replay_plays_to_its_end_in_webkit(
    festival: GatewaySite, webkit: WebDriver, tmp_path: Path
) -> None:
    webkit.send_command("url", url=festival.url)
    thumbnail_id = webkit.wait_for_element("//*[@class='replays']//canvas[@class='loaded']")
    webkit.click_element("//*[@class='replays']/a")
    webkit.wait_for_element("//*[@role='meter'][contains(., '4 of 4 layers · 360p')]")
    webkit.wait_for_element("//*[@data-phase='ended']")
    assert webkit.evaluate_script("document.querySelector('video').audioTracks.length") == 1
    # The placeholder is dark, and the duration badge lies in the lower half.
    box = webkit.send_command(f"element/{thumbnail_id}/rect", "GET")
    crop = f"crop={box['width']}:{box['height'] / 2}:{box['x']}:{box['y']}"
    screenshot = tmp_path / "webkit.png"
    screenshot.write_bytes(b64decode(webkit.send_command("screenshot", "GET")))
    assert max(decode_track(screenshot, f"-vf {crop} -pix_fmt gray -f rawvideo")) > 180


def test_a_feed_rewinds_to_before_its_first_loaded_segment(
    festival: GatewaySite, webkit: WebDriver
) -> None:
    def get_position() -> float:
        return float(webkit.evaluate_script("document.querySelector('video').currentTime"))

    festival.wait_for_segments(10)
    webkit.send_command("url", url=festival.url)
    webkit.click_element(f"//a[@href='#{FEED}']")
    webkit.wait_for_element("//*[@data-phase='playing']")
    start_position = get_position()
    webkit.click_element("//*[@aria-label='Back 10 seconds']")
    wait_until(lambda: get_position() < start_position - 2, "the seek")
    wait_until(lambda: get_position() > start_position, "playback after the seek")
