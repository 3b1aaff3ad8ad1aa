"""A site of real ridgecastd processes, joined by tunnels on the loopback interface."""

import errno
import json
import os
import signal
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import Any

from programs import (
    BIN,
    SAMPLE_VIDEO,
    list_layer_digests,
    run_ridgecast,
    run_ridgecast_json,
    wait_until,
)

SITE_PREFIX = "/hartwell"


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(value[key])}" for key in value) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value, default=str)


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


class Node:
    """One daemon. `config` holds the keys of ridgecastd.toml and takes effect at start()."""

    def __init__(self, site: "Site", label: str, role: str, config: dict[str, Any]) -> None:
        self.site, self.label, self.role = site, label, role
        self.directory = site.directory / label
        self.directory.mkdir()
        self.socket = self.directory / "control.sock"
        self.ndn_socket = self.directory / "ndn.sock"
        self.log_path = self.directory / "daemon.log"
        self.config: dict[str, Any] = {
            "site_certificate": site.key_directory / "site.cert",
            "data_directory": self.directory / "data",
            "control_socket": self.socket,
            "ndn_socket": self.ndn_socket,
            "interfaces": [],
            "tunnels": [],
            **config,
        }
        self.command_prefix: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None

    def enable_gateway(self, **settings: Any) -> str:
        """Returns the gateway's URL, with no final slash."""
        self.config["gateway"] = {"listen": self.site.allocate_address(), **settings}
        return f"http://{self.config['gateway']['listen']}"

    def write_config(self) -> Path:
        path = self.directory / "ridgecastd.toml"
        lines = [f"{key} = {format_toml(value)}\n" for key, value in self.config.items()]
        path.write_text("".join(lines))
        return path

    def start(self, *command: object) -> None:
        self.start_process(*command)
        wait_until(self.is_listening, f"the control socket of {self.label}")

    def start_process(self, *command: object) -> None:
        """Starts `command`, by default ridgecastd with this node's configuration."""
        command = command or (BIN / "ridgecastd", "--config", self.write_config())
        with self.log_path.open("ab") as log:
            self.process = self.site.start_process(*self.command_prefix, *command, stderr=log)

    def is_listening(self) -> bool:
        assert self.process and self.process.poll() is None, self.log_path.read_text()
        with socket.socket(socket.AF_UNIX) as client:
            return client.connect_ex(str(self.socket)) == 0

    def stop(self) -> None:
        """Checks that the daemon is still running and that it shuts down cleanly."""
        self.end_process(signal.SIGTERM, expected_status=0)

    def kill(self) -> None:
        self.end_process(signal.SIGKILL, expected_status=-signal.SIGKILL)

    def end_process(self, signal_number: int, expected_status: int) -> None:
        process, self.process = self.process, None
        if process:
            process.send_signal(signal_number)
            status = process.wait(timeout=60)
            assert status == expected_status, f"{self.label}: {status}\n{self.log_path.read_text()}"

    def run_command(
        self, *arguments: object, expected_status: int | None = 0
    ) -> subprocess.CompletedProcess[str]:
        """Runs `ridgecast` against this node."""
        return run_ridgecast(*arguments, "--socket", self.socket, expected_status=expected_status)

    def run_json(self, *arguments: object, expected_status: int | None = 0) -> Any:
        return run_ridgecast_json(
            *arguments, "--socket", self.socket, expected_status=expected_status
        )

    def start_command(self, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        """Starts `ridgecast` against this node in the background."""
        return self.site.start_process(
            BIN / "ridgecast", *arguments, "--socket", self.socket, **options
        )

    def get_status(self) -> Any:
        return self.run_json("status")

    def wait_for_name(self, name: str) -> None:
        wait_until(
            lambda: bool(self.run_json("ls", name, expected_status=None).get("streams")),
            f"{name} in the catalogue of {self.label}",
        )

    def wait_for_custody(self, name: str) -> None:
        """Waits until it is safe to leave this node's newest publication of `name`."""
        wait_until(
            lambda: bool(self.get_publication(name).get("is_safe_to_leave")), f"custody of {name}"
        )

    def read_cpu_seconds(self) -> float:
        """Returns the user and system time of the running daemon."""
        assert self.process
        user_ticks, system_ticks = Path(f"/proc/{self.process.pid}/stat").read_text().split()[13:15]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    def get_publication(self, name: str) -> Any:
        """Returns the status of this node's newest publication of `name`, or {}."""
        publications = reversed(self.get_status()["publications"])
        return next(
            (item for item in publications if (item["stream"] or {}).get("name") == name), {}
        )

    def publish_clip(self, name: str, *arguments: object) -> str:
        """Publishes SAMPLE_VIDEO into custody, and returns its layers' SHA-256 listing."""
        path = self.directory / "published.sha256"
        self.run_command(
            "publish", name, SAMPLE_VIDEO, "--preset", "light", "--digests", path, *arguments
        )
        return path.read_text()

    def fetch_digests(self, name: str) -> str:
        """Fetches every layer of `name`, and returns the same listing as publish_clip()."""
        directory = Path(tempfile.mkdtemp(dir=self.directory)) / "layers"
        self.run_command("get", name, "--raw", directory)
        return list_layer_digests(directory)


class Site(ExitStack):
    """Keys, nodes and background processes. Closing the site ends all its processes."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.key_directory = directory / "keys"
        self.nodes: list[Node] = []
        self.address_count = 0
        self.port = self.reserve_port()
        run_ridgecast("key", "site", SITE_PREFIX, "--keys", self.key_directory)

    def reserve_port(self) -> int:
        """Returns a port that is free for TCP and UDP on 127.0.1.N until the site closes.

        The TCP socket excludes other sites, and both sockets exclude binds to the wildcard address.
        """
        while True:
            port: int = self.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            try:
                self.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                return port

    def allocate_address(self) -> str:
        """Returns an unused loopback HOST:PORT."""
        self.address_count += 1
        return f"127.0.1.{self.address_count}:{self.port}"

    def start_process(self, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        options.setdefault("stdin", subprocess.DEVNULL)
        process = self.enter_context(subprocess.Popen(list(map(str, arguments)), **options))
        self.callback(process.kill)
        return process

    def issue_key(self, role: str, label: str, *arguments: object) -> Path:
        run_ridgecast("key", role, label, *arguments, "--keys", self.key_directory)
        return self.key_directory / f"{label}.key"

    def add_node(self, role: str, config: dict[str, Any], *key_arguments: object) -> Node:
        label = f"{role}-{len(self.nodes)}"
        if role != "phone":
            config["key"] = self.issue_key(role, label, *key_arguments)
        self.nodes.append(Node(self, label, role, config))
        return self.nodes[-1]

    def add_pole(self, **config: Any) -> Node:
        return self.add_node("pole", config)

    def add_publisher(self, prefix: str = SITE_PREFIX, **config: Any) -> Node:
        return self.add_node("publisher", config, prefix)

    def add_phone(self, **config: Any) -> Node:
        return self.add_node("phone", config)

    def link_nodes(self, *nodes: Node, protocol: str = "udp", mbps: float = 200) -> None:
        """Joins each of `nodes` to the next with a tunnel."""
        for first, second in pairwise(nodes):
            link = "access" if "phone" in (first.role, second.role) else "backbone"
            first_end = {"protocol": protocol, "mbps": mbps, "link": link}
            second_end = dict(first_end)
            first_end["listen"] = second_end["remote"] = self.allocate_address()
            if protocol == "udp":
                first_end["remote"] = second_end["listen"] = self.allocate_address()
            first.config["tunnels"].append(first_end)
            second.config["tunnels"].append(second_end)

    def add_chain(self, pole_count: int = 3) -> list[Node]:
        """Returns a publisher and `pole_count` poles, linked in that order and not yet started."""
        nodes = [self.add_publisher(), *(self.add_pole() for _ in range(pole_count))]
        self.link_nodes(*nodes)
        return nodes

    def start(self) -> None:
        """Starts the nodes that are not running, and waits until their routes are complete."""
        for node in self.nodes:
            if not node.process:
                node.start()
        self.wait_for_routes()

    def wait_for_routes(self) -> None:
        """Waits until each running pole and publisher is ready and has a route to all others."""

        def are_routes_complete() -> bool:
            running = [node for node in self.nodes if node.process and node.role != "phone"]
            statuses = [node.get_status() for node in running]
            ids = {status["id"] for status in statuses}
            return all(
                status["is_ready"]
                and ids <= {status["id"], *(route["destination"] for route in status["routes"])}
                for status in statuses
            )

        wait_until(are_routes_complete, "routes between all poles and publishers")

    def stop(self) -> None:
        for node in self.nodes:
            node.stop()
