"""A site for the life cycle of names and keys."""

import os

from ..case import log_event, require_condition, wait_until
from ..network import run_ip, set_input_rules
from ..site import Site
from ..video import create_video


class DirectorySite(Site):
    web_root = "web/dist"
    link_mbps = 100
    cli_timeout_s = 100
    http_timeout_s = 15

    def __init__(self, checkout, nodes, links=None, settings=None):
        super().__init__(checkout, nodes, links, settings)
        # A stopped node is silent, as on a radio link: no "port unreachable" answers for it.
        set_input_rules("silence", "ip protocol icmp drop")

    def list_default_links(self):
        return [link for link in super().list_default_links() if set(link) & set(self.poles)]

    def set_datagram_loss(self, percentage):
        """Makes all links lose each datagram independently."""
        # With segmentation offload, nftables would see and drop whole batches.
        run_ip("link set lo gso_max_segs 1")
        self.set_link_loss(self.links, percentage)

    def wait_for_neighbors(self, node, neighbor_count):
        require_condition(
            wait_until(
                lambda: len((status := self.get_status(node))["neighbors"]) == neighbor_count
                and status["is_ready"],
                40,
            ),
            f"{node} does not have {neighbor_count} neighbours",
        )

    def get_publication(self, node, name):
        """Returns the status of the highest version of `name` that `node` has published, or {}."""
        matches = [
            item
            for item in self.list_publications(node)
            if item["stream"] and item["stream"]["name"] == name
        ]
        return max(matches, key=lambda item: item["stream"]["version"], default={})

    def wait_for_acknowledgements(self, node, name, segment_count, timeout_s=90):
        """Returns the publication once three poles hold `segment_count` of its segments."""

        def find_publication():
            publication = self.get_publication(node, name)
            return publication.get("fully_acknowledged_count", 0) >= segment_count and publication

        return require_condition(
            wait_until(find_publication, timeout_s),
            f"{name} has fewer than {segment_count} acknowledged segments",
        )

    def list_states(self, node, prefix="/"):
        return {
            f"{item['name']}/v={item['version']}": item["state"]
            for item in self.run_json(node, "ls", prefix, "--all")["versions"]
        }

    def list_unserved_segments(self, node, versioned_name, segment_count):
        """Returns the segments below `segment_count` whose base layer `node` cannot fetch."""
        return [
            segment
            for segment in range(segment_count)
            if "error"
            in self.get_reply(
                node,
                "fetch_segment",
                name=versioned_name,
                segment=segment,
                layer_count=1,
                is_playback=False,
                timeout=3,
            )
        ]

    def start_feed(self, node, name, *options, seed=0):
        path = f"feed-{seed}.y4m"
        if not os.path.exists(path):
            create_video(path, 4, seed)
        return self.start_camera(node, name, path, *options)

    def publish_clip(self, node, name, *options, seed=0, duration_s=2):
        """Returns the versioned name, once three poles hold the clip."""
        path = create_video(f"clip-{seed}.y4m", duration_s, seed)
        stream = self.run_json(
            node, "publish", name, path, "--preset", "light", "--timeout", "40", *options
        )["stream"]
        log_event("published", stream["versioned_name"], "on", node)
        return stream["versioned_name"]
