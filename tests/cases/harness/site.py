"""A site of unchanged ridgecastd processes. The classes in sites/ set each area's workload."""

import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

from .case import log_event, require_condition, wait_for_condition
from .local_clients import ControlClient
from .network import set_input_rules
from .web_clients import HTTP_PORT, send_http_request

TUNNEL_PORT = 6363
SITE_INDEXES = itertools.count()


def format_table(table_name, **keys):
    """Returns one element of the TOML array of tables `table_name`."""
    return f"[[{table_name}]]\n" + "".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys)


def list_notices(process):
    """Returns the lines of standard error that are not progress reports."""
    return [
        line
        for line in process.errors.splitlines()
        if line.strip() and not line.startswith(("In custody", "Encoding", "Fetching"))
    ]


class Site(contextlib.AbstractContextManager):
    """Nodes named phone*, m* or v* are phones, other p* are poles, and the rest are publishers.

    `links` are pairs of nodes that a UDP tunnel joins, and `settings` has TOML text for each node.
    The site's prefix is /h. Its directory is the working directory until the context ends.
    """

    phone_pattern = "phone|[mv]"
    # Relative to the checkout. With None, gateways serve an empty page.
    web_root = None
    has_gateways = True
    link_mbps = 400
    stop_signal = signal.SIGKILL
    cli_options = ()
    should_log_commands = True
    cli_timeout_s = 120
    control_timeout_s = 30
    status_timeout_s = 30
    http_timeout_s = 30

    def __init__(self, checkout, nodes, links=None, settings=None, link_mbps=None):
        self.checkout, self.nodes, self.settings = Path(checkout), list(nodes), settings or {}
        self.poles = [node for node in self.nodes if self.get_role(node) == "pole"]
        self.links = links or self.list_default_links()
        self.link_mbps = link_mbps or self.link_mbps
        self.index = next(SITE_INDEXES)
        self.subnet = f"127.{self.index}.1"
        self.daemons, self.processes = {}, []
        self.faces, self.command_prefixes, self.gateway_hosts = {}, {}, {}
        self.loss_percentages, self.firewall_lock = {}, threading.Lock()
        self.directory = Path(tempfile.mkdtemp(prefix=""))
        self.previous_directory = os.getcwd()
        os.chdir(self.directory)
        self.create_files()

    def __exit__(self, *_):
        for process in list(self.processes):
            process.kill()
        for process in list(self.processes):
            process.wait()
        os.chdir(self.previous_directory)

    # Nodes

    def get_role(self, node):
        if re.match(self.phone_pattern, node):
            return "phone"
        return "pole" if node[0] == "p" else "publisher"

    def list_default_links(self):
        return [(a, b) for a in self.nodes for b in self.nodes if a < b]

    def get_address(self, node):
        return f"{self.subnet}.{self.nodes.index(node) + 1}"

    def get_socket_stem(self, node):
        """Returns the path of the node's control socket in the site's directory, without .sock."""
        return node

    def get_log_path(self, node):
        return self.directory / f"{node}.log"

    def read_log(self, node):
        return self.get_log_path(node).read_text()

    def get_program(self, name, checkout=None):
        return f"{checkout or self.checkout}/build/bin/{name}"

    def create_files(self):
        """Creates the empty page and all keys."""
        os.mkdir("web")
        Path("web/index.html").touch()
        self.run_checked(None, "key", "site", "/h", is_quiet=True)
        for node in self.nodes:
            if (role := self.get_role(node)) != "phone":
                prefixes = ["/h"] if role == "publisher" else []
                self.run_checked(None, "key", role, node, *prefixes, is_quiet=True)

    def add_face(self, node, table_name, **keys):
        self.faces[node] = self.faces.get(node, "") + format_table(table_name, **keys)

    def get_tunnel_keys(self, link):
        has_phone = "phone" in map(self.get_role, link)
        return {"protocol": "udp", "mbps": self.link_mbps} | (
            {"link": "access"} if has_phone else {}
        )

    def list_tunnel_links(self):
        return self.links

    def format_tunnels(self, node):
        return "".join(
            format_table(
                "tunnels",
                **self.get_tunnel_keys(link),
                listen=f"{self.get_address(node)}:{TUNNEL_PORT}",
                remote=f"{self.get_address(link[link[0] == node])}:{TUNNEL_PORT}",
            )
            for link in self.list_tunnel_links()
            if node in link
        )

    def prepare_config(self, node):
        """Writes the node's configuration, and returns its path."""
        text = (
            f'site_certificate = "keys/site.cert"\ndata_directory = "{node}"\n'
            f'control_socket = "{node}.sock"\nndn_socket = "{node}.ndn"\n'
        )
        if self.get_role(node) != "phone":
            text += f'key = "keys/{node}.key"\n'
        if self.has_gateways:
            address = f"{self.get_gateway_host(node)}:{HTTP_PORT}"
            web_root = f"{self.checkout}/{self.web_root}" if self.web_root else "web"
            text += f'gateway = {{listen = "{address}", web_root = "{web_root}"}}\n'
        text += f'{self.settings.get(node, "")}\n{self.format_tunnels(node)}'
        (self.directory / f"{node}.toml").write_text(text + self.faces.get(node, ""))
        return f"{node}.toml"

    # Processes

    def spawn_process(self, command, **options):
        """Starts a process that ends with the site's context."""
        options = {"stdin": subprocess.DEVNULL, "cwd": self.directory, **options}
        process = subprocess.Popen([*map(str, command)], **options)
        self.processes.append(process)
        return process

    def create_namespace(self):
        """Returns the command prefix that enters a new network namespace. It ends with a PID."""
        holder = self.spawn_process(
            ["unshare", "--net", "sh", "-c", "echo ready && exec sleep infinity"],
            stdout=subprocess.PIPE,
        )
        require_condition(holder.stdout.readline(), "unshare --net failed")
        return ["nsenter", "--net", "--target", str(holder.pid)]

    def start_nodes(self, *nodes, should_wait=True, checkout=None, wrapper=()):
        for node in nodes or self.nodes:
            command = [*self.command_prefixes.get(node, ()), *wrapper]
            command += [self.get_program("ridgecastd", checkout), "-c", self.prepare_config(node)]
            with open(self.get_log_path(node), "a") as log:
                self.daemons[node] = self.spawn_process(command, stdout=log, stderr=log)
        for node in (nodes or self.nodes) if should_wait else ():
            wait_for_condition(
                lambda: self.get_status(node).get("is_ready"), 30, f"is_ready on {node}"
            )

    def take_daemon(self, node):
        """Returns the process that stop_nodes() is about to signal."""
        return self.daemons[node]

    def stop_nodes(self, *nodes, signal_number=None):
        """Returns the exit status of each of `nodes`."""
        signal_number = signal.Signals(signal_number or self.stop_signal)
        daemons = [self.take_daemon(node) for node in nodes]
        for daemon in daemons:
            daemon.send_signal(signal_number)
        statuses = [daemon.wait(60) for daemon in daemons]
        if self.should_log_commands:
            log_event(f"stopped with {signal_number.name}:", *nodes)
        return statuses

    # Link faults

    def set_loss(self, percentages):
        """Updates the loss of UDP packets from {(sender, receiver): percentage}."""
        with self.firewall_lock:
            self.loss_percentages.update(percentages)
            rules = ""
            for percentage in set(self.loss_percentages.values()) - {0}:
                pairs = ", ".join(
                    " . ".join(map(self.get_address, edge))
                    for edge, value in self.loss_percentages.items()
                    if value == percentage
                )
                sampler = f"numgen random mod 100 < {percentage}" if percentage < 100 else ""
                rules += f"meta l4proto udp ip saddr . ip daddr {{ {pairs} }} {sampler} drop\n"
            set_input_rules(f"loss{self.index}", rules)

    def set_link_loss(self, links, percentage):
        """Sets the loss of each of `links`, in both directions."""
        self.set_loss({edge: percentage for a, b in links for edge in ((a, b), (b, a))})

    def list_boundary_edges(self, nodes):
        return [
            edge for a, b in self.links if (a in nodes) != (b in nodes) for edge in ((a, b), (b, a))
        ]

    def partition_nodes(self, *nodes):
        """Also blocks the links between `nodes` and the other nodes."""
        self.set_link_loss(self.list_boundary_edges(nodes), 100)
        log_event("partitioned:", *nodes)

    def block_links(self, *links):
        """Blocks `links`, and reopens every other blocked link, in one step."""
        reopened = {edge: 0 for edge, value in self.loss_percentages.items() if value == 100}
        self.set_loss(reopened | {edge: 100 for a, b in links for edge in ((a, b), (b, a))})
        log_event("blocked links:", *(map("-".join, links) if links else ["none"]))

    def isolate_nodes(self, *nodes):
        """Blocks all links of `nodes`, and reopens every other link."""
        self.block_links(*(link for link in self.links if set(link) & set(nodes)))

    def heal_partitions(self):
        self.block_links()

    # The `ridgecast` command

    def spawn_cli(self, node, *arguments, checkout=None, wrapper=(), **options):
        """Starts a command on `node`, or with no daemon if that is None."""
        command = [*wrapper, self.get_program("ridgecast", checkout), *arguments, *self.cli_options]
        command += ["--socket", f"{self.get_socket_stem(node)}.sock"] if node else []
        files = [tempfile.TemporaryFile("w+", errors="replace") for _ in range(2)]
        process = self.spawn_process(command, **{"stdout": files[0], "stderr": files[1], **options})
        process.output_files, process.description = files, " ".join(map(str, arguments))
        process.node = node
        return process

    def finish_cli(self, process, is_quiet=False, timeout_s=None):
        """Sets `output` and `errors` of `process`, or raises subprocess.TimeoutExpired."""
        process.wait(timeout_s or self.cli_timeout_s)
        for file in process.output_files:
            file.seek(0)
        process.output, process.errors = (file.read() for file in process.output_files)
        for file in process.output_files:
            file.close()
        if self.should_log_commands and not is_quiet:
            is_json = "--json" in process.args
            lines = [" ".join(process.output.split())] if is_json else process.output.splitlines()
            lines = [*lines[:20], *list_notices(process)[-8:]]
            log_event(
                f"{process.node or ''}$ ridgecast {process.description[:300]}:"
                f" exit {process.returncode}",
                *(f"\n    {line[:400]}" for line in lines if line),
            )
        return process

    def run_cli(self, node, *arguments, is_quiet=False, timeout_s=None, **options):
        return self.finish_cli(self.spawn_cli(node, *arguments, **options), is_quiet, timeout_s)

    def run_checked(self, node, *arguments, **options):
        """Runs a set-up command, and raises SetupError unless it exits with 0."""
        process = self.run_cli(node, *arguments, **options)
        require_condition(
            process.returncode == 0,
            f"ridgecast {process.description} exited with {process.returncode}:"
            f" {process.output[-400:]} {process.errors}",
        )
        return process

    def run_json(self, node, *arguments, **options):
        """Returns the JSON result of a set-up command."""
        arguments += () if "--json" in self.cli_options else ("--json",)
        return json.loads(self.run_checked(node, *arguments, is_quiet=True, **options).output)

    def publish_file(self, node, name, path, *options):
        self.run_checked(node, "publish", name, path, "--preset", "light", *options)

    def start_camera(self, node, name, path, *options):
        return self.spawn_cli(
            node, "publish", name, path, "--live", "--loop", "--preset", "light", *options
        )

    @contextlib.contextmanager
    def fetch_raw_files(self, node, name, *arguments, **options):
        """Yields the directory that `get --raw` wrote on `node`, or None if it failed."""
        path = self.directory / f"raw-{random.getrandbits(48)}"
        process = self.run_cli(node, "get", name, "--raw", path.name, *arguments, **options)
        yield None if process.returncode else path
        shutil.rmtree(path, ignore_errors=True)

    # The control socket

    def connect_client(self, node, timeout_s=None):
        stem = self.directory / self.get_socket_stem(node)
        return ControlClient(stem, timeout_s or self.control_timeout_s)

    def call_method(self, node, method, timeout_s=None, **parameters):
        """Returns the header and the attachments of the reply."""
        with self.connect_client(node, timeout_s) as client:
            return client.call_method(method, **parameters)

    def get_reply(self, node, method, **parameters):
        return self.call_method(node, method, **parameters)[0]

    def get_status(self, node):
        """Returns {} if the daemon does not answer."""
        try:
            return self.get_reply(node, "get_status", timeout_s=self.status_timeout_s)["result"]
        except OSError:
            return {}

    def list_publications(self, node):
        return self.get_status(node).get("publications", [])

    # The gateway

    def get_gateway_host(self, node):
        return self.gateway_hosts.get(node) or self.get_address(node)

    def get_gateway_url(self, node):
        return f"http://{self.get_gateway_host(node)}:{HTTP_PORT}"

    def fetch_path(self, node, path, headers=None, timeout_s=None, **options):
        host = self.get_gateway_host(node)
        return send_http_request(host, path, timeout_s or self.http_timeout_s, headers, **options)
