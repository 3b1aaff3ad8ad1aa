#!/usr/bin/python3
"""Runs generated festival sites, each with its control run and with cdn, and reports the worst.

Each seed gives one site: the first that it draws whose base layers fit the roofline. The output
directory keeps each site as siteN.toml, and all figures in sites.json. Finished runs are reused.
"""

import argparse
import itertools
import json
import math
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial

from comparison import (
    CONTROL_TOLERANCE,
    TARGET_GOOD_RATIO,
    compute_geometric_mean,
    create_control_run,
    format_table,
    get_good_ratio,
    get_kbps,
    list_cdn_runs,
    passes_control,
)
from festival_site import FestivalSite
from roofline import SPARE_RATIO, can_deliver_base_layers, compute_rooflines
from runs import (
    REPOSITORY_ROOT,
    Run,
    Runner,
    Summary,
    add_runner_arguments,
    compute_digest,
    count_violations,
)
from site_load import Site

MIN_GOOD_RATIO = 0.95
BROWSER_RATIOS = {"mixed": None, "node": 0, "browser": 1}
PERCENTILES = [0, 5, 25, 50, 75, 100]


@dataclass
class SiteDescription:
    seed: int
    rejected_count: int
    pole_count: int
    backbone_mbps: float
    feed_count: int
    viewer_count: int
    browser_count: int
    faults: list[str]
    roofline_kbps: float  # With the backbone half busy.


@dataclass
class SiteResult:
    site: SiteDescription
    good_ratio: float
    control_good_ratio: float
    passes_control: bool
    kbps: float
    violation_count: int
    herd_swing_count: int
    bad_session_counts: dict[str, int]
    # Each is the highest over all layer counts, or 0 with --skip-cdn.
    cdn_good_ratio: float
    cdn_kbps: float


def create_run(options: argparse.Namespace, seed: int) -> Run:
    return Run(options.output / f"site{seed}.toml", options.strategy, seed)


def describe_site(site: Site, rejected_count: int) -> SiteDescription:
    phones = [node for node in site.plan["nodes"] if node["role"] == "phone"]
    return SiteDescription(
        seed=site.settings["seed"],
        rejected_count=rejected_count,
        pole_count=site.plan["pole_count"],
        backbone_mbps=site.settings["backbone"]["unicast_mbps"],
        feed_count=sum(entry["is_live"] for entry in site.plan["publications"]),
        viewer_count=len(phones),
        browser_count=sum(phone["is_browser"] for phone in phones),
        faults=[fault["action"] for fault in site.plan["faults"]],
        roofline_kbps=compute_rooflines(site, ["50% busy"])[0],
    )


def write_site(options: argparse.Namespace, seed: int) -> SiteDescription:
    """Writes the scenario of `seed`, unless the same scripts have already written it."""
    path = create_run(options, seed).scenario
    cache_path = path.with_suffix(".json")
    input_paths = [path, *sorted((REPOSITORY_ROOT / "bench").glob("*.py"))]
    if path.exists() and cache_path.exists():
        cached = json.loads(cache_path.read_text())
        if cached.pop("inputs") == [options.client, compute_digest(*input_paths)]:
            return SiteDescription(**cached)
    for attempt in itertools.count():
        generator = FestivalSite(seed, attempt, BROWSER_RATIOS[options.client])
        if generator.has_valid_size():
            path.write_text(generator.generate_toml())
            site = Site(path)
            if can_deliver_base_layers(site, SPARE_RATIO):
                break
    description = describe_site(site, attempt)
    inputs = [options.client, compute_digest(*input_paths)]
    cache_path.write_text(json.dumps({"inputs": inputs, **asdict(description)}))
    return description


def list_runs(options: argparse.Namespace, seed: int) -> list[Run]:
    run = create_run(options, seed)
    return [run, create_control_run(run), *([] if options.skip_cdn else list_cdn_runs(run))]


def combine_summaries(site: SiteDescription, summaries: list[Summary]) -> SiteResult:
    summary, control, *cdn_summaries = summaries
    return SiteResult(
        site=site,
        good_ratio=get_good_ratio(summary),
        control_good_ratio=get_good_ratio(control),
        passes_control=passes_control(summary, control),
        kbps=get_kbps(summary),
        violation_count=count_violations(summary) + count_violations(control),
        herd_swing_count=summary["herd_swing_count"],
        bad_session_counts=summary["bad_session_counts"],
        cdn_good_ratio=max(map(get_good_ratio, cdn_summaries), default=0),
        cdn_kbps=max(map(get_kbps, cdn_summaries), default=0),
    )


def format_counts(results: list[SiteResult]) -> str:
    ratios = [result.good_ratio for result in results]
    return (
        f"Of {len(results)} sites, {sum(ratio >= TARGET_GOOD_RATIO for ratio in ratios)} reach"
        f" {TARGET_GOOD_RATIO}, {sum(ratio < MIN_GOOD_RATIO for ratio in ratios)} are below"
        f" {MIN_GOOD_RATIO}, {sum(result.passes_control for result in results)} pass their control"
        f" run and {sum(result.violation_count > 0 for result in results)} have a violation."
        f" {sum(result.herd_swing_count <= 1 for result in results)} have at most one herd swing."
        f" Screening rejected {sum(result.site.rejected_count for result in results)} others."
    )


