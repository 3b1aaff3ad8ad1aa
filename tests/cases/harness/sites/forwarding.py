"""A site whose links are added one by one."""

import itertools

from ..case import wait_for_condition
from ..network import UdpProxy
from ..site import Site


class ForwardingSite(Site):
    """Nodes named pole* are poles, camera* are publishers, and all others are phones."""

    phone_pattern = "(?!pole|camera)"
    has_gateways = False
    status_timeout_s = 5

    def __init__(self, checkout, nodes, settings=None):
        super().__init__(checkout, nodes, settings=settings)
        self.ports, self.proxies = itertools.count(20000), []

    def __exit__(self, *_):
        for proxy in self.proxies:
            proxy.is_stopped = True
        super().__exit__()

    def list_default_links(self):
        return []

    def add_tunnel(self, node, **keys):
        self.add_face(node, "tunnels", **keys)

    def link_nodes(self, first, second, mbps=100, delay_s=None, **keys):
        """Adds a UDP tunnel. With a one-way `delay_s`, returns the proxy that it passes through."""
        endpoints = [(f"{self.subnet}.1", next(self.ports)) for _ in range(4)]
        addresses, remotes, proxy = endpoints[:2], endpoints[1::-1], None
        if delay_s is not None:
            remotes = endpoints[2:]
            proxy = UdpProxy(remotes, addresses, delay_s)
            self.proxies.append(proxy)
        keys = {**self.get_tunnel_keys((first, second)), "mbps": mbps, **keys}
        for node, address, remote in zip((first, second), addresses, remotes):
            self.add_tunnel(node, listen="%s:%d" % address, remote="%s:%d" % remote, **keys)
        return proxy

    def has_route(self, node, destination):
        destination_id = self.get_status(destination).get("id")
        return any(
            route["destination"] == destination_id
            for route in self.get_status(node).get("routes", [])
        )

    def wait_for_name(self, node, name, timeout_s=30):
        return wait_for_condition(
            lambda: self.get_reply(node, "resolve_name", name=name, timeout=2).get("result"),
            timeout_s,
            f"{node} to resolve {name}",
        )
