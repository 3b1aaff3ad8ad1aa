"""The rows of the tables in docs/benchmarks.md, with their targets."""

from dataclasses import dataclass, field
from typing import Any

# The heading, the key in summary.json, the function that selects the worst seed, and the number
# format. A target is a lower bound where that function is min, and an upper bound otherwise.
COLUMNS = {
    "good": ("good", "good_session_ratio", min, ".3f"),
    "admitted": ("admitted", "admitted_good_ratio", min, ".3f"),
    "kbps": ("kbps", "played_kbps.mean", min, ",.0f"),
    "delay": ("delay, s", "live_delay_s.p50", max, ".1f"),
    "recovery": ("recovery, s", "recovery_s", max, ".0f"),
    "thinned": ("thinned", "thinned_ratio", max, ".2f"),
    "switches": ("switches", "layer_switches_per_min.mean", max, ".1f"),
    "handover": ("hand-over", "custody_ack_ratio.all", min, ".3f"),
}


@dataclass
class Case:
    scenario: str
    targets: dict[str, float] = field(default_factory=dict)
    variant: str = ""
    # Scenario keys that the variant replaces, with dots between the names of nested tables.
    settings: dict[str, Any] = field(default_factory=dict)
    # Fields of runs.Run that the variant replaces.
    arguments: dict[str, Any] = field(default_factory=dict)

    def get_label(self) -> str:
        return f"{self.scenario}, {self.variant}" if self.variant else self.scenario


def create_case(scenario: str, **targets: float) -> Case:
    return Case(scenario, targets)


def create_scaled_case(scale: float, **targets: float) -> Case:
    return Case("festival-full", targets, f"x{scale:g}", arguments={"audience_scale": scale})


def create_capture_case(scenario: str, ratio: float, **targets: float) -> Case:
    return Case(scenario, targets, f"capture {ratio:g}", {"radio.backbone.capture_ratio": ratio})


def create_fixed_delay_case(scenario: str) -> Case:
    return Case(scenario, {}, "fixed delay", {"relays.adaptive_delay": False})


def create_cdn_case(scenario: str) -> Case:
    return Case(scenario, {}, "cdn", arguments={"strategy": "cdn"})


# Each table's title, columns and rows.
TABLES = [
    (
        "The target",
        ["good", "kbps", "delay", "switches"],
        [
            create_case("festival-full", good=0.995, kbps=1000, delay=4.5, switches=2.5),
            create_case("festival-large", good=0.99, kbps=520, delay=5.5),
            create_case("festival-1000", good=0.99, kbps=2000, delay=3, switches=2.5),
            create_case("main-stage", good=0.99, delay=5.5, switches=2.5),
        ],
    ),
    (
        "Against a caching proxy",
        ["good", "kbps", "delay"],
        [create_cdn_case(name) for name in ("festival-full", "festival-1000", "main-stage")],
    ),
    (
        "Crowds",
        ["good", "admitted", "kbps", "thinned"],
        [
            create_scaled_case(1.35, good=0.99, thinned=0.02),
            create_scaled_case(1.8, good=0.99),
            create_scaled_case(3, admitted=0.99),
            create_case("settled-crowd", good=0.99, thinned=0.15),
            create_case("flash-crowd", good=0.99, thinned=0.15),
            create_case("front-row", good=0.99),
            create_case("overfull-poles", good=0.5, admitted=0.99),
            create_case("narrow-channels", good=0.55, admitted=0.97),
            create_case("edge-rates"),
        ],
    ),
    (
        "Overload",
        ["good", "admitted", "kbps", "recovery"],
        [
            create_case("many-cameras", good=0.99, recovery=5),
            create_case("open-festival", good=0.99, recovery=5),
            create_capture_case("open-festival", 0, good=0.97, recovery=5),
            create_case("festival-long-tail", good=0.99),
            create_case("arrival-burst", good=0.99, recovery=8),
            create_capture_case("arrival-burst", 0, good=0.6, admitted=0.99, recovery=8),
            create_case("overloaded-backbone", good=0.9, admitted=0.99),
            create_capture_case("overloaded-backbone", 0, good=0.6, admitted=0.99),
            create_case("restart-under-load", recovery=10),
        ],
    ),
    (
        "What limits the picture",
        ["good", "kbps", "delay"],
        [
            create_capture_case("festival-full", 0.75, kbps=850),
            create_capture_case("festival-full", 0),
            create_fixed_delay_case("festival-full"),
            Case("festival-full", {}, "base layer only", arguments={"layer_count": 1}),
            Case("festival-full", {"kbps": 1200}, "nodes", arguments={"client": "node"}),
            create_case("unlimited-backbone", kbps=1650),
            create_fixed_delay_case("festival-1000"),
        ],
    ),
    (
        "Faults",
        ["good", "kbps", "delay", "switches"],
        [
            create_case("jam-detour", good=0.99),
            create_case("peak-faults"),
            create_fixed_delay_case("peak-faults"),
            create_case("main-stage-failure"),
            create_fixed_delay_case("main-stage-failure"),
            create_case("reluctant-phones", good=0.975),
        ],
    ),
    (
        "Custody",
        ["good", "kbps", "handover"],
        [
            create_case("festival-full"),
            create_case("festival-large", handover=0.95),
            create_case("old-video-crowd", good=0.98),
        ],
    ),
]
