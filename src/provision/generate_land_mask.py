"""Prints land_mask.inc from land-10m.json of the npm package world-atlas 2.0.2.

Usage: python3 generate_land_mask.py land-10m.json > land_mask.inc
"""

import itertools
import json
import math
import sys
from pathlib import Path
from typing import Any

HEADER = """\
// Written by generate_land_mask.py from Natural Earth 1:10m land, which is in the public domain.
// One row for each degree of latitude from 90 S, and one bit for each degree of longitude from
// 90 W to 90 E, from the highest. A bit is set for land, and beyond 70 S and 60 N."""


def list_land_cells(topology: dict[str, Any]) -> set[tuple[int, int]]:
    """Returns the (latitude, longitude) of the south-west corner of each cell with land."""
    scale, offset = topology["transform"]["scale"], topology["transform"]["translate"]
    cells: set[tuple[int, int]] = set()
    crossings: dict[int, list[float]] = {latitude: [] for latitude in range(-90, 90)}
    for arc in topology["arcs"]:
        positions = zip(*(itertools.accumulate(deltas) for deltas in zip(*arc)))
        points = [(x * scale[0] + offset[0], y * scale[1] + offset[1]) for x, y in positions]
        cells.update((math.floor(y), math.floor(x)) for x, y in points)
        for (x0, y0), (x1, y1) in itertools.pairwise(points):
            if abs(x1 - x0) > 180:  # It crosses the antimeridian.
                continue
            for latitude in range(math.ceil(min(y0, y1) - 0.5), math.ceil(max(y0, y1) - 0.5)):
                crossings[latitude].append(x0 + (x1 - x0) * (latitude + 0.5 - y0) / (y1 - y0))
    for latitude, longitude in itertools.product(range(-90, 90), repeat=2):
        # Longitude 170 W is at sea between 70 S and 60 N.
        crossing_count = sum(-170 < x < longitude + 0.5 for x in crossings[latitude])
        if crossing_count % 2 == 1 or not -70 <= latitude < 60:
            cells.add((latitude, longitude))
    return cells


def main() -> None:
    cells = list_land_cells(json.loads(Path(sys.argv[1]).read_text()))
    print(HEADER)
    for latitude in range(-90, 90):
        bits = "".join(str(int((latitude, longitude) in cells)) for longitude in range(-90, 90))
        print(f'"{int(bits, 2):045x}",')


if __name__ == "__main__":
    main()
