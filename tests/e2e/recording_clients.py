"""Clients that record each request that they make and all that they get back."""

import hashlib
import json
import re
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http.client import HTTPException
from pathlib import Path
from typing import Any

from gateway_site import fetch_media_playlist, fetch_url
from mesh import Node
from session import encode_request, send_request

FETCH_TIMEOUT = 3


@dataclass
class Delivery:
    received_at: float
    segment: int
    layer_count: int
    digests: list[str] = field(default_factory=list)
    hls_fragment: bytes = b""
    is_in_export: bool = False


@dataclass
class Request:
    client: str
    node: str
    name: str
    started_at: float
    ended_at: float = float("inf")
    error: str = ""
    requested_segment: int | None = None
    deliveries: list[Delivery] = field(default_factory=list)
    gaps: list[Any] = field(default_factory=list)

    def add_layers(self, segment: int, layers: list[bytes]) -> None:
        digests = [hashlib.sha256(layer).hexdigest() for layer in layers]
        self.deliveries.append(Delivery(time.monotonic(), segment, len(layers), digests))


def read_raw_segments(directory: Path) -> dict[int, list[bytes]]:
    """Reads the output of `get --raw`."""
    segments: dict[int, list[bytes]] = {}
    for path in sorted(directory.glob("*.layer?")):
        segments.setdefault(int(path.stem), []).append(path.read_bytes())
    return segments


class RecordingClients:
    def __init__(self) -> None:
        self.requests: list[Request] = []

    @contextmanager
    def record_request(self, client: str, node: Node, name: str) -> Iterator[Request]:
        request = Request(client, node.label, name, time.monotonic())
        self.requests.append(request)
        try:
            yield request
        except (OSError, HTTPException) as error:
            request.error = f"disconnected: {error!r}"
        request.ended_at = time.monotonic()

    def call_method(self, method: str, node: Node, name: str, **parameters: int) -> None:
        with self.record_request(method, node, name) as request:
            request.requested_segment = parameters.get("segment")
            for header, layers in send_request(
                node, encode_request(method, name=name, **parameters)
            ):
                if layers:
                    request.add_layers({**parameters, **header}["segment"], layers)
                if "error" in header or "result" in header:
                    request.error = header.get("error", {}).get("code", "")
                    return
            raise ConnectionResetError("the daemon closed the connection before its reply")

    def play_session(self, node: Node, name: str) -> None:
        self.call_method("play_session", node, name)

    def fetch_segment(self, node: Node, name: str) -> None:
        self.call_method(
            *("fetch_segment", node, name),
            segment=len(self.requests) % 3,
            layer_count=4,
            is_playback=True,
            timeout=FETCH_TIMEOUT,
        )

    def run_get(self, node: Node, name: str) -> None:
        with (
            self.record_request("get", node, name) as request,
            tempfile.TemporaryDirectory(dir=node.directory) as directory,
        ):
            output_directory = Path(directory) / "layers"
            options = ["--raw", output_directory, "--last", 4, "--timeout", FETCH_TIMEOUT]
            result = node.run_json("get", name, *options, expected_status=None)
            request.error = result.get("error", {}).get("code", "")
            for segment, layers in read_raw_segments(output_directory).items():
                request.add_layers(segment, layers)

    def run_export(self, node: Node, name: str) -> None:
        """Records the whole file as the fragment of each segment that is not in a listed gap."""
        with (
            self.record_request("export", node, name) as request,
            tempfile.TemporaryDirectory(dir=node.directory) as directory,
        ):
            path = Path(directory) / "export.mkv"
            options = ["-o", path, "--copy", "--layers", 1, "--timeout", FETCH_TIMEOUT, "--json"]
            process = node.run_command("export", name, *options, expected_status=None)
            result = json.loads(process.stdout)
            request.error = result.get("error", {}).get("code", "")
            request.gaps = result.get("gaps", [])
            assert process.returncode == (1 if request.error else 3 if request.gaps else 0)
            assert path.exists() != bool(request.error)
            missing = {
                gap["first_segment"] + offset
                for gap in request.gaps
                for offset in range(gap["segment_count"] or 0)
            }
            contents = b"" if request.error else path.read_bytes()
            request.deliveries = [
                Delivery(time.monotonic(), segment, 1, [], contents, is_in_export=True)
                for segment in range(result.get("segment_count", 0) + len(missing))
                if segment not in missing
            ]

    def play_hls(self, node: Node, name: str) -> None:
        """Fetches the playlist and its last two segments."""
        url = f"http://{node.config['gateway']['listen']}"
        with self.record_request("hls", node, name) as request:
            response = fetch_media_playlist(f"{url}/hls{name}/index.m3u8")
            entries = re.findall(r"^(/.*/(\d+)\.m4s.*)$", response.body.decode(), re.MULTILINE)
            for path, segment in entries[-2:]:
                if (response := fetch_url(url + path)).status != 200:
                    break
                layer_count = int(response.headers["Ridgecast-Layers"])
                request.deliveries.append(
                    Delivery(time.monotonic(), int(segment), layer_count, [], response.body)
                )
            if response.status != 200:
                request.error = f"HTTP {response.status}"
