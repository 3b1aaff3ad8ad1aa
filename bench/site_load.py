"""The airtime limits that a site's audience must respect. See docs/design/roofline.md."""

import json
import math
import subprocess
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

from airtime_costs import (
    Record,
    compute_broadcast_cost,
    compute_hidden_jam_factor,
    compute_jam_free_share,
    compute_max_broadcast_kbps,
    compute_unicast_cost,
)
from runs import REPOSITORY_ROOT

DEMAND_PROGRAM = REPOSITORY_ROOT / "build/bench-bin/site_demand"
MAX_LOSS = 0.999


class Flow(NamedTuple):
    """The rate of `name` that `node` receives, that its viewers play, that it broadcasts to them,
    or that it sends once for all its children."""

    name: str
    node: int
    kind: Literal["received", "played", "broadcast", "shared"] = "received"


Link = tuple[int, int]  # The sender and the receiver; both are the pole for its access cell.
Load = dict[Flow, float]  # The share of one channel's time that each kbps of a flow takes.
Constraint = tuple[Load, float]  # A load and its limit.


def sum_loads(loads: Iterable[Load]) -> Load:
    total: Load = defaultdict(float)
    for load in loads:
        for flow, cost in load.items():
            total[flow] += cost
    return total


class Site:
    def __init__(self, path: Path) -> None:
        """`path` is a scenario file, or the output directory of a run."""
        self.demand = json.loads(subprocess.check_output([DEMAND_PROGRAM, path]))
        self.plan = plan = self.demand["plan"]
        self.settings = plan["settings"]
        self.positions = {
            index: tuple(node["trajectory"][0]["position"].values())
            for index, node in enumerate(plan["nodes"])
            if node["role"] != "phone" and not node["is_offsite"]
        }
        self.origins = {entry["name"]: entry["publisher"] for entry in plan["publications"]}
        for name, origin in self.origins.items():
            self.origins[name] = origin if origin in self.positions else plan["uplink_pole"]
        self.neighbors = self.find_neighbors(self.settings["backbone"]["range_m"])
        self.interferers = {
            radio: self.find_neighbors(self.settings[radio]["interference_range_m"])
            for radio in ("backbone", "access")
        }

    def find_neighbors(self, range_m: float) -> dict[int, set[int]]:
        positions = self.positions
        return {
            node: {other for other in positions if math.dist(position, positions[other]) <= range_m}
            for node, position in positions.items()
        }

    def list_interfering_links(self, link: Link, links: list[Link]) -> list[Link]:
        senders = self.interferers["backbone"][link[1]]
        return [other for other in links if other[0] in senders]

    def find_clique(self, link: Link, links: list[Link]) -> list[Link]:
        """Returns links near `link` of which no two can deliver a frame at the same time."""
        interferers = self.interferers["backbone"]

        def is_conflict(first: Link, second: Link) -> bool:
            return bool(interferers[first[0]].intersection(second)) or (
                second[0] in interferers[first[1]]
            )

        candidates = [other for other in links if is_conflict(link, other)]
        candidates.sort(
            key=lambda other: math.dist(self.positions[other[0]], self.positions[link[1]])
        )
        clique: list[Link] = []
        for candidate in candidates:
            if all(is_conflict(candidate, member) for member in clique):
                clique.append(candidate)
        return clique


LinkSelector = Callable[[Site, Link, list[Link]], list[Link]]


