"""What the scripts that compare strategies have in common."""

import statistics
from dataclasses import replace

from runs import MAX_LAYER_COUNT, Run, Summary

TARGET_GOOD_RATIO = 0.99
CONTROL_TOLERANCE = 0.005


def get_good_ratio(summary: Summary) -> float:
    return float(summary["good_session_ratio"] or 0)


def get_kbps(summary: Summary) -> float:
    return float(summary["played_kbps"]["mean"] or 0)


def create_control_run(run: Run) -> Run:
    return replace(run, layer_count=1)


def passes_control(summary: Summary, control: Summary) -> bool:
    return round(get_good_ratio(control) - get_good_ratio(summary), 9) <= CONTROL_TOLERANCE


def list_cdn_runs(run: Run) -> list[Run]:
    return [
        replace(run, strategy="cdn", layer_count=count) for count in range(1, MAX_LAYER_COUNT + 1)
    ]


def compute_score(good_ratio: float, kbps: float) -> tuple[float, float]:
    """Returns a sort key: good sessions up to TARGET_GOOD_RATIO, then the bit rate."""
    return min(good_ratio, TARGET_GOOD_RATIO), kbps


def compute_geometric_mean(values: list[float]) -> float:
    return statistics.geometric_mean(values) if all(values) else 0


def format_table(rows: list[list[str]]) -> str:
    separator = ["---"] * len(rows[0])
    return "\n".join(f"| {' | '.join(row)} |" for row in [rows[0], separator, *rows[1:]])
