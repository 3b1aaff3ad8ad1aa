"""Summarizes the frames of all mac80211_hwsim radios, inside the Wi-Fi guest."""

import socket
import threading
import time
from typing import Any

from programs import run_program


def open_monitor_socket() -> socket.socket:
    """Each packet of the result is a radiotap header and an 802.11 frame."""
    so_rcvbufforce, all_protocols = 33, 3
    run_program("ip", "link", "set", "hwsim0", "up")
    monitor = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    monitor.setsockopt(socket.SOL_SOCKET, so_rcvbufforce, 32 << 20)
    monitor.bind(("hwsim0", all_protocols))
    return monitor


class AirCapture:
    def __init__(self) -> None:
        self.last_times: dict[tuple[int, float, bool], float] = {}
        threading.Thread(target=self.read_frames, args=[open_monitor_socket()], daemon=True).start()

    def read_frames(self, monitor: socket.socket) -> None:
        beacon, probe_request, acknowledgement = 0x80, 0x40, 0xD4
        while True:
            packet = monitor.recv(64)
            frame_type = packet[int.from_bytes(packet[2:4], "little")]
            # Only phones send probe requests. An acknowledgement has another radiotap layout.
            if frame_type not in (probe_request, acknowledgement):
                frequency = int.from_bytes(packet[18:20], "little")
                self.last_times[frequency, packet[17] / 2, frame_type == beacon] = time.monotonic()

    def take_frames(self) -> list[dict[str, Any]]:
        """Returns each kind of frame since the previous call, with the time of the last one."""
        last_times, self.last_times = self.last_times, {}
        return [
            {"frequency": frequency, "mbps": mbps, "is_beacon": is_beacon, "last_time": last_time}
            for (frequency, mbps, is_beacon), last_time in last_times.copy().items()
        ]
