"""Poles whose gateways serve phones in other network namespaces, through a rate-limited link."""

import json
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from browser import WEB_ROOT, Page
from gateway_site import FEED
from mesh import Node, Site
from namespaces import Network, run_ip
from programs import ROOT, SAMPLE_VIDEO, run_program, wait_until

# As on a provisioned site, every pole has the same addresses.
GATEWAY_ADDRESS = "10.0.0.1"
GATEWAY_MAC_ADDRESS = "02:00:00:00:00:01"
GATEWAY_URL = f"http://{GATEWAY_ADDRESS}"
# A full Ethernet frame carries 1,448 bytes of a TCP stream.
TCP_PAYLOAD_RATIO = 1448 / 1514


@dataclass
class Phone:
    command_prefix: list[str]
    port: str


@dataclass
class ViewerResult:
    """One line of the output of tests/web/crowd.mjs."""

    was_refused: bool
    tapped_at_s: float
    startup_s: float | None
    watched_s: float
    frozen_s: float
    max_delay_s: float
    # How long the client's own thread stalled, which is the host's fault and not the pole's.
    max_timer_lag_s: float
    segment_count: int
    # For a page, each segment's header with its arrival time and the buffer at that time.
    segments: list[dict[str, float]]

    def has_started_in_time(self) -> bool:
        return self.startup_s is not None and self.startup_s <= 2

    def is_admitted(self) -> bool:
        return self.has_started_in_time() or not self.was_refused

    def is_good(self) -> bool:
        """The definition of a good session in docs/reference/scenarios.md."""
        is_smooth = self.frozen_s <= 0.01 * self.watched_s
        is_timely = self.has_started_in_time() and self.max_delay_s <= 8
        return is_timely and is_smooth and not self.was_refused


