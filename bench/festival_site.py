"""Generates a realistic festival scenario from a seed."""

import math
import random

from random_site import Table, format_toml
from valley_layout import Field, ValleyLayout, draw_offset

POLE_COUNT_RANGE = range(20, 201)
MAX_VIEWER_COUNT = 2500
# The unicast rate, the aggregate's length and the broadcast rate.
BACKBONE_RADIOS = [
    (72, 32, 24),
    (117, 32, 54),
    (150, 32, 24),
    (200, 64, 54),
    (300, 64, 54),
    (400, 64, 54),
]
ACCESS_RADIOS = [(150, 32, 54), (150, 32, 54), (117, 32, 36), (78, 32, 24)]
# Routes and directories have converged when the first viewer taps.
FIRST_TAP_S = 15


def to_coordinates(position: complex) -> list[int]:
    return [round(position.real), round(position.imag)]


class FestivalSite(random.Random):
    def __init__(self, seed: int, attempt: int, browser_ratio: float | None) -> None:
        """All attempts for one `seed` share its size, backbone and mix of clients.

        Screening therefore cannot favour small or fast sites. A `browser_ratio` of None is drawn.
        """
        super().__init__(seed)
        self._seed = seed
        field_pole_count = round(self._draw_log_uniform(18, 175))
        self._backbone = self._draw_radio(BACKBONE_RADIOS)
        drawn_ratio = self.choice([0, 1, self.random(), self.random(), self.uniform(0.8, 1)])
        self._browser_ratio = drawn_ratio if browser_ratio is None else browser_ratio
        self._fault_actions = self.choices(["jam", "loss", "kill"], k=self.choice([0, 1, 1, 2, 3]))
        self._backbone.update(self._draw_backbone_ranges())
        self.seed(f"{seed}/{attempt}")
        self._layout = ValleyLayout(self, field_pole_count)
        self._duration_s = self.randint(70, 100)
        self._groups: list[Table] = []

    def has_valid_size(self) -> bool:
        return len(self._layout.poles) in POLE_COUNT_RANGE

    def generate_toml(self) -> str:
        viewer_count = min(
            len(self._layout.poles) * self._draw_log_uniform(3, 25), MAX_VIEWER_COUNT
        )
        stages = [self._draw_field() for _ in range(self.randint(2, 8))]
        self._add_crowds(stages, viewer_count)
        clips = [
            self._add_replay(index, viewer_count) for index in range(self.choice([0, 1, 1, 2]))
        ]
        access = {
            **self._draw_radio(ACCESS_RADIOS),
            "channels": self.choice([6, 9, 12, 12]),
            "max_stations": self.choice([288, 512, 512]),
        }
        return format_toml(
            {
                "seed": self._seed,
                "duration_s": self._duration_s,
                "relays": {"positions": list(map(to_coordinates, self._layout.poles))},
                "radio": {"backbone": self._backbone, "access": access},
                "cameras": [
                    {"name": f"/site/live/{index}", "position": self._draw_position(stage)}
                    for index, stage in enumerate(stages)
                ],
                "clips": clips,
                "audience": self._groups,
                "faults": list(map(self._draw_fault, self._fault_actions)),
            }
        )

    def _draw_log_uniform(self, low: float, high: float) -> float:
        return math.exp(self.uniform(math.log(low), math.log(high)))

    def _draw_radio(self, radios: list[tuple[int, int, int]]) -> Table:
        return dict(
            zip(["unicast_mbps", "aggregation_frames", "broadcast_mbps"], self.choice(radios))
        )

    def _draw_backbone_ranges(self) -> Table:
        """Draws from the default, which needs obstacles, to full power with line of sight."""
        range_m = self.choice([90, self.randint(90, 200)])
        ratio = self.uniform(130 / 90, 275 / 90)
        return {"range_m": range_m, "interference_range_m": min(round(range_m * ratio), 500)}

    def _draw_field(self) -> Field:
        fields = self._layout.fields
        return self.choices(fields, [math.sqrt(len(field.poles)) for field in fields])[0]

    def _draw_position(self, field: Field) -> list[int]:
        return to_coordinates(field.center + draw_offset(self, field.inner_radius_m))

    def _draw_area(self, field: Field) -> Table:
        radius_m = self.uniform(0.25, 0.9) * field.inner_radius_m
        center = field.center + draw_offset(self, 0.9 * field.inner_radius_m - radius_m)
        return {"center": to_coordinates(center), "radius_m": round(radius_m)}

    def _add_group(self, name: str, count: float, group: Table) -> None:
        browser_count = round(count * self._browser_ratio)
        for client, client_count in ("node", round(count) - browser_count), (
            "browser",
            browser_count,
        ):
            if client_count > 0:
                self._groups.append(
                    {"name": f"{name}-{client}s", "count": client_count, "client": client, **group}
                )

    def _draw_live_viewing(self) -> Table:
        viewing = {
            "watch": ["/site/live/*"],
            "zipf": self.uniform(0.5, 1.5),
            "start_s": [FIRST_TAP_S, FIRST_TAP_S + self.randint(10, 20)],
        }
        return {**viewing, "watch_s": [25, 90]} if self.random() < 0.6 else viewing

    def _add_crowds(self, stages: list[Field], viewer_count: float) -> None:
        """Most viewers stand at the stages or on a campsite, and the rest walk anywhere."""
        walker_count = viewer_count * self.choice([0, self.uniform(0.02, 0.25)])
        self._add_group("walking", walker_count, {"speed_mps": 1.2, **self._draw_live_viewing()})
        fields = self.sample(stages, self.randint(1, len(stages)))
        fields += self.choices(self._layout.fields, k=self.randint(1, 2))
        weights = [self.lognormvariate(0, 1) for _ in fields]
        for index, (field, weight) in enumerate(zip(fields, weights)):
            group: Table = {"area": self._draw_area(field), **self._draw_live_viewing()}
            group["speed_mps"] = self.choice([0, 0.3])
            if self.random() < 0.3:
                group["speed_mps"] = self.uniform(1, 2)
                group["move_to"] = {"at_s": self.randint(20, 45), **self._draw_area(field)}
            self._add_group(
                f"crowd{index}", (viewer_count - walker_count) * weight / sum(weights), group
            )

    def _add_replay(self, index: int, viewer_count: float) -> Table:
        """Adds a crowd that taps a new clip within seconds, and returns the clip."""
        name = f"/site/replay/{index}"
        time = self.randint(30, self._duration_s - 30)
        group = {
            "area": self._draw_area(self._draw_field()),
            "watch": [name],
            "start_s": [time + 1, time + 1 + self.randint(2, 8)],
        }
        self._add_group(f"replay{index}", viewer_count * self.uniform(0.15, 0.8), group)
        position = self._draw_position(self._draw_field())
        return {
            "name": name,
            "position": position,
            "publish_at_s": time,
            "length_s": 2 * self.randint(7, 10),
        }

    def _draw_fault(self, action: str) -> Table:
        """Jams and loss favour the poles between fields. A dead pole is in or near a crowd."""
        layout = self._layout
        if action == "kill":
            area = self.choice([group["area"] for group in self._groups if "area" in group])
            point = complex(*area["center"]) + draw_offset(self, area["radius_m"] + 50)
            pole = min(layout.poles, key=lambda position: abs(position - point))
        else:
            pole = self.choice(self.choice([layout.passage_poles or layout.poles, layout.poles]))
        radius_m = self.choice({"jam": [1], "loss": [1, 60, 120], "kill": [1, 1, 50]}[action])
        fault: Table = {
            "action": action,
            "at_s": self.randint(25, self._duration_s - 25),
            "target": {
                "role": "relay",
                "area": {"center": to_coordinates(pole), "radius_m": radius_m},
            },
        }
        if self.random() < 0.7:
            fault["for_s"] = self.randint(10, 40)
        if action != "kill":
            fault["rate"] = self.uniform(*((0.2, 0.8) if action == "jam" else (0.3, 0.5)))
        return fault
