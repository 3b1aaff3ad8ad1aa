#!/usr/bin/python3
"""Estimates the highest played_kbps.mean that airtime allows for the audience of a site.

A linear programme chooses a rate for each stream at each pole, for snapshots of the audience.
docs/design/roofline.md lists the assumptions. It needs PuLP (Debian: python3-pulp).
"""

import argparse
import json
import math
from pathlib import Path

import pulp  # type: ignore[import]

from site_load import Constraint, Flow, LinkSelector, Site, SiteLoad

# Which backbone links share the time around a link, and how much of it they may use.
MODELS: dict[str, tuple[LinkSelector, float]] = {
    "50% busy": (Site.list_interfering_links, 0.5),
    "100% busy": (Site.list_interfering_links, 1),
    "ideal schedule": (Site.find_clique, 1),
}
# Base layers fit only with this much to spare, because the model has no collision or retry limit.
SPARE_RATIO = 0.3


def count_viewers(load: SiteLoad) -> dict[Flow, int]:
    return {
        flow: entry["node_count"] + entry["browser_count"] for flow, entry in load.demands.items()
    }


def list_flow_constraints(load: SiteLoad) -> list[Constraint]:
    """A pole passes on no more than it receives, and broadcasts no more than its beacons allow."""
    sources = {flow: flow._replace(kind="received") for flow in load.demands}
    broadcasts = {flow._replace(kind="broadcast"): flow for flow in load.demands}
    constraints: list[Constraint] = [
        ({flow: 1}, 0) for flow in sources.values() if flow not in load.parents
    ]
    for flow, source in (load.parents | sources | broadcasts).items():
        if flow != source:
            constraints.append(({flow: 1, source: -1}, 0))
    if load.capture_ratio > 0:
        constraints += [
            ({flow: 1, parent._replace(kind="shared"): -1}, 0)
            for flow, parent in load.parents.items()
            if flow != parent
        ]
    for pole, limit in load.broadcast_limits.items():
        if limit < math.inf:
            constraints.append(({flow: 1 for flow in broadcasts if flow.node == pole}, limit))
    return constraints


def solve_rates(load: SiteLoad, model: str, max_kbps: float) -> float:
    """Returns the highest sum of the viewers' rates for which no load exceeds its limit."""
    constraints = [*list_flow_constraints(load), *load.list_airtime_constraints(*MODELS[model])]
    flows = sorted({flow for costs, _ in constraints for flow in costs})
    rates = {flow: pulp.LpVariable(f"rate{index}", 0, max_kbps) for index, flow in enumerate(flows)}
    problem = pulp.LpProblem(sense=pulp.LpMaximize)
    problem += pulp.lpSum(count * rates[flow] for flow, count in count_viewers(load).items())
    for costs, limit in constraints:
        problem += pulp.LpAffineExpression({rates[flow]: costs[flow] for flow in costs}) <= limit
    problem.solve(pulp.COIN_CMD(msg=False))
    return float(problem.objective.value())


def compute_rooflines(site: Site, models: list[str]) -> list[float]:
    """Returns the viewers' mean rate in kbps for each of `models`."""
    # Poles do not overhear on a radio that phones share.
    has_own_radio = site.settings["access_channel_count"] > 0
    capture_ratio = site.settings["backbone"].get("capture_ratio", 0) if has_own_radio else 0
    loads = [SiteLoad(site, snapshot, capture_ratio) for snapshot in site.demand["snapshots"][::2]]
    viewer_count = sum(sum(count_viewers(load).values()) for load in loads)
    max_kbps = sum(site.settings["layer_kbps"])
    return [
        sum(solve_rates(load, model, max_kbps) for load in loads) / max(viewer_count, 1)
        for model in models
    ]


def can_deliver_rate(load: SiteLoad, kbps: float) -> bool:
    """Returns true if every viewer can get `kbps` with no channel over 100% busy."""
    if any(flow._replace(kind="received") not in load.parents for flow in load.demands):
        return False
    rates = dict.fromkeys([*load.parents, *load.demands], kbps)
    remaining_kbps = dict(load.broadcast_limits)
    broadcast_costs = [
        (cost, part)
        for flow in load.demands
        for part, cost in load.compute_cell_load(flow).items()
        if part.kind == "broadcast"
    ]
    for cost, flow in sorted(broadcast_costs):
        rates[flow] = min(kbps, remaining_kbps[flow.node]) if cost < 0 else 0
        remaining_kbps[flow.node] -= rates[flow]
    return all(
        sum(cost * rates[flow] for flow, cost in costs.items()) <= limit
        for costs, limit in load.list_airtime_constraints(*MODELS["100% busy"])
    )


def can_deliver_base_layers(site: Site, spare_ratio: float) -> bool:
    """Returns true if every viewer always has a pole, and a path with `spare_ratio` to spare."""
    kbps = site.settings["layer_kbps"][0] * (1 + spare_ratio)
    return site.demand["uncovered_time"] == 0 and all(
        can_deliver_rate(SiteLoad(site, snapshot), kbps) for snapshot in site.demand["snapshots"]
    )


def format_row(path: Path) -> str:
    site = Site(path)
    measured = "-"
    if path.is_dir():
        summary = json.loads((path / "summary.json").read_text())
        measured = f"{summary['played_kbps']['mean'] or 0:,.0f}"
    rates = " | ".join(f"{rate:,.0f}" for rate in compute_rooflines(site, list(MODELS)))
    fit = "yes" if can_deliver_base_layers(site, SPARE_RATIO) else "no"
    return f"| {site.settings['name']} | {fit} | {measured} | {rates} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "paths", nargs="+", type=Path, help="scenarios, or output directories of runs"
    )
    paths = parser.parse_args().paths
    print(f"| scenario | base layers fit | measured | {' | '.join(MODELS)} |")
    print("| --- " * (3 + len(MODELS)) + "|")
    for path in paths:
        print(format_row(path), flush=True)


if __name__ == "__main__":
    main()
