"""A TCP proxy whose downlink is slow, and stalls as TCP does after a retransmission timeout."""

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
