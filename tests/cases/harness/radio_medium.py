"""A shared backbone channel between TUN interfaces, with monitor interfaces that overhear it."""

import fcntl
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess

TUNSETIFF, IFF_TUN = 0x400454CA, 1
IPV6_INFORMATION, MONITOR_INFORMATION = b"\0\0\x86\xdd", b"\0\0\0\4"
# Offsets in an IPv6 packet.
PROTOCOL_OFFSET, DESTINATION_OFFSET, PAYLOAD_OFFSET = 6, 24, 48
# Radiotap with no fields, an 802.11s QoS data header, the mesh control field, LLC and SNAP.
MONITOR_HEADER = (
    bytes.fromhex("0000080000000000 8803") + bytes(36) + bytes.fromhex("aaaa0300000086dd")
)
RELAY_PROCESS_COUNT, UNICAST_ATTEMPT_COUNT = 4, 4
CAPTURE_MISS_RATIO, CAPTURE_CORRUPTION_RATIO = 0.1, 0.001


def open_interface(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN))
    return descriptor


class RadioMedium:
    """Gives each of `nodes` an interface of its name. A frame reaches the other ends of `links`.

    It models loss alone, and no airtime or collisions. A monitor interface also misses
    CAPTURE_MISS_RATIO of the unicasts, and gets CAPTURE_CORRUPTION_RATIO with one altered byte.
    """

    def __init__(self, nodes, links):
        self.nodes = nodes
        self.interfaces = [open_interface(node) for node in nodes]
        self.monitors = [open_interface(f"{node}-monitor") for node in nodes]
        self.neighbors = [
            [nodes.index(link[link[0] == node]) for link in links if node in link] for node in nodes
        ]
        self.loss_ratios = multiprocessing.RawArray("d", len(nodes) ** 2)
        commands = "".join(
            f"link set {node} addrgenmode none txqueuelen 4000\nlink set {node} up\n"
            f"link set {node}-monitor up\naddress add fe80::{index + 1:x}/64 dev {node} nodad\n"
            for index, node in enumerate(nodes)
        )
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        for index in range(RELAY_PROCESS_COUNT):
            descriptors = self.interfaces[index::RELAY_PROCESS_COUNT]
            multiprocessing.Process(
                target=self.relay_frames, args=[descriptors], daemon=True
            ).start()

    def set_loss(self, sender, receiver, ratio):
        index = self.nodes.index(sender) * len(self.nodes) + self.nodes.index(receiver)
        self.loss_ratios[index] = ratio

    def relay_frames(self, descriptors):
        poller = select.epoll()
        for descriptor in descriptors:
            poller.register(descriptor, select.EPOLLIN)
        while True:
            for descriptor, _ in poller.poll():
                packet = os.read(descriptor, 2048)[len(IPV6_INFORMATION) :]
                if packet[PROTOCOL_OFFSET] == socket.IPPROTO_UDP:
                    self.relay_packet(self.interfaces.index(descriptor), packet)

    def relay_packet(self, sender, packet):
        is_broadcast = packet[DESTINATION_OFFSET] == 0xFF
        addressee = packet[DESTINATION_OFFSET + 15] - 1
        for receiver in self.neighbors[sender]:
            loss_ratio = self.loss_ratios[sender * len(self.nodes) + receiver]
            if is_broadcast or receiver == addressee:
                if random.random() >= loss_ratio ** (1 if is_broadcast else UNICAST_ATTEMPT_COUNT):
                    os.write(self.interfaces[receiver], IPV6_INFORMATION + packet)
            elif random.random() >= loss_ratio + CAPTURE_MISS_RATIO:
                copy = bytearray(packet)
                if random.random() < CAPTURE_CORRUPTION_RATIO:
                    copy[random.randrange(PAYLOAD_OFFSET, len(copy))] ^= random.randrange(1, 256)
                os.write(self.monitors[receiver], MONITOR_INFORMATION + MONITOR_HEADER + copy)
