"""Clients of a daemon's control socket and NDN socket (docs/reference)."""

import contextlib
import io
import json
import os
import socket

from .case import require_condition
from .tlv import encode_element, encode_name, read_elements

LAYER_KBPS = [300, 450, 750, 1500]


class LocalClient(contextlib.AbstractContextManager):
    """A connection to the Unix socket at `path`. Leaving its context ends a blocked read."""

    def __init__(self, path, timeout_s):
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.settimeout(timeout_s)
        self.connection.connect(path)
        self.elements = read_elements(self.connection.makefile("rb"))

    def __exit__(self, *_):
        with contextlib.suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)
        self.connection.close()


class ControlClient(LocalClient):
    def __init__(self, node, timeout_s=30):
        super().__init__(f"{node}.sock", timeout_s)

    def read_message(self):
        if (message := next(self.elements, None)) is None:
            raise ConnectionResetError("the daemon closed the control connection")
        header, *attachments = (value for _, value in read_elements(io.BytesIO(message[1])))
        return json.loads(header), attachments

    def send_request(self, method, attachments=(), **parameters):
        body = encode_element(
            129, json.dumps({"protocol": 1, "method": method, **parameters}).encode()
        )
        body += b"".join(encode_element(130, attachment) for attachment in attachments)
        self.connection.sendall(encode_element(128, body))

    def call_method(self, method, attachments=(), **parameters):
        self.send_request(method, attachments, **parameters)
        return self.read_message()

    def get_result(self, method, attachments=(), **parameters):
        reply, _ = self.call_method(method, attachments, **parameters)
        require_condition("result" in reply, f"{method} failed: {reply}")
        return reply["result"]

    def start_publication(
        self, name, kind, layer_kbps=LAYER_KBPS, retention_s=None, media_parameters=()
    ):
        description = dict(
            name=name,
            version=0,
            revision=0,
            kind=kind,
            title="",
            origin="0" * 16,
            layer_kbps=layer_kbps,
            segment_count=None,
            duration=0,
            published_at=0,
            retain_until=None,
            media_parameters=media_parameters,
            cut=None,
        )
        self.get_result("start_publication", description=description, retention=retention_s)


class NdnClient(LocalClient):
    def __init__(self, node, timeout_s=5):
        super().__init__(f"{node}.ndn", timeout_s)

    def send_interest(self, uri, is_discovery=False):
        selectors = encode_element(33, b"") + encode_element(18, b"") if is_discovery else b""
        self.connection.sendall(
            encode_element(5, encode_name(uri) + selectors + encode_element(10, os.urandom(4)))
        )

    def register_prefix(self, prefix):
        ((_, components),) = read_elements(io.BytesIO(encode_name("/localhost/nfd/rib/register")))
        components += encode_element(8, encode_element(104, encode_name(prefix)))
        self.connection.sendall(
            encode_element(5, encode_element(7, components) + encode_element(10, os.urandom(4)))
        )
        require_condition(self.read_reply()[0] == "data", "rib/register has no response")

    def read_reply(self):
        """Returns ("data", fields by type), ("nack", reason) or ("timeout", None)."""
        try:
            packet_type, value = next(self.elements)
        except TimeoutError:
            return "timeout", None
        fields = dict(read_elements(io.BytesIO(value)))
        if packet_type == 6:
            return "data", fields
        return "nack", {50: "Congestion", 100: "Duplicate", 150: "NoRoute"}[fields[800][-1]]


def express_interest(node, uri, is_discovery=False):
    with NdnClient(node) as client:
        client.send_interest(uri, is_discovery)
        return client.read_reply()