class SiteLoad:
    """One snapshot of the audience, with the faults that are active then."""

    def __init__(self, site: Site, snapshot: Record, capture_ratio: float = 0) -> None:
        """`capture_ratio` of each pole's children overhear what it sends to another."""
        self._site = site
        self.capture_ratio = capture_ratio
        self._faults: list[Record] = [
            {**fault, "targets": set(fault["targets"])}
            for fault in site.plan["faults"]
            if fault["period"]["start"] < snapshot["time"] <= fault["period"]["end"]
        ]
        self._next_hops = {
            node: [pole for pole in sorted(neighbors) if self._is_usable((node, pole))]
            for node, neighbors in site.neighbors.items()
        }
        self.demands = {
            Flow(entry["name"], entry["pole"], "played"): entry for entry in snapshot["demands"]
        }
        # An origin is its own parent. A flow that is absent cannot be delivered.
        self.parents: dict[Flow, Flow] = {}
        for name, origin in site.origins.items():
            poles = {flow.node for flow in self.demands if flow.name == name}
            for node, parent in self._build_tree(origin, poles).items():
                self.parents[Flow(name, node)] = Flow(name, parent)
        self.broadcast_limits = {
            flow.node: compute_max_broadcast_kbps(
                site.settings["access"], self._get_loss("access", [flow.node])
            )
            for flow in self.demands
        }

    def _list_faults(self, *actions: str) -> list[Record]:
        return [fault for fault in self._faults if fault["action"] in actions]

    def _is_usable(self, link: Link) -> bool:
        return (
            link[1] < self._site.plan["pole_count"]
            and all(
                link[1] not in fault["targets"]
                for fault in self._list_faults("kill", "wipe", "pause")
            )
            and all(
                len(fault["targets"].intersection(link)) != 1
                for fault in self._list_faults("partition")
            )
        )

    def _get_loss(self, radio: str, nodes: Iterable[int]) -> float:
        loss = self._site.settings[radio]["loss"]
        rates = [
            fault["rate"] for fault in self._list_faults("loss") if fault["targets"] & set(nodes)
        ]
        return min(float(max(rates, default=(loss["min"] + loss["max"]) / 2)), MAX_LOSS)

    def _get_free_share(self, radio: str, node: int) -> float:
        """Returns the share of the time that jammers leave to `radio` of `node`."""
        return compute_jam_free_share(self._sum_jam_rates(self._list_contenders(radio, node)))

    def _sum_jam_rates(self, nodes: set[int]) -> float:
        jams = self._list_faults("jam")
        return min(1.0, sum(float(jam["rate"]) * len(jam["targets"] & nodes) for jam in jams))

    def _compute_link_cost(self, link: Link) -> float:
        radio = self._site.settings["backbone"]
        loss = self._get_loss("backbone", link)
        interferers = self._site.interferers["backbone"]
        jam_rate = self._sum_jam_rates(interferers[link[1]] - interferers[link[0]])
        return compute_unicast_cost(radio, loss) * compute_hidden_jam_factor(radio, loss, jam_rate)

    def _list_contenders(self, radio: str, node: int) -> set[int]:
        nearby = self._site.interferers[radio][node]
        if radio == "backbone":
            return nearby
        channels = self._site.demand["pole_channels"]
        return {
            pole for pole in nearby if pole < len(channels) and channels[pole] == channels[node]
        }

    def _build_tree(self, origin: int, poles: set[int]) -> dict[int, int]:
        """Joins `poles` to the tree, nearest first, and returns each node's parent."""
        parents = {origin: origin}
        while missing_poles := poles - parents.keys():
            if self.capture_ratio > 0 and self._add_listeners(parents, missing_poles):
                continue
            previous = dict(parents)
            queue = deque(parents)
            while queue and (queue[0] in parents or queue[0] not in poles):
                node = queue.popleft()
                reached = [pole for pole in self._next_hops[node] if pole not in previous]
                previous.update(dict.fromkeys(reached, node))
                queue.extend(reached)
            if not queue:
                break
            node = queue[0]
            while node not in parents:
                parents[node] = previous[node]
                node = previous[node]
        return parents

    def _add_listeners(self, parents: dict[int, int], poles: set[int]) -> bool:
        """Attaches those of `poles` that one tree node reaches. Returns false if there are none.

        That node is already a sender if possible, and otherwise the one that reaches the most.
        """
        senders = set(parents.values())
        reached = {node: poles.intersection(self._next_hops[node]) for node in parents}
        candidates = [node for node in parents if reached[node]]
        if not candidates:
            return False
        sender = max(candidates, key=lambda node: (node in senders, len(reached[node])))
        parents.update(dict.fromkeys(sorted(reached[sender]), sender))
        return True

    def compute_cell_load(self, flow: Flow) -> Load:
        """All viewers get `flow` by unicast, except that nodes share the part that is broadcast."""
        radio = self._site.settings["access"]
        loss = self._get_loss("access", [flow.node])
        node_cost = self.demands[flow]["node_count"] * compute_unicast_cost(radio, loss)
        browser_cost = self.demands[flow]["browser_count"] * compute_unicast_cost(radio, loss, True)
        return {
            flow: node_cost + browser_cost,
            flow._replace(kind="broadcast"): compute_broadcast_cost(radio, loss) - node_cost,
        }

    def list_airtime_constraints(
        self, select_links: LinkSelector, busy_limit: float
    ) -> Iterator[Constraint]:
        """`select_links` returns the links that share `busy_limit` of the time with a link."""
        settings = self._site.settings
        link_loads: dict[Link, Load] = defaultdict(dict)
        senders: set[Flow] = set()
        for flow, parent in self.parents.items():
            if flow == parent:
                continue
            link = (parent.node, flow.node)
            cost = self._compute_link_cost(link)
            link_loads[link][flow] = cost * (1 - self.capture_ratio)
            if self.capture_ratio > 0 and parent not in senders:
                senders.add(parent)
                link_loads[link][parent._replace(kind="shared")] = cost * self.capture_ratio
        # With one radio, a pole's cell is one more link on the backbone's channel.
        has_one_radio = settings["access_channel_count"] == 0
        cell_loads: dict[Link, Load] = link_loads if has_one_radio else defaultdict(dict)
        for flow in self.demands:
            cell_loads[flow.node, flow.node].update(self.compute_cell_load(flow))
        for pole, _ in [] if has_one_radio else list(cell_loads):
            contenders = self._list_contenders("access", pole)
            load = sum_loads(cell_loads.get((other, other), {}) for other in contenders)
            yield load, self._get_free_share("access", pole)
        links = list(link_loads)
        free_shares: dict[frozenset[Link], float] = {}
        for link in links:
            shared = frozenset(select_links(self._site, link, links))
            shares = [self._get_free_share("backbone", node) for node in link]
            free_shares[shared] = min(free_shares.get(shared, 1), *shares)
        for shared, free_share in free_shares.items():
            yield sum_loads(link_loads[link] for link in shared), busy_limit * free_share
