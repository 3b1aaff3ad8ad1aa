"""A page in a real headless browser, driven through tests/web/page_driver.mjs."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from programs import ROOT, wait_until

WEB_ROOT = ROOT / "web/dist"
PHONE = {"width": 390, "height": 844}
DESKTOP = {"width": 1360, "height": 850}
BATTERY_SAVER_SCRIPT = """localStorage.settings = '{"isBatterySaverOn": true}'"""
HAS_VISIBLE_PIXELS = """(canvas => canvas?.width > 0 && canvas.getContext("2d")
  .getImageData(0, 0, canvas.width, canvas.height).data.some((v, i) => i % 4 < 3 && v > 100))"""


class Page:
    def __init__(self, driver: subprocess.Popen[str]) -> None:
        self.driver = driver

    def call_method(self, method: str, *arguments: object) -> Any:
        """Calls a method of Puppeteer's Page. An uncaught error in the page fails the test."""
        assert self.driver.stdin and self.driver.stdout
        print(json.dumps([method, *arguments]), file=self.driver.stdin, flush=True)
        reply = json.loads(self.driver.stdout.readline())
        assert "error" not in reply, f"{method}{arguments}: {reply['error']}"
        return reply.get("result")

    def add_startup_script(self, script: str) -> None:
        self.call_method("evaluateOnNewDocument", f"{{{script}}}")

    def load_url(self, url: str) -> None:
        self.call_method("goto", url)

    def evaluate_script(self, script: str) -> Any:
        return self.call_method("evaluate", script)

    def wait_for_script(self, script: str) -> Any:
        return wait_until(partial(self.evaluate_script, script), script)

    def wait_for_element(self, selector: str) -> None:
        self.call_method("waitForSelector", selector)

    def wait_for_text(self, text: str) -> None:
        self.wait_for_script(f"document.body.textContent.includes({json.dumps(text)})")

    def wait_for_picture(self, canvas_selector: str) -> None:
        self.wait_for_script(f"{HAS_VISIBLE_PIXELS}(document.querySelector('{canvas_selector}'))")

    def click_element(self, selector: str) -> None:
        self.wait_for_element(selector)
        self.call_method("click", selector)

    def drag_seek_bar(self, position: float) -> None:
        self.evaluate_script(
            f"Object.assign(document.querySelector('.seek-bar'), {{value: {position}}})"
            ".dispatchEvent(new Event('change'))"
        )

    def get_recording(self) -> Any:
        """Returns the measurements of tests/web/playback_recorder.js."""
        return self.evaluate_script("recording")

    def get_channel_log(self) -> list[Any]:
        """Returns the messages that tests/web/channel_recorder.js has logged."""
        return list(self.evaluate_script("channelLog"))

    def wait_for_playback(self, seconds: float = 1) -> float:
        """Waits until `seconds` more video have been presented, and returns the position."""
        self.wait_for_script(f"recording.frameCount > {self.get_recording()['frameCount'] + 3}")
        end_position: float = self.get_recording()["position"] + seconds
        self.wait_for_script(f"recording.position >= {end_position}")
        return end_position

    def save_screenshot(self, path: Path) -> None:
        """Also checks that the page needs no horizontal scrolling."""
        self.call_method("screenshot", {"path": str(path)})
        assert self.evaluate_script("document.documentElement.scrollWidth <= innerWidth")


@contextmanager
def open_page(
    browser: str = "chromium", viewport: dict[str, int] = PHONE, command_prefix: Sequence[str] = ()
) -> Iterator[Page]:
    command = [*command_prefix, "node", str(ROOT / "tests/web/page_driver.mjs"), browser]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as driver:
        page = Page(driver)
        page.call_method("setViewport", viewport)
        for recorder in ("playback_recorder.js", "channel_recorder.js"):
            page.add_startup_script((ROOT / "tests/web" / recorder).read_text())
        yield page
