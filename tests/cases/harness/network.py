"""Links and their faults, within the script's network namespace."""

import heapq
import itertools
import json
import random
import select
import socket
import subprocess
import threading
import time


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def set_input_rules(table, rules):
    """Atomically replaces the nftables rules that `table` applies to each received packet."""
    script = (
        f"table inet {table}\ndelete table inet {table}\ntable inet {table} {{\n"
        f"chain input {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class UdpProxy(threading.Thread):
    """Relays a UDP tunnel. Index 0 of each list is the direction from the first node."""

    def __init__(self, proxy_addresses, node_addresses, delay_s=0.0):
        super().__init__(daemon=True)
        self.node_addresses = node_addresses
        self.delay_s = delay_s
        self.jitter_s = self.loss_ratio = self.duplication_ratio = self.corruption_ratio = 0.0
        self.is_blocked = [False, False]
        self.max_datagram_size = 65536
        self.byte_counts = [0, 0]
        self.is_stopped = False
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in proxy_addresses]
        for proxy_socket, address in zip(self.sockets, proxy_addresses):
            proxy_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            proxy_socket.bind(address)
        self.start()

    def run(self):
        queue, sequence = [], itertools.count()
        while not self.is_stopped:
            timeout_s = min(max(queue[0][0] - time.monotonic(), 0), 0.1) if queue else 0.1
            for source in select.select(self.sockets, [], [], timeout_s)[0]:
                direction = self.sockets.index(source)
                datagram = bytearray(source.recv(65536))
                self.byte_counts[direction] += len(datagram)
                if (
                    self.is_blocked[direction]
                    or len(datagram) > self.max_datagram_size
                    or random.random() < self.loss_ratio
                ):
                    continue
                if random.random() < self.corruption_ratio:
                    datagram[
                        random.randrange(min(len(datagram), random.choice([40, 2000])))
                    ] ^= random.randrange(1, 256)
                for _ in range(1 + (random.random() < self.duplication_ratio)):
                    due_time = time.monotonic() + self.delay_s + random.random() * self.jitter_s
                    heapq.heappush(queue, (due_time, next(sequence), 1 - direction, datagram))
            while queue and queue[0][0] <= time.monotonic():
                _, _, index, datagram = heapq.heappop(queue)
                self.sockets[index].sendto(datagram, self.node_addresses[index])


class Bridge:
    """A bridge in the script's network namespace. Each attached node has a namespace of its own."""

    def __init__(self, site, name):
        self.site, self.name = site, name
        run_ip(f"link add {name} up type bridge mcast_snooping 0")

    def add_node(self, node, link):
        """Gives `node` an interface on this bridge, which is a face unless `link` is None."""
        if node not in self.site.command_prefixes:
            self.site.command_prefixes[node] = self.site.create_namespace()
            self.run_in_node(node, "sysctl -qw net.ipv6.conf.default.accept_dad=0")
        if link:
            self.site.add_face(node, "interfaces", name=self.name, link=link)
        self.create_interface(node)

    def run_in_node(self, node, command):
        return subprocess.check_output(
            [*self.site.command_prefixes[node], *command.split()], text=True
        )

    def create_interface(self, node, mac_generation=0):
        """The MAC address, and so the link-local address, depends on `mac_generation`."""
        index = self.site.nodes.index(node)
        run_ip(
            f"link add {self.name}p{index} up master {self.name} type veth peer name {self.name}"
            f" address 02:00:00:00:{mac_generation:02x}:{index + 1:02x}"
            f" netns {self.site.command_prefixes[node][-1]}"
        )
        self.run_in_node(node, f"ip link set {self.name} up")

    def delete_interface(self, node):
        self.run_in_node(node, f"ip link delete {self.name}")

    def read_sent_bytes(self, node):
        link = json.loads(self.run_in_node(node, f"ip -json -statistics link show {self.name}"))[0]
        return link["stats64"]["tx"]["bytes"]
