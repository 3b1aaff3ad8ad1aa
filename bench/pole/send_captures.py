#!/usr/bin/python3
"""Sends what a monitor interface would capture of other poles' symbols, as aggregates."""

import argparse
import socket
import struct
import time

AGGREGATE_FRAME_COUNT = 8
LINK_PORT = 56363
SYMBOL_SIZE = 1400


def encode_element(element_type: int, value: bytes) -> bytes:
    return (
        b"".join(
            bytes([number]) if number < 253 else struct.pack(">BH", 253, number)
            for number in (element_type, len(value))
        )
        + value
    )


def build_monitor_frame() -> bytes:
    """Returns a symbol of layer 1 of an unknown stream, in the headers of monitor_frame.hpp."""
    block_symbol, fragment, lp_packet = 860, 80, 100
    header = encode_element(block_symbol, struct.pack(">QIBBB", 1, 1, 1, 1, 1 << 6 | 32))
    payload = encode_element(lp_packet, header + encode_element(fragment, bytes(SYMBOL_SIZE)))
    udp = struct.pack(">HHHH", LINK_PORT, LINK_PORT, 8 + len(payload), 0) + payload
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, f"fe80::{host}") for host in (1, 2))
    packet = struct.pack(">IHBB", 6 << 28, len(udp), socket.IPPROTO_UDP, 1) + addresses + udp
    # Ethernet takes the padding for a length of 0, and so gives the frame mac80211's protocol.
    radiotap = struct.pack("<HHI8x", 0, 16, 0)
    return radiotap + struct.pack(">H30x6xQ", 0x8803, 0xAAAA_0300_0000_86DD) + packet


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface", help="the veth peer of the monitor interface")
    parser.add_argument("frame_rate", type=float, help="frames a second")
    options = parser.parse_args()
    frame = build_monitor_frame()
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind((options.interface, 0))
        due_at = time.monotonic()
        while True:
            due_at += AGGREGATE_FRAME_COUNT / options.frame_rate
            time.sleep(max(due_at - time.monotonic(), 0))
            for _ in range(AGGREGATE_FRAME_COUNT):
                sender.send(frame)


if __name__ == "__main__":
    main()
