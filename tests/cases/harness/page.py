"""The player page in a browser."""

import contextlib
import json
import os
import subprocess

from .case import require_condition, wait_until


class Page(contextlib.AbstractContextManager):
    """Headless Chromium, driven through tests/web/page_driver.mjs of the checkout.

    Puppeteer's default arguments include --disable-background-networking.
    """

    def __init__(self, site):
        self.driver = site.spawn_process(
            ["node", f"{site.checkout}/tests/web/page_driver.mjs", "chromium"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "TMPDIR": site.directory},
        )
        self.call_method("setViewport", {"width": 390, "height": 844})
        for recorder in ("playback_recorder.js", "channel_recorder.js"):
            with open(f"{site.checkout}/tests/web/{recorder}") as file:
                self.call_method("evaluateOnNewDocument", f"{{{file.read()}}}")

    def __exit__(self, *_):
        self.driver.stdin.close()
        try:
            self.driver.wait(15)
        except subprocess.TimeoutExpired:
            self.driver.terminate()

    def call_method(self, method, *arguments):
        print(json.dumps([method, *arguments]), file=self.driver.stdin, flush=True)
        reply = json.loads(self.driver.stdout.readline())
        require_condition("error" not in reply, f"{method}: {reply.get('error')}")
        return reply.get("result")

    def evaluate_script(self, script):
        return self.call_method("evaluate", script)

    def click_element(self, selector):
        self.call_method("waitForSelector", selector)
        self.call_method("click", selector)

    def drag_seek_bar(self, position_s):
        self.evaluate_script(
            "Object.assign(document.querySelector('.seek-bar'), "
            f"{{value: {position_s}}}).dispatchEvent(new Event('change'))"
        )

    def get_player(self):
        """Returns what the viewer sees. `luma` is the brightness of the picture's centre."""
        return self.evaluate_script(
            """(() => {
          const getText = (selector) => document.querySelector(selector)?.textContent;
          const video = document.querySelector('video');
          let luma = null;
          if (video?.videoWidth) {
            const context = new OffscreenCanvas(3, 3).getContext('2d');
            context.drawImage(video, 0, 0, 3, 3);
            luma = context.getImageData(1, 1, 1, 1).data[1];
          }
          return {phase: document.querySelector('.player')?.dataset.phase ?? null, luma,
                  position: Math.round(10 * (video?.currentTime ?? 0)) / 10,
                  title: getText('.caption h1'), overlay: getText('.overlay'),
                  label: getText('.position-label')};
        })()"""
        )

    def wait_for_phase(self, phase, timeout_s=40):
        require_condition(
            wait_until(lambda: self.get_player()["phase"] == phase, timeout_s),
            f"expected phase {phase}, got {self.get_player()}",
        )

    def list_saved_cards(self):
        return self.evaluate_script(
            "[...document.querySelectorAll('.saved .card')]"
            ".map((card) => ({href: card.getAttribute('href'), text: card.textContent}))"
        )

    def list_text_messages(self):
        """Returns the page's /channel text messages in both directions, without keep-alives."""
        return self.evaluate_script(
            "channelLog.filter((entry) => !entry.bytes && !['receipt',"
            " 'pong'].includes(entry.type))"
        )