def format_distribution(results: list[SiteResult]) -> str:
    with_cdn = [result for result in results if result.cdn_kbps > 0]
    quantities = {
        "`good_session_ratio`": [result.good_ratio for result in results],
        "the same in the control run": [result.control_good_ratio for result in results],
        "the same for `cdn`": [result.cdn_good_ratio for result in with_cdn],
        "kbps": [result.kbps for result in results],
        "kbps of `cdn`": [result.cdn_kbps for result in with_cdn],
        "kbps / half-busy roofline": [
            result.kbps / result.site.roofline_kbps for result in results
        ],
        "kbps / `cdn`": [result.kbps / result.cdn_kbps for result in with_cdn],
        "kbps / min(2 x `cdn`, 0.75 x roofline)": [
            result.kbps / min(2 * result.cdn_kbps, 0.75 * result.site.roofline_kbps)
            for result in with_cdn
        ],
    }
    rows = [["", *(f"p{percent}" for percent in PERCENTILES), "geometric mean"]]
    for name, values in quantities.items():
        if values:
            ranks = [max(math.ceil(len(values) * percent / 100), 1) for percent in PERCENTILES]
            numbers = [
                *(sorted(values)[rank - 1] for rank in ranks),
                compute_geometric_mean(values),
            ]
            rows.append([name, *(f"{number:,.{0 if number >= 100 else 3}f}" for number in numbers)])
    behind_count = sum(
        result.good_ratio < result.cdn_good_ratio - CONTROL_TOLERANCE for result in with_cdn
    )
    return format_table(rows) + (
        f"\n\n`cdn` leads by over {CONTROL_TOLERANCE} in good sessions on {behind_count} sites."
        if with_cdn
        else ""
    )


def format_site_cells(result: SiteResult) -> dict[str, str]:
    site = result.site
    defects = [f"{name} {count}" for name, count in result.bad_session_counts.items() if count]
    return {
        "seed": str(site.seed),
        "poles": str(site.pole_count),
        "Mbit/s": f"{site.backbone_mbps:g}",
        "feeds": str(site.feed_count),
        "viewers": str(site.viewer_count),
        "browsers": str(site.browser_count),
        "faults": " ".join(site.faults),
        "good": f"{result.good_ratio:.3f}",
        "control": f"{result.control_good_ratio:.3f}",
        "kbps": f"{result.kbps:,.0f}",
        "roofline": f"{site.roofline_kbps:,.0f}",
        "`cdn`": f"{result.cdn_good_ratio:.3f}, {result.cdn_kbps:,.0f}" if result.cdn_kbps else "-",
        "swings": str(result.herd_swing_count),
        "violations": str(result.violation_count),
        "bad sessions": ", ".join(defects),
    }


def format_worst_sites(results: list[SiteResult], count: int) -> str:
    ranked = sorted(
        results,
        key=lambda result: (
            result.violation_count == 0,
            result.good_ratio,
            result.kbps / result.site.roofline_kbps,
        ),
    )
    cells = list(map(format_site_cells, ranked))
    return format_table([list(cells[0]), *(list(row.values()) for row in cells[:count])])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument(
        "--client", choices=BROWSER_RATIOS, default="mixed", help="the viewers' clients"
    )
    parser.add_argument("--strategy", default="ridgecast")
    parser.add_argument("--skip-cdn", action="store_true", help="omit each site's four cdn runs")
    parser.add_argument("--generate-only", action="store_true", help="write the scenarios and stop")
    parser.add_argument("--worst", type=int, default=10, help="how many sites to list")
    add_runner_arguments(parser, "out/site-sweep")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    options.output.mkdir(parents=True, exist_ok=True)
    runner = Runner(options, threads_per_run=1)
    seeds = range(options.first_seed, options.first_seed + options.count)
    with ProcessPoolExecutor(options.cores) as executor:
        sites = list(executor.map(partial(write_site, options), seeds))
    if options.generate_only:
        print("\n".join(json.dumps(asdict(site)) for site in sites))
        return
    sites.sort(key=lambda site: -site.viewer_count)
    runs = {site.seed: list_runs(options, site.seed) for site in sites}
    summaries = runner.execute_runs(list(itertools.chain(*runs.values())))
    results = [
        combine_summaries(site, [summaries[run] for run in runs[site.seed]])
        for site in sites
        if all(run in summaries for run in runs[site.seed])
    ]
    (options.output / "sites.json").write_text(json.dumps(list(map(asdict, results)), indent=2))
    if results:
        print(
            format_counts(results),
            format_distribution(results),
            format_worst_sites(results, options.worst),
            sep="\n\n",
        )
    if len(results) < len(sites):
        sys.exit(f"{len(sites) - len(results)} sites are left out because a run has no result")


if __name__ == "__main__":
    main()
