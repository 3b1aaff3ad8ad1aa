"""HTTP and WebSocket clients of a gateway."""

import base64
import contextlib
import http.client
import json
import os
import re
import socket
import threading
import time
from dataclasses import dataclass
from typing import NamedTuple

HTTP_PORT = 8080
OPCODE_TEXT, OPCODE_BINARY, OPCODE_CLOSE, OPCODE_PING, OPCODE_PONG = 1, 2, 8, 9, 10


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self):
        return json.loads(self.body)


def send_http_request(host, path, timeout_s, headers=None, source_address=None, method="GET"):
    connection = http.client.HTTPConnection(
        host, HTTP_PORT, timeout=timeout_s, source_address=source_address and (source_address, 0)
    )
    with contextlib.closing(connection):
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


@dataclass
class Playlist:
    text: str
    first_sequence: int
    map_uri: str
    uris: list
    has_ended: bool

    def get_end_sequence(self):
        return self.first_sequence + len(self.uris)

    def get_live_edge(self):
        """Returns the version and the segment number of the last URI."""
        version, segment = re.search(r"/v=(\d+)/(\d+)\.m4s", self.uris[-1]).groups()
        return int(version), int(segment)


def find_numbering_difference(first, second, max_shift=1):
    """Describes live edges that differ by over one segment, or numbers by over `max_shift`.

    The two are compared apart, because a segment can be published between the two requests.
    """
    (first_version, first_edge), (second_version, second_edge) = (
        playlist.get_live_edge() for playlist in (first, second)
    )
    edge_difference = second_edge - first_edge
    shift = second.get_end_sequence() - first.get_end_sequence() - edge_difference
    if first_version != second_version or abs(edge_difference) > 1 or abs(shift) > max_shift:
        return " and ".join(
            f"{playlist.uris[-1]} has number {playlist.get_end_sequence() - 1}"
            for playlist in (first, second)
        )


def parse_playlist(body):
    text = body.decode()
    return Playlist(
        text,
        int(re.search(r"MEDIA-SEQUENCE:(\d+)", text)[1]),
        re.search(r'MAP:URI="(.*?)"', text)[1],
        [line for line in text.splitlines() if not line.startswith("#")],
        "#EXT-X-ENDLIST" in text,
    )


class WebSocketClient(contextlib.AbstractContextManager):
    def __init__(self, host, source_address=None, path="/channel"):
        self.socket = socket.create_connection(
            (host, HTTP_PORT), 60, source_address and (source_address, 0)
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        key = base64.b64encode(os.urandom(16)).decode()
        self.socket.sendall(
            f"GET {path} HTTP/1.1\r\nHost: {host}:{HTTP_PORT}\r\nUpgrade: websocket\r\n"
            f"Connection: Upgrade\r\nSec-WebSocket-Key: {key}\r\n"
            "Sec-WebSocket-Version: 13\r\n\r\n".encode()
        )
        self.buffer, self.fragments, self.opcode = bytearray(), b"", 0
        self.send_lock = threading.Lock()
        while b"\r\n\r\n" not in self.buffer:
            self.receive_bytes()
        head, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
        if b" 101 " not in head:
            raise ConnectionRefusedError(f"the upgrade of {path} failed: {head.decode()}")
        self.socket.settimeout(None)

    def __exit__(self, *_):
        self.close()

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    def receive_bytes(self):
        if not (data := self.socket.recv(1 << 16)):
            raise ConnectionResetError("the gateway closed the WebSocket")
        self.buffer += data

    def send_frame(self, opcode, payload):
        size = len(payload)
        length = bytes([128 + size]) if size < 126 else b"\xfe" + size.to_bytes(2, "big")
        with self.send_lock:
            self.socket.sendall(bytes([128 + opcode]) + length + bytes(4) + payload)

    def send_status(self, **status):
        self.send_frame(OPCODE_TEXT, json.dumps(status).encode())

    def take_frame(self):
        """Returns the first byte and the payload of the buffer's first frame, if it is complete."""
        if len(self.buffer) < 2:
            return None
        size, offset = self.buffer[1] & 127, 2
        if size > 125:
            offset = 4 if size == 126 else 10
            size = int.from_bytes(self.buffer[2:offset], "big")
        if len(self.buffer) < offset + size:
            return None
        frame = self.buffer[0], bytes(self.buffer[offset : offset + size])
        del self.buffer[: offset + size]
        return frame

    def read_message(self, timeout_s):
        """Returns a dict, bytes, or None after `timeout_s`. Echoes receipts and answers pings."""
        self.socket.settimeout(timeout_s)
        while True:
            try:
                while not (frame := self.take_frame()):
                    self.receive_bytes()
            except TimeoutError:
                return None
            flags, body = frame
            if flags & 15 == OPCODE_CLOSE:
                raise ConnectionResetError("the gateway sent a close frame")
            if flags & 15 == OPCODE_PING:
                self.send_frame(OPCODE_PONG, body)
                continue
            self.opcode = flags & 15 or self.opcode
            self.fragments += body
            if not flags & 128:
                continue
            body, self.fragments = self.fragments, b""
            if self.opcode == OPCODE_BINARY:
                return body
            if (message := json.loads(body)).get("type") != "receipt":
                return message
            self.send_frame(OPCODE_TEXT, body)


class ChannelClient(WebSocketClient):
    """With `should_read`, a thread records the pole's text messages and their arrival times."""

    def __init__(self, site, node, source_address=None, path="/channel", should_read=True):
        super().__init__(site.get_gateway_host(node), source_address, path)
        self.messages, self.is_closed = [], False
        if should_read:
            threading.Thread(target=self.record_messages, daemon=True).start()

    def record_messages(self):
        with contextlib.suppress(OSError):
            while True:
                if isinstance(message := self.read_message(None), dict):
                    self.handle_text({**message, "time": time.monotonic()})
        self.is_closed = True

    def handle_text(self, message):
        self.messages.append(message)

    def list_messages(self, *message_types):
        return [message for message in self.messages if message["type"] in message_types]


class PlaybackBuffer:
    """Models the buffer of a page that plays each segment for 2 s, and each quarter for 0.5 s."""

    def __init__(self, next_segment=-1):
        self.next_segment, self.end_time, self.has_started = next_segment, time.monotonic(), False
        self.next_quarter = 0

    def add_segment(self, message):
        first_quarter, end_quarter = message.get("quarters", (0, 4))
        start_time = max(0 if message["is_jump"] else self.end_time, time.monotonic())
        self.end_time, self.has_started = start_time + (end_quarter - first_quarter) / 2, True
        self.next_segment, self.next_quarter = divmod(4 * message["number"] + end_quarter, 4)

    def get_status(self):
        """Returns the fields of the page's status message."""
        buffer_ms = int(1000 * (self.end_time - time.monotonic()))
        return dict(
            state="playing" if buffer_ms > 0 else "stalled" if self.has_started else "starting",
            request=1,
            segment=self.next_segment,
            buffer_ms=max(buffer_ms, 0),
            waited_ms=max(-buffer_ms, 0),
        ) | ({"quarter": self.next_quarter} if self.next_quarter else {})
