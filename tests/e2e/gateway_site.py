"""A chain of poles with a gateway at one end, and a camera and a clip at the other."""

import hashlib
import json
import os
import re
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from email.message import Message
from pathlib import Path
from typing import Any

from browser import WEB_ROOT
from mesh import Site
from programs import ROOT, SAMPLE_VIDEO, run_program, wait_until

FEED = "/hartwell/live/main"
CLIP = "/hartwell/replay/caf%C3%A9%20goal"
CLIP_TITLE = 'Café <b>goal</b> & "encore"'
OPERATOR_TOKEN = "correct horse"
OPERATOR_TOKEN_DIGEST = hashlib.sha256(OPERATOR_TOKEN.encode()).hexdigest()


@dataclass
class Response:
    status: int
    headers: Message
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


def fetch_url(url: str, token: str = "", **options: Any) -> Response:
    request = urllib.request.Request(url, **options)
    if token:
        request.add_header("Authorization", f"Bearer {token}")
    try:
        response = urllib.request.urlopen(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return Response(response.status, response.headers, response.read())


def fetch_media_playlist(url: str) -> Response:
    """Fetches the variant of the multivariant playlist at `url`, or returns that URL's error."""
    response = fetch_url(url)
    if response.status != 200:
        return response
    return fetch_url(urllib.parse.urljoin(url, response.body.decode().split()[-1]))


def decode_hls(url: str, *output_options: object) -> tuple[int, int]:
    """Decodes `url` with stock ffmpeg, and returns its numbers of video and audio frames."""
    result = run_program(
        *("ffmpeg", "-v", "error", "-xerror", "-i", url, *output_options),
        *("-fps_mode", "passthrough", "-s", "64x36", "-f", "framecrc", "-"),
    )
    assert result.stderr == ""
    stream_indices = [line[0] for line in result.stdout.splitlines()]
    return stream_indices.count("0"), stream_indices.count("1")


class GatewaySite:
    def __init__(self, site: Site, **gateway_settings: Any) -> None:
        self.crew, *self.poles = site.add_chain()
        for index, pole in enumerate(self.poles):
            pole.config["position"] = [50 * index, 10 * (index % 2)]
        self.gateway = self.poles[-1]
        self.url = self.gateway.enable_gateway(web_root=WEB_ROOT, **gateway_settings)
        self.gateway.config["operator_token_sha256"] = OPERATOR_TOKEN_DIGEST
        site.start()

    def publish_clip(self) -> None:
        self.crew.publish_clip(CLIP, "--title", CLIP_TITLE)
        self.gateway.wait_for_name(CLIP)

    def start_camera(self, video: Path = SAMPLE_VIDEO, *options: object) -> subprocess.Popen[bytes]:
        return self.crew.start_command(
            *("publish", FEED, video, "--live", "--loop"),
            *("--preset", "light", "--title", "Main stage", *options),
        )

    def describe_stream(self, name: str) -> Any:
        return fetch_url(f"{self.url}/api/streams{name}").parse_json()

    def wait_for_segments(self, segment_count: int) -> None:
        wait_until(
            lambda: int(self.describe_stream(FEED).get("published_segment_count", 0))
            >= segment_count,
            f"{segment_count} live segments",
        )


@contextmanager
def run_demo(directory: Path) -> Iterator[dict[str, str]]:
    """Yields the URLs that the demo prints, by label, and checks that it leaves nothing behind."""
    with subprocess.Popen(
        [ROOT / "scripts/demo", "--skip-build"],
        env={**os.environ, "TMPDIR": str(directory)},
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as demo:
        try:
            urls: dict[str, str] = {}
            while "Stock player" not in urls:
                assert demo.stdout and (line := demo.stdout.readline()), "the demo has exited"
                urls.update(re.findall(r"^  (.+?)  .*?(http\S+)", line))
            wait_until(
                lambda: fetch_media_playlist(urls["Stock player"]).body.count(b".m4s") >= 4,
                "4 live segments",
            )
            yield urls
        finally:
            demo.terminate()
    assert demo.returncode == 0
    assert list(directory.iterdir()) == []
    run_program("pgrep", "--session", demo.pid, expected_status=1)
