"""Viewers that run in threads, and record what a node or a gateway delivers."""

import contextlib
import re
import threading
import time

from .local_clients import ControlClient
from .web_clients import ChannelClient, PlaybackBuffer, WebSocketClient


class SessionRecorder(threading.Thread):
    """Records the events of one `play_session` call."""

    def __init__(self, node, name):
        super().__init__(daemon=True)
        self.client = ControlClient(node, timeout_s=None)
        self.client.send_request("play_session", name=name)
        self.start_time = time.monotonic()
        self.segments = []  # (arrival time, version, segment number, layer count)
        self.outcome = None
        self.start()

    def run(self):
        version = None
        try:
            while self.outcome is None:
                header, layers = self.client.read_message()
                if "stream" in header:
                    version = header["stream"]["version"]
                elif "segment" in header:
                    self.segments.append(
                        (time.monotonic(), version, header["segment"], len(layers))
                    )
                elif header:
                    self.outcome = header
        except OSError as error:
            self.outcome = {"disconnected": str(error)}

    def close_session(self):
        self.client.__exit__()

    def compute_stall_s(self):
        """Returns how long a player that starts with the first segment has had nothing to play."""
        arrivals = [segment[0] for segment in self.segments] + (
            [] if self.outcome else [time.monotonic()]
        )
        due_time, stall_s = arrivals[0] if self.segments else self.start_time, 0.0
        for arrival in arrivals:
            stall_s += max(arrival - due_time, 0)
            due_time = max(due_time, arrival) + 2
        return stall_s

    def format_history(self):
        events = " ".join(
            f"{arrival - self.start_time:.1f}s:#{number}/{layer_count}"
            for arrival, _, number, layer_count in self.segments
        )
        return f"{events} outcome={self.outcome}"


class ChannelViewer(ChannelClient):
    """Watches `name` as a page does, and reports its modelled buffer twice a second."""

    def __init__(self, site, node, name, source_address=None, **subscription):
        self.playback = PlaybackBuffer()
        super().__init__(site, node, source_address)
        self.send_status(
            state="starting", request=1, segment=-1, watch={"name": name, **subscription}
        )
        threading.Thread(target=self.report_status, daemon=True).start()

    def handle_text(self, message):
        super().handle_text(message)
        if message["type"] == "segment":
            self.playback.add_segment(message)

    def is_playing(self):
        return self.playback.end_time > time.monotonic()

    def is_refused(self):
        messages = self.list_messages("segment", "error")
        return bool(messages) and messages[-1].get("code") == "over_capacity"

    def report_status(self):
        with contextlib.suppress(OSError):
            while not self.is_closed:
                time.sleep(0.5)
                self.send_status(**self.playback.get_status())


class PositionRecorder:
    """Records the (version, segment) pairs that play_stream() receives.

    `ending` stays None until the node ends the playback. `exception` reports a client failure.
    """

    def __init__(self, site, node, name, **options):
        self.site, self.node, self.name, self.options = site, node, name, options
        self.positions, self.ending, self.exception = [], None, None
        threading.Thread(target=self.run_thread, daemon=True).start()

    def run_thread(self):
        try:
            self.ending = self.play_stream()
        except Exception as exception:
            self.exception = exception

    def format_summary(self):
        ranges = []
        for version, segment in self.positions:
            if ranges and ranges[-1][0] == version and ranges[-1][2] == segment - 1:
                ranges[-1][2] = segment
            else:
                ranges.append([version, segment, segment])
        text = ", ".join(f"v={version} {first}-{last}" for version, first, last in ranges)
        return (
            f"{type(self).__name__} on {self.node}: [{text}]"
            f" ending={self.ending} exception={self.exception!r}"
        )


class SessionViewer(PositionRecorder):
    def play_stream(self):
        with ControlClient(self.node, timeout_s=60) as client:
            client.send_request("play_session", name=self.name)
            while True:
                header, payloads = client.read_message()
                if "stream" in header:
                    version = header["stream"]["version"]
                if payloads:
                    self.positions.append((version, header["segment"]))
                if "result" in header or "error" in header:
                    return header.get("error", {}).get("code", "end")


class HlsViewer(PositionRecorder):
    """Reloads the media playlist once per target duration, as RFC 8216 specifies."""

    def play_stream(self):
        media_path = (
            self.options.get("media_path")
            or self.site.fetch_path(self.node, f"/hls{self.name}/index.m3u8")[2]
            .decode()
            .split()[-1]
        )
        self.playlists = []
        while True:
            status, _, body = self.site.fetch_path(self.node, media_path)
            self.playlists.append((status, body.decode()))
            for version, segment in re.findall(r"/v=(\d+)/(\d+)\.m4s", body.decode()):
                if (int(version), int(segment)) not in self.positions:
                    self.positions.append((int(version), int(segment)))
            if b"#EXT-X-ENDLIST" in body:
                return "end"
            time.sleep(2)


class PageViewer(PositionRecorder):
    def play_stream(self):
        playback = PlaybackBuffer(self.options.get("segment", -1))
        with WebSocketClient(self.site.get_gateway_host(self.node)) as client:
            client.send_status(
                state="starting",
                request=1,
                segment=playback.next_segment,
                catalog="",
                watch={"name": self.name, "is_live": self.options.get("is_live", True)},
            )
            reported_at = time.monotonic()
            while True:
                if time.monotonic() > reported_at + 1:
                    reported_at = time.monotonic()
                    client.send_status(**playback.get_status())
                message = client.read_message(0.5)
                if not isinstance(message, dict):
                    continue
                if message["type"] == "stream":
                    version = message["stream"]["version"]
                elif message["type"] == "segment":
                    self.positions.append((version, message["number"]))
                    playback.add_segment(message)
                elif message["type"] == "end":
                    return "end"
                elif message["type"] == "error" and message["code"] in (
                    "withdrawn",
                    "invalid_input",
                ):
                    return message["code"]
