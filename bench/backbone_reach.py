#!/usr/bin/python3
"""Compares the backbone airtime of base layers over short hops, long hops and broadcasts.

It builds the roofline's trees for a scenario's audience at its peak, so it counts no collision,
request or repair. The broadcast row is a lower bound: its code is perfect, and no child loses more
frames than the mean.
"""

import argparse
import random
from collections import Counter
from pathlib import Path

from airtime_costs import compute_broadcast_cost, compute_unicast_cost
from comparison import format_table
from site_load import Site, SiteLoad

SHORT_RANGE_M = 90
SUBSET_SIZE = 16

Graph = dict[int, set[int]]


def choose_subset(site: Site) -> Graph:
    """Each pole adds random poles in range until it has SUBSET_SIZE. Publishers keep all links."""
    pole_count = site.plan["pole_count"]
    generator = random.Random(1)
    links = [(node, other) for node, others in site.neighbors.items() for other in sorted(others)]
    generator.shuffle(links)
    subset: Graph = {node: set() for node in site.neighbors}
    for node, other in links:
        if node != other and (node >= pole_count or len(subset[node]) < SUBSET_SIZE):
            subset[node].add(other)
            subset[other].add(node)
    return subset


def count_children(site: Site, graph: Graph) -> list[int]:
    """Returns the number of children of each sender in each tree."""
    site.neighbors = graph
    snapshot = max(site.demand["snapshots"], key=lambda snapshot: len(snapshot["demands"]))
    parents = SiteLoad(site, snapshot).parents
    return list(Counter(parent for flow, parent in parents.items() if flow != parent).values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    site = Site(parser.parse_args().scenario)
    radio = site.settings["backbone"]
    loss = (radio["loss"]["min"] + radio["loss"]["max"]) / 2
    base_kbps = site.settings["layer_kbps"][0]
    unicast = base_kbps * compute_unicast_cost(radio, loss)
    broadcast = base_kbps * compute_broadcast_cost(radio, loss)
    graphs = {
        f"hops of up to {SHORT_RANGE_M} m": site.find_neighbors(SHORT_RANGE_M),
        f"{SUBSET_SIZE} neighbours": choose_subset(site),
        "all neighbours": site.neighbors,
    }
    rows = [["links used", "tree links", "most children", "unicast, s/s", "with broadcasts, s/s"]]
    for label, graph in graphs.items():
        counts = count_children(site, graph)
        mixed = sum(min(count * unicast, broadcast) for count in counts)
        airtimes = [f"{airtime:.3f}" for airtime in (sum(counts) * unicast, mixed)]
        rows.append([label, str(sum(counts)), str(max(counts)), *airtimes])
    print(format_table(rows))
    print(f"\nOne broadcast costs as much as {broadcast / unicast:.1f} unicasts.")


if __name__ == "__main__":
    main()
