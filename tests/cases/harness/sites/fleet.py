"""A site that `ridgecast provision` sets up, and whose software `ridgecast fleet` replaces."""

import base64
import hashlib
import json
import shutil
import signal
import subprocess
import threading

from ..case import require_condition, wait_until
from ..credentials import sign_data
from ..site import Site
from ..tlv import encode_element
from ..web_clients import HTTP_PORT

CONFIG_TEMPLATE = """site_certificate = "site.cert"
key = "pole.key"
data_directory = "data"
control_socket = "control.sock"
"""


class FleetSite(Site):
    """`directory` is the operator's, with keys/ and poles/. hosts/NODE is that node's disk."""

    stop_signal = signal.SIGTERM
    cli_timeout_s = 150
    http_timeout_s = 12

    def __init__(
        self, checkout, poles, publishers=(), links=None, settings=None, prefix="/hartwell"
    ):
        self.publishers, self.prefix = list(publishers), prefix
        self.supervisors, self.exit_event = [], threading.Event()
        super().__init__(checkout, [*poles, *publishers], links, settings)

    def __exit__(self, *_):
        self.exit_event.set()
        for supervisor in self.supervisors:
            supervisor.join()
        super().__exit__()

    def get_role(self, node):
        return "publisher" if node in self.publishers else "pole"

    def get_host_directory(self, node):
        return self.directory / "hosts" / node

    def get_socket_stem(self, node):
        return f"hosts/{node}/control"

    def get_log_path(self, node):
        return self.get_host_directory(node) / "log"

    def create_files(self):
        """Creates nothing: a script calls provision_site(), or tests `provision` itself."""

    def prepare_config(self, node):
        """Returns the path of the configuration that install_files() wrote."""
        return self.get_host_directory(node) / "ridgecastd.toml"

    def provision_site(self, *options):
        """Creates the site key and all other keys, and installs the files on every node."""
        rows = [
            f"{pole},{index % 10 * 40},{index // 10 * 40}" for index, pole in enumerate(self.poles)
        ]
        (self.directory / "poles.csv").write_text("name,x,y\n" + "\n".join(rows) + "\n")
        (self.directory / "template.toml").write_text(CONFIG_TEMPLATE)
        (self.directory / "web").mkdir(exist_ok=True)
        (self.directory / "web/index.html").write_text("player")
        self.run_checked(None, "key", "site", self.prefix)
        arguments = "provision poles.csv --output poles --template template.toml".split()
        self.run_checked(None, *arguments, *options)
        for publisher in self.publishers:
            self.run_checked(None, "key", "publisher", publisher, self.prefix)
        for node in self.nodes:
            self.install_files(node)

    def install_files(self, node, key_label=None):
        """Copies the node's provisioned files to its disk, and appends its gateway and tunnels."""
        host_directory = self.get_host_directory(node)
        host_directory.mkdir(parents=True, exist_ok=True)
        config_path = host_directory / "ridgecastd.toml"
        if node in self.poles:
            shutil.copytree(self.directory / "poles" / node, host_directory, dirs_exist_ok=True)
        else:
            shutil.copy(self.directory / "keys/site.cert", host_directory)
            for suffix in ("key", "cert"):
                shutil.copy(
                    self.directory / f"keys/{key_label or node}.{suffix}",
                    host_directory / f"pole.{suffix}",
                )
            config_path.write_text(CONFIG_TEMPLATE)
        config_path.write_text(
            f'{config_path.read_text()}{self.settings.get(node, "")}\n'
            f'[gateway]\nlisten = "{self.get_address(node)}:{HTTP_PORT}"\n'
            f'web_root = "{self.directory}/web"\n{self.format_tunnels(node)}'
        )

    def supervise_node(self, node):
        """Restarts the node's daemon 2 s after each exit, as ridgecastd.service does."""

        def restart_exited_daemon():
            while not self.exit_event.wait(0.1):
                if self.daemons[node].poll() is not None and not self.exit_event.wait(2):
                    self.start_nodes(node, should_wait=False)

        self.supervisors.append(threading.Thread(target=restart_exited_daemon))
        self.supervisors[-1].start()

    def query_json(self, node, *arguments, **options):
        """Returns the JSON output of a command that may fail, or {} if it has none."""
        process = self.run_cli(node, *arguments, "--json", is_quiet=True, **options)
        return json.loads(process.output or "{}")

    def wait_for_routes(self, node, route_count):
        require_condition(
            wait_until(lambda: len(self.get_status(node).get("routes", [])) >= route_count, 40),
            f"{node} has fewer than {route_count} routes after 40 s",
        )

    def get_fleet_poles(self, node):
        return {
            pole["label"]: pole
            for pole in self.query_json(node, "fleet", "status").get("poles", [])
        }

    def send_config(self, node, text):
        (self.directory / "fleet.toml").write_text(text)
        return self.run_checked(node, "fleet", "send", "--config", "fleet.toml")

    def fetch_as_operator(self, node, path):
        """Returns the body of `path`. Raises OSError unless the gateway answers with 200."""
        token = (self.directory / "keys/operator.token").read_text().strip()
        response = self.fetch_path(node, path, {"Authorization": f"Bearer {token}"})
        if response.status != 200:
            raise OSError(f"{node} answered {path} with {response.status}: {response.body[:200]}")
        return response.body

    def list_alerts(self, node):
        """Returns the (label, cause) of each alert on the node's map."""
        site = json.loads(self.fetch_as_operator(node, "/api/operator/site"))
        labels = {entry["id"]: entry["label"] for entry in site["poles"] + site["cameras"]}
        return [(labels.get(alert["pole"]), alert["cause"]) for alert in site["alerts"]]

    def wait_for_mapped_feed(self, node, name):
        require_condition(
            wait_until(lambda: name in self.fetch_as_operator(node, "/api/operator/site").decode()),
            f"the map on {node} lacks {name}",
        )

    def publish_site_time(self, node, site_time):
        """Signs `site_time` for the site prefix /h, and calls `publish_record` on `node`."""
        certificate = base64.b64decode((self.directory / "keys/site.cert").read_text())
        name = (
            encode_element(8, b"h")
            + encode_element(32, b"time")
            + encode_element(58, site_time.to_bytes(4, "big"))
        )
        signature_info = encode_element(27, b"\3") + encode_element(
            28, encode_element(7, certificate[6:24])
        )
        signed_bytes = (
            encode_element(7, name) + encode_element(21, b"") + encode_element(22, signature_info)
        )
        record = sign_data(signed_bytes, self.directory / "keys/site.key")
        with self.connect_client(node, timeout_s=10) as client:
            client.get_result("publish_record", [record, certificate])

    def fetch_digests(self, node, name, is_quiet=True, **options):
        """Returns the SHA-256 of each layer file that `get --raw` saves, or None if it fails."""
        with self.fetch_raw_files(
            node, name, "--timeout", 8, is_quiet=is_quiet, **options
        ) as directory:
            return directory and {
                path.name: hashlib.sha256(path.read_bytes()).hexdigest()
                for path in directory.glob("*.layer*")
            }

    def build_package(self, checkout, name, version="0.1.0"):
        """Writes a Debian package with a stripped copy of the daemon of `checkout`."""
        root = self.directory / f"{name}-root"
        (root / "DEBIAN").mkdir(parents=True)
        (root / "usr/bin").mkdir(parents=True)
        (root / "DEBIAN/control").write_text(
            f"Package: ridgecastd\nVersion: {version}\nArchitecture: all\nMaintainer:"
            " test\nDescription: test\n"
        )
        subprocess.run(
            ["strip", "-o", root / "usr/bin/ridgecastd", checkout / "build/bin/ridgecastd"],
            check=True,
        )
        subprocess.run(
            ["dpkg-deb", "-Zzstd", "--root-owner-group", "--build", root, self.directory / name],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        return name
