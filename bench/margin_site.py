"""Generates a site whose paths the base layers almost fill, from a seed."""

import math
import random
from dataclasses import dataclass, field

from random_site import Table, format_toml

Point = tuple[float, float]

RADIOS = [(2, 1), (4, 4), (6, 1), (6, 8), (12, 1), (12, 4), (24, 1), (24, 16)]
LOSS_RANGES = [(0, 0), (0.05, 0.05), (0.1, 0.1), (0.25, 0.25), (0.05, 0.4), (0.05, 0.4)]
LAYOUT_NAMES = ["chain", "shared-chain", "two-way-chain", "hidden-flow", "crossing", "longer-path"]


@dataclass
class Layout:
    # Each route is a camera's position, and then the poles up to its viewers'.
    routes: list[list[Point]]
    feeds_per_route: int = 1
    lossy_poles: list[Point] = field(default_factory=list)


class MarginSite(random.Random):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.layout_name = LAYOUT_NAMES[seed % len(LAYOUT_NAMES)]
        self._spacing = self.choice([60, 70, 80, 80])
        mbps, aggregation_frames = self.choice(RADIOS)
        min_loss, max_loss = self.choice(LOSS_RANGES)
        self._layout: Layout = getattr(self, "_draw_" + self.layout_name.replace("-", "_"))()
        routed_poles = [pole for route in self._layout.routes for pole in route[1:]]
        self._poles = list(dict.fromkeys(routed_poles + self._layout.lossy_poles))
        backbone = {
            "broadcast_mbps": mbps,
            "unicast_mbps": mbps,
            "aggregation_frames": aggregation_frames,
            "loss": {"min": min_loss, "max": max_loss},
        }
        self._site: Table = {
            "seed": seed,
            "duration_s": 100,
            "relays": {"positions": self._poles},
            "radio": {"backbone": backbone},
            "faults": [self._draw_loss_fault(pole) for pole in self._layout.lossy_poles],
            **self._create_feeds(),
        }

    def list_paths(self) -> list[list[int]]:
        """Returns the node indices of each feed's route. Cameras are numbered after the poles."""
        return [
            [len(self._poles) + index, *map(self._poles.index, route[1:])]
            for index, route in enumerate(self._layout.routes * self._layout.feeds_per_route)
        ]

    def generate_toml(self, base_kbps: float) -> str:
        media = {"layer_kbps": [base_kbps, 450, 750, 1500], "size_jitter": 0}
        return format_toml({**self._site, "media": media})

    def _create_feeds(self) -> Table:
        feeds: Table = {"cameras": [], "audience": []}
        for index, route in enumerate(self._layout.routes * self._layout.feeds_per_route):
            name = f"/site/live/{index}"
            feeds["cameras"].append({"name": name, "position": route[0]})
            feeds["audience"].append(
                {
                    "name": f"group{index}",
                    "count": 4,
                    "area": {"center": route[-1], "radius_m": 15},
                    "watch": [name],
                    "start_s": [15, 30],
                }
            )
        return feeds

    def _draw_loss_fault(self, pole: Point) -> Table:
        target = {"role": "relay", "area": {"center": pole, "radius_m": 1}}
        return {"at_s": 0, "action": "loss", "rate": self.uniform(0.5, 0.7), "target": target}

    def _create_line(self, first_index: int, last_index: int, y: float = 0) -> list[Point]:
        return [(self._spacing * index, y) for index in range(first_index, last_index + 1)]

    def _draw_chain(self) -> Layout:
        return Layout([self._create_line(0, self.randint(3, 8))])

    def _draw_shared_chain(self) -> Layout:
        return Layout(self._draw_chain().routes, feeds_per_route=self.randint(2, 4))

    def _draw_two_way_chain(self) -> Layout:
        line = self._create_line(0, self.randint(4, 7))
        return Layout([line[:-1], line[:0:-1]])

    def _draw_hidden_flow(self) -> Layout:
        offset = self.randint(-2, 2)
        other = self._create_line(offset, offset + self.randint(3, 4), self.randint(95, 125))
        return Layout([self._create_line(0, self.randint(3, 5)), other[:: self.choice([1, -1])]])

    def _draw_crossing(self) -> Layout:
        self._spacing = max(self._spacing, 70)  # No diagonal link offers a second path.
        first, second = (self._create_line(-self.randint(3, 4), self.randint(1, 2)) for _ in "xy")
        return Layout([first, [(y, x) for x, y in second]])

    def _draw_longer_path(self) -> Layout:
        """One pole of a chain loses most frames, and two poles beside it offer a detour."""
        self._spacing = 80
        line = self._create_line(0, self.randint(5, 6))
        x, y = line[4][0], self._spacing * math.sqrt(3) / 2
        detour = [(x - self._spacing / 2, y), (x + self._spacing / 2, y)]
        return Layout([line[:4] + detour + line[5:]], lossy_poles=[line[4]])
