"""A site whose gateways serve the built pages."""

import ctypes
import subprocess

from ..case import require_condition, wait_until
from ..network import run_ip, set_input_rules
from ..site import Site
from ..web_clients import HTTP_PORT


class GatewaySite(Site):
    web_root = "web/dist"
    cli_timeout_s = 150

    def add_access_link(self, node, phone_count):
        """Gives `node` an access interface to a namespace with `phone_count` addresses.

        Call it before start_nodes(). Returns those addresses.
        """
        prefix = self.create_namespace()
        self.phone_namespace_pid = prefix[-1]
        run_ip(f"link add ap0 up type veth peer name wlan0 netns {self.phone_namespace_pid}")
        run_ip("address add 10.0.0.1/16 dev ap0")
        addresses = [f"10.0.1.{index + 1}" for index in range(phone_count)]
        subprocess.run(
            [*prefix, "ip", "-batch", "-"],
            check=True,
            text=True,
            input="link set wlan0 up\nlink set lo up\n"
            + "".join(f"address add {address}/16 dev wlan0\n" for address in addresses),
        )
        self.gateway_hosts[node] = "10.0.0.1"
        self.add_face(node, "interfaces", name="ap0", link="access")
        return addresses

    def enter_phone_namespace(self):
        """Moves the calling thread, and all that it starts, to the phones' side."""
        with open(f"/proc/{self.phone_namespace_pid}/ns/net") as file:
            require_condition(ctypes.CDLL(None).setns(file.fileno(), 0) == 0, "setns() failed")

    def drop_http_packets(self):
        """Drops the packets between clients and gateways, as a gap in Wi-Fi coverage does."""
        set_input_rules("wifi", f"tcp dport {HTTP_PORT} drop; tcp sport {HTTP_PORT} drop")

    def accept_http_packets(self):
        set_input_rules("wifi", "")

    def describe_stream(self, node, name):
        """Returns the record of `name` at the gateway of `node`, or {} after an error status."""
        response = self.fetch_path(node, f"/api/streams{name}")
        return response.parse_json() if response.status == 200 else {}

    def wait_for_stream(self, node, name, segment_count=1, excluded_ids=(), timeout_s=60):
        def find_stream():
            stream = self.describe_stream(node, name)
            is_expected = (
                stream.get("published_segment_count", 0) >= segment_count
                and stream.get("id") not in excluded_ids
            )
            return is_expected and stream

        return require_condition(
            wait_until(find_stream, timeout_s),
            f"{node} has no version of {name} with {segment_count} segments",
        )
