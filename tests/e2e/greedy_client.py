"""One phone that reads segments slowly, by HTTP and on channels, and lists the catalogue in a loop.

Usage: greedy_client.py GATEWAY_ADDRESS VERSIONED_NAME. It runs until its standard input ends, and
then prints the bytes that it received for each kind of request.
"""

import json
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import suppress

SLOW_BYTES_PER_SECOND = 12_000
UPGRADE_HEADERS = (
    "Connection: Upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA=="
)

gateway_address, versioned_name = sys.argv[1:]
received_bytes: Counter[str] = Counter()


def send_request(connection: socket.socket, path: str, headers: str = "Connection: close") -> None:
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: pole\r\n{headers}\r\n\r\n".encode())


def open_subscription(connection: socket.socket) -> None:
    send_request(connection, "/channel", UPGRADE_HEADERS)
    connection.recv(1200)
    status = {"state": "starting", "request": 1, "segment": -1, "buffer_ms": 0, "waited_ms": 0}
    text = json.dumps({**status, "watch": {"name": versioned_name, "max_layers": 4}}).encode()
    # A final text frame with a 16-bit length and a masking key of zero (RFC 6455, section 5.2).
    connection.sendall(b"\x81\xfe" + len(text).to_bytes(2, "big") + bytes(4) + text)


def repeat_request(kind: str, path: str) -> None:
    while True:
        # The gateway may reset a connection that is this slow.
        with socket.socket() as connection, suppress(ConnectionError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect((gateway_address, 80))
            if kind == "channel":
                open_subscription(connection)
            else:
                send_request(connection, path)
            while data := connection.recv(1200):
                received_bytes[kind] += len(data)
                if kind != "catalog":
                    time.sleep(len(data) / SLOW_BYTES_PER_SECOND)


for index in range(8):
    paths = {
        "segment": f"/hls{versioned_name}/{index % 4}.m4s?wait_ms=2000",
        "channel": "/channel",
        "catalog": "/api/catalog?offset=4000",
    }
    for request in paths.items():
        threading.Thread(target=repeat_request, args=request, daemon=True).start()
sys.stdin.read()
print(json.dumps(received_bytes))
