"""Runs NFD and ndnd's forwarder. NFD's nfdc configures both."""

import json
import subprocess
from itertools import pairwise
from pathlib import Path

from forwarders import UNLIMITED_MBPS, Forwarder, insert_lossy_link
from mesh import SITE_PREFIX, Node, Site
from programs import run_program, wait_until

PACKET_SIZE = 1200
NDND_MAX_THREAD_CAPACITY = 65_535
NFD_CONFIG = """
log {{\ndefault_level ERROR\n}}
tables {{\ncs_max_packets {cache_packet_count}\n}}
face_system {{\nunix {{\npath {socket}\n}}\nudp {{\nport {port}\nmcast no\n}}\n}}
authorizations {{\nauthorize {{\ncertfile any\nprivileges {{\nfaces\nfib\n}}\n}}\n}}
rib {{\nlocalhost_security {{\ntrust-anchor {{\ntype any\n}}\n}}\n}}
"""


def format_nfd_config(socket: Path, port: int, cache_packet_count: int) -> str:
    return NFD_CONFIG.format(socket=socket, port=port, cache_packet_count=cache_packet_count)


def format_ndnd_config(socket: Path, port: int, cache_packet_count: int) -> str:
    faces = {
        "unix": {"socket_path": str(socket)},
        "udp": {"port_unicast": port, "enabled_multicast": False},
        "tcp": {"enabled": False},
        "websocket": {"enabled": False},
    }
    thread_count = 1 + cache_packet_count // NDND_MAX_THREAD_CAPACITY
    tables = {"content_store": {"capacity": cache_packet_count // thread_count}}
    return json.dumps({"faces": faces, "fw": {"threads": thread_count}, "tables": tables})


CONFIG_FORMATTERS = {"nfd": format_nfd_config, "yanfd": format_ndnd_config}


class Peer(Forwarder):
    def __init__(self, site: Site, program: Path, cache_mb: int, index: int) -> None:
        port = 7000 + index
        self.address, self.nfdc = f"127.0.0.1:{port}", program.with_name("nfdc")
        socket, config_path = site.directory / f"peer{index}", site.directory / f"peer{index}.conf"
        config_path.write_text(
            CONFIG_FORMATTERS[program.name](socket, port, cache_mb * 10**6 // PACKET_SIZE)
        )
        self.environment = [
            "env",
            "GOMAXPROCS=1",  # A pole has one core.
            "NDN_CLIENT_PIB=pib-memory:",
            "NDN_CLIENT_TPM=tpm-memory:",
            f"NDN_CLIENT_TRANSPORT=unix://{socket}",
        ]
        arguments = ["-c", config_path] if program.name == "nfd" else [config_path]
        process = site.start_process(
            *self.environment, program, *arguments, stderr=subprocess.DEVNULL
        )
        super().__init__(process.pid, socket)
        wait_until(lambda: self.run_nfdc("face list", expected_status=None) == 0, program.name)

    def run_nfdc(self, command: str, expected_status: int | None = 0) -> int:
        arguments = [*self.environment, self.nfdc, *command.split()]
        return run_program(*arguments, expected_status=expected_status).returncode

    def add_face(self, address: str, is_upstream: bool, is_reliable: bool) -> None:
        reliability = "on" if is_reliable else "off"
        self.run_nfdc(f"face create udp4://{address} permanent reliability {reliability}")
        if is_upstream:
            self.run_nfdc(f"route add {SITE_PREFIX} udp4://{address}")


def start_peer_chain(
    source: Node, program: Path, cache_mb: int, lossy_hop_count: int = 0, loss: float = 0
) -> Peer:
    """Starts one peer beside `source` and one after each lossy hop, and returns the last."""
    site = source.site
    chain = [Peer(site, program, cache_mb, index) for index in range(lossy_hop_count + 1)]
    tunnel = {"listen": site.allocate_address(), "remote": chain[0].address}
    source.config["tunnels"].append({"protocol": "udp", "mbps": UNLIMITED_MBPS, **tunnel})
    chain[0].add_face(tunnel["listen"], is_upstream=True, is_reliable=False)
    for upstream, downstream in pairwise(chain):
        addresses = insert_lossy_link(site, loss, upstream.address, downstream.address)
        upstream.add_face(addresses[0], is_upstream=False, is_reliable=True)
        downstream.add_face(addresses[1], is_upstream=True, is_reliable=True)
    return chain[-1]
