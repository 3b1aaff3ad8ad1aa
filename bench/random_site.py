"""Generates a scenario with random faults: 3 to 14 poles, or 31 to 60 for every tenth seed."""

import json
import math
import random
from typing import Any

Table = dict[str, Any]

FAULT_ACTIONS = ["kill", "wipe", "pause", "partition", "loss", "jam", "corrupt", "flood", "skew"]
FAULT_RATE_RANGES = {"loss": (0.1, 1), "jam": (0.1, 0.9), "corrupt": (0.02, 1), "flood": (10, 300)}


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml_value(value[key])}" for key in value) + " }"
    if isinstance(value, list):
        separator = ",\n  " if value and isinstance(value[0], dict) else ", "
        return "[" + separator.join(map(format_toml_value, value)) + "]"
    return json.dumps(round(value, 2) if isinstance(value, float) else value)


def format_toml(site: Table) -> str:
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in site.items())


class SiteGenerator(random.Random):
    def __init__(self, seed: int, client: str = "browser", part_count: int = 1) -> None:
        """`client` is "browser", "node" or "mixed". It and `part_count` change nothing else."""
        super().__init__(seed)
        self._client = client
        self._part_count = part_count
        self._duration_s = self.randint(40, 70)
        self._poles = [[0.0, 0.0]]
        for _ in range(self.randint(30, 59) if seed % 10 == 0 else self.randint(2, 13)):
            parent = self.choice(self._poles[-self.choice([1, 1, 4]) :])
            self._poles.append(self._draw_near(parent, self.uniform(35, 85)))
        self._site: Table = {"seed": seed, "duration_s": self._duration_s}

    def generate_toml(self) -> str:
        site = self._site
        site.update(self._draw_settings())
        if self._part_count > 1:
            site["media"]["part_count"] = self._part_count
        if self.random() < 0.25:
            site["uplink"] = {"position": self.choice(self._poles), "mbps": self.choice([2, 10])}
        site["cameras"] = [
            {"name": f"/site/live/{index}", "position": self._draw_publisher_position()}
            for index in range(self.randint(1, 3))
        ]
        site["clips"] = [
            clip for index in range(self.randint(1, 2)) for clip in self._draw_clip_versions(index)
        ]
        site["audience"] = [self._draw_group(index) for index in range(self.randint(1, 4))]
        site["faults"] = [self._draw_fault() for _ in range(self.randint(2, 9))]
        return format_toml(site)

    def _draw_near(self, center: list[float], distance: float) -> list[float]:
        angle = self.uniform(-2, 2)
        return [center[0] + distance * math.cos(angle), center[1] + distance * math.sin(angle)]

    def _draw_area(self) -> Table:
        center = self._draw_near(self.choice(self._poles), self.uniform(0, 30))
        return {"center": center, "radius_m": self.uniform(5, 70)}

    def _draw_is_offsite(self) -> bool:
        return "uplink" in self._site and self.random() < 0.3

    def _draw_publisher_position(self) -> list[float] | str:
        return (
            "offsite" if self._draw_is_offsite() else self._draw_near(self.choice(self._poles), 40)
        )

    def _draw_settings(self) -> Table:
        unicast_mbps, aggregation_frames = self.choice([(400, 64), (150, 32), (54, 1), (36, 8)])
        return {
            "relays": {
                "positions": self._poles,
                "cache_mb": self.choice([2, 16, 256]),
                "custody_mb": self.choice([8, 32768, 32768]),
                "pending_limit": self.choice([32, 512, 4096]),
            },
            "phones": {"cache_mb": self.choice([2, 64])},
            "media": {
                "layer_kbps": self.choice(
                    [[300, 450, 750, 1500], [60, 90, 150, 600], [100, 200], [150]]
                )
            },
            "radio": {
                "backbone": {
                    "unicast_mbps": unicast_mbps,
                    "aggregation_frames": aggregation_frames,
                    "mtu": self.choice([1500, 1500, 1500, 1000]),
                },
                "access": {
                    "channels": self.choice([12, 12, 3, 1, 0]),
                    "dtim_ms": self.choice([0, 0, 205]),
                },
            },
        }

    def _draw_clip_versions(self, index: int) -> list[Table]:
        clip = {
            "name": f"/site/replay/{index}",
            "position": self._draw_publisher_position(),
            "count": self.randint(1, 3),
            "interval_s": 5,
        }
        times = sorted(self.sample(range(self._duration_s - 15), self.randint(1, 2)))
        return [
            {**clip, "version": version, "publish_at_s": time, "length_s": self.randint(1, 14)}
            for version, time in enumerate(times, start=1)
        ]

    def _draw_client(self) -> str:
        mixed_client = self.choice(["node", "node", "node", "browser"])
        if self._client == "mixed":
            return mixed_client
        is_ad_hoc = self._site["radio"]["access"]["channels"] == 0
        return "node" if is_ad_hoc else self._client

    def _draw_group(self, index: int) -> Table:
        group: Table = {
            "name": f"group{index}",
            "count": self.choice([1, 3, 6, 20]),
            "area": "offsite" if self._draw_is_offsite() else self._draw_area(),
            "speed_mps": self.choice([0, 1.2, 4]),
            "watch": [self.choice(["/site/live/*", "/site/replay/*", "/site/*"])],
            "client": self._draw_client(),
            "start_s": [self.randint(0, 10), 20],
        }
        if self.random() < 0.7:
            group["watch_s"] = [2, 30]
        if group["area"] != "offsite" and self.random() < 0.2:
            group["move_to"] = {"at_s": self.randint(5, 30), **self._draw_area()}
        return group

    def _draw_target(self) -> Table:
        content_name = self.choice(self._site["cameras"] + self._site["clips"])["name"]
        targets: list[Table] = [
            {"role": "relay", "count": 1},
            {"role": "relay", "fraction": self.choice([0.2, 0.5, 1])},
            {"role": "relay", "area": self._draw_area()},
            {"role": "phone", "fraction": 0.3},
            {"role": "phone", "audience": self.choice(self._site["audience"])["name"], "count": 2},
            {"role": "publisher", "content": content_name},
            {"custodians_of": content_name, "spare": self.choice([1, 1, 2])},
        ]
        if "uplink" in self._site:
            targets.append({"role": "uplink"})
        return self.choice(targets)

    def _draw_fault(self) -> Table:
        action = self.choice(FAULT_ACTIONS)
        fault = {
            "action": action,
            "at_s": self.uniform(0, self._duration_s),
            "target": self._draw_target(),
        }
        if self.random() < 0.85:
            fault["for_s"] = self.uniform(0.1, self.choice([2, 25]))
        if action in FAULT_RATE_RANGES:
            fault["rate"] = self.uniform(*FAULT_RATE_RANGES[action])
        if action == "skew":
            fault["offset_s"] = self.choice([-1, 1]) * self.choice([30, 3600, 1e9])
        return fault
