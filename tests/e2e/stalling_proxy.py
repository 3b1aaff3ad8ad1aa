"""TCP proxies whose downlink stalls as TCP does after a retransmission timeout."""

import re
import socket
import threading
import time

from counting_proxy import CountingProxy
from mesh import Site

# The mean rate is 520 kbps, which exceeds the base layer's 300.
BYTES_PER_SECOND = 1_000_000 // 8
PERIOD_S = 2.5
STALL_S = 1.2
PACKET_SIZE = 1400


class StallingProxy(CountingProxy):
    def __init__(self, site: Site, target: tuple[str, int]) -> None:
        self.lock = threading.Lock()
        self.idle_at = 0.0
        super().__init__(site, target)

    def send_downstream(self, client: socket.socket, data: bytes) -> None:
        with self.lock:
            self.idle_at = max(self.idle_at, time.monotonic())
        for offset in range(0, len(data), PACKET_SIZE):
            packet = data[offset : offset + PACKET_SIZE]
            # The schedule is absolute, so a late thread does not lower the rate.
            with self.lock:
                self.idle_at += max(0.0, STALL_S - self.idle_at % PERIOD_S)
                self.idle_at += len(packet) / BYTES_PER_SECOND
                delay = self.idle_at - time.monotonic()
            time.sleep(max(0.0, delay))
            client.sendall(packet)


class SegmentDelayingProxy(CountingProxy):
    """Once `is_armed` is set, delays the next segment's header by 2.3 s and its body by 6.6 s."""

    def __init__(self, site: Site, target: tuple[str, int]) -> None:
        self.is_armed = False
        self.delayed_client: socket.socket | None = None
        self.delayed_body = b""
        self.lock = threading.Lock()
        super().__init__(site, target)

    def send_downstream(self, client: socket.socket, data: bytes) -> None:
        with self.lock:
            if self.delayed_client is not None:
                # Other connections get nothing, since they would replace the delayed one.
                if client is self.delayed_client:
                    self.delayed_body += data
            elif self.is_armed and (header := re.search(rb'{"type":"segment".*?}', data)):
                self.is_armed = False
                self.delayed_client, self.delayed_body = client, data[header.end() :]
                # This thread must read the whole body before the pole resets the connection.
                arguments = (client, data[: header.end()])
                threading.Thread(target=self.send_segment, args=arguments, daemon=True).start()
            else:
                client.sendall(data)

    def send_segment(self, client: socket.socket, header: bytes) -> None:
        # Segments are 2 s apart, and a stalled page closes a connection that is silent for 5 s.
        time.sleep(2.3)
        client.sendall(header)
        time.sleep(4.3)
        with self.lock:
            self.delayed_client = None
            client.sendall(self.delayed_body)
