"""Draws the poles of an irregular valley: fields that corridors and bridges join."""

import math
import random
from dataclasses import dataclass, field

MIN_POLE_DISTANCE_M = 25
MIN_FIELD_POLE_COUNT = 8


@dataclass
class Field:
    center: complex  # Positions are complex numbers, in metres.
    # The poles fill an ellipse with these half-axes.
    inner_radius_m: float
    outer_radius_m: float
    poles: list[complex] = field(default_factory=list)


def draw_direction(generator: random.Random, max_angle: float = math.pi) -> complex:
    angle = generator.uniform(-max_angle, max_angle)
    return complex(math.cos(angle), math.sin(angle))


def draw_offset(generator: random.Random, radius_m: float) -> complex:
    return radius_m * math.sqrt(generator.random()) * draw_direction(generator)


class ValleyLayout:
    def __init__(self, generator: random.Random, field_pole_count: int) -> None:
        """The fields have about `field_pole_count` poles in total."""
        self._generator = generator
        self.poles: list[complex] = []
        self.fields: list[Field] = []
        # The poles of corridors (two rows) and bridges (one row).
        self.passage_poles: list[complex] = []
        field_count = generator.randint(2, max(2, min(7, field_pole_count // 14)))
        weights = [generator.lognormvariate(0, 0.7) for _ in range(field_count)]
        valley_direction = draw_direction(generator)
        for weight in weights:
            pole_count = max(MIN_FIELD_POLE_COUNT, field_pole_count * weight / sum(weights))
            self._add_field(pole_count, valley_direction)

    def _add_pole(self, position: complex, group: list[complex]) -> None:
        position = complex(round(position.real), round(position.imag))
        if all(abs(position - pole) >= MIN_POLE_DISTANCE_M for pole in self.poles):
            self.poles.append(position)
            group.append(position)

    def _add_field(self, pole_count: float, valley_direction: complex) -> None:
        generator = self._generator
        spacing_m = generator.uniform(40, 55)
        radius_m = spacing_m * math.sqrt(pole_count / math.pi)
        stretch = generator.uniform(1, 1.4)
        added = Field(0, radius_m / stretch, radius_m * stretch)
        parent = None
        if self.fields:
            is_side_valley = generator.random() < 0.3
            parent = generator.choice(self.fields) if is_side_valley else self.fields[-1]
            direction = valley_direction * (generator.choice([1j, -1j]) if is_side_valley else 1)
            distance_m = parent.outer_radius_m + added.outer_radius_m + generator.uniform(0, 200)
            added.center = parent.center + distance_m * direction * draw_direction(generator, 0.7)
        self._fill_field(added, spacing_m)
        self.fields.append(added)
        if parent:
            self._add_passage(parent, added)

    def _fill_field(self, target: Field, spacing_m: float) -> None:
        rotation = draw_direction(self._generator)
        origin = draw_offset(self._generator, spacing_m / 2)
        limit = math.ceil(target.outer_radius_m / spacing_m)
        for column in range(-limit, limit + 1):
            for row in range(-limit, limit + 1):
                point = origin + spacing_m * complex(column, row) + draw_offset(self._generator, 10)
                if (
                    math.hypot(
                        point.real / target.outer_radius_m, point.imag / target.inner_radius_m
                    )
                    <= 1
                ):
                    self._add_pole(target.center + point * rotation, target.poles)

    def _add_passage(self, first: Field, second: Field) -> None:
        start = min(first.poles, key=lambda pole: abs(pole - second.center), default=first.center)
        end = min(second.poles, key=lambda pole: abs(pole - start), default=second.center)
        is_bridge = self._generator.random() < 0.4
        spacing_m = self._generator.uniform(*((60, 76) if is_bridge else (45, 65)))
        step_count = math.ceil(abs(end - start) / spacing_m)
        for step in range(1, step_count):
            for offset_m in [0] if is_bridge else [-20, 20]:
                position = start + (end - start) * complex(
                    step / step_count, offset_m / abs(end - start)
                )
                self._add_pole(position + draw_offset(self._generator, 6), self.passage_poles)