class AccessSite:
    """A publisher and three poles. Each of the first `gateway_count` has a bridge as its cell."""

    def __init__(
        self, site: Site, link_mbps: float, unicast_mbps: float = 150, gateway_count: int = 1
    ) -> None:
        self.site = site
        self.crew = site.add_publisher()
        self.poles = [site.add_pole() for _ in range(3)]
        self.network = Network(site)
        self.network.add_link(self.crew, *self.poles)
        self.phone_count = 0
        for pole in self.poles[:gateway_count]:
            self.add_cell(pole, link_mbps)
            pole.config["gateway"] = {"listen": f"{GATEWAY_ADDRESS}:80", "web_root": WEB_ROOT}
            pole.config["interfaces"].append(
                {"name": "ap0", "link": "access", "unicast_mbps": unicast_mbps}
            )
        site.start()

    def add_cell(self, pole: Node, link_mbps: float) -> None:
        run_ip(self.network.switch_prefix, f"link add {pole.label} up type bridge")
        self.add_port(f"{pole.label}-ap", pole, pole.command_prefix, "ap0")
        run_ip(pole.command_prefix, f"link set ap0 address {GATEWAY_MAC_ADDRESS} gso_max_segs 1")
        run_ip(pole.command_prefix, f"address add {GATEWAY_ADDRESS}/16 dev ap0")
        # A pole has Debian's congestion control, whatever this host's default is.
        run_ip(pole.command_prefix, "route replace 10.0.0.0/16 dev ap0 congctl cubic")
        queue = f"tbf rate {link_mbps}mbit burst 32k latency 100ms"
        run_program(
            *pole.command_prefix, "/usr/sbin/tc", *f"qdisc add dev ap0 root {queue}".split()
        )

    def add_port(self, port: str, pole: Node, command_prefix: list[str], interface: str) -> None:
        peer = f"peer name {interface} netns {command_prefix[-1]}"
        run_ip(
            self.network.switch_prefix, f"link add {port} up master {pole.label} type veth {peer}"
        )
        for name in ("lo", interface):
            run_ip(command_prefix, f"link set {name} up")

    def add_phone(self) -> Phone:
        """Returns a phone in the first pole's cell."""
        self.phone_count += 1
        prefix = self.network.create_namespace(*self.network.switch_prefix, "unshare", "--net")
        phone = Phone(prefix, f"phone{self.phone_count}")
        self.add_port(phone.port, self.poles[0], prefix, "wlan0")
        run_ip(prefix, f"address add 10.0.1.{self.phone_count}/16 dev wlan0")
        run_ip(prefix, f"route add default via {GATEWAY_ADDRESS}")
        return phone

    def add_stations(self, phone: Phone, count: int) -> list[str]:
        """Gives `phone` `count` more IP addresses, each with its own MAC address."""
        addresses = [f"10.0.{2 + index // 250}.{1 + index % 250}" for index in range(count)]
        settings = ["net.ipv4.conf.all.arp_ignore=1", "net.ipv4.conf.all.arp_announce=2"]
        settings += ["net.ipv4.conf.all.rp_filter=2", "net.ipv6.conf.default.disable_ipv6=1"]
        run_program(*phone.command_prefix, "/usr/sbin/sysctl", *settings)
        batch_path = self.site.directory / "stations.batch"
        batch_path.write_text(
            "".join(
                f"link add sta{index} link wlan0 up type macvlan\n"
                f"address add {address} dev sta{index}\n"
                for index, address in enumerate(addresses)
            )
        )
        run_ip(phone.command_prefix, f"-batch {batch_path}")
        return addresses

    def move_phone(self, phone: Phone, pole: Node, gap_s: float) -> None:
        """The phone's interface stays up, so its browser learns nothing of the move."""
        run_ip(self.network.switch_prefix, f"link set {phone.port} nomaster")
        time.sleep(gap_s)
        run_ip(self.network.switch_prefix, f"link set {phone.port} master {pole.label}")

    def start_camera(self, video: Path = SAMPLE_VIDEO) -> None:
        """Returns once the feed is old enough for a viewer to start at its usual delay."""
        self.crew.start_command(
            "publish",
            FEED,
            video,
            "--live",
            "--loop",
            "--preset",
            "light",
            stderr=subprocess.DEVNULL,
        )
        wait_until(
            lambda: int(self.crew.get_publication(FEED).get("segment_count", 0)) >= 4,
            "4 live segments",
        )

    def start_crowd(
        self,
        name: str | list[str],
        arrival_times_s: list[float],
        duration_s: float,
        client_kinds: Sequence[str] = ("page",),
    ) -> subprocess.Popen[bytes]:
        """Each viewer starts its `name` 1 s after arriving. They cycle through `client_kinds`."""
        phone = self.add_phone()
        options = {
            "url": GATEWAY_URL,
            "addresses": self.add_stations(phone, len(arrival_times_s)),
            "names": name if isinstance(name, list) else [name] * len(arrival_times_s),
            "arrival_times_s": arrival_times_s,
            "client_kinds": client_kinds,
            "browse_s": 1,
            "duration_s": duration_s,
        }
        script = ROOT / "tests/web/crowd.mjs"
        return self.site.start_process(
            *phone.command_prefix, "node", script, json.dumps(options), stdout=subprocess.PIPE
        )


def wait_for_crowd(crowd: subprocess.Popen[bytes]) -> list[ViewerResult]:
    output, _ = crowd.communicate()
    assert crowd.returncode == 0
    return [ViewerResult(**result) for result in json.loads(output)]


def roam_between_poles(
    festival: AccessSite, phone: Phone, page: Page, dwell_times_s: list[float]
) -> None:
    """Moves `phone` to the other pole after each of `dwell_times_s`, with a gap of 500 ms."""
    for index, dwell_time_s in enumerate(dwell_times_s):
        time.sleep(dwell_time_s)
        connection_count = page.evaluate_script("sockets.length")
        festival.move_phone(phone, festival.poles[(index + 1) % 2], gap_s=0.5)
        page.wait_for_script(
            f"sockets.slice({connection_count}).some(({{readyState}}) => readyState === 1)"
        )
