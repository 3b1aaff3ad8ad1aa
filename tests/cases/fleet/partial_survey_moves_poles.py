#!/usr/bin/python3 -B
"""PRO1, ANN2: all poles of one output directory share one map origin.

Trigger: the north field and the south field are provisioned from separate surveys in degrees,
and then from the whole one. Control: each survey also has the poles that are already
provisioned. A run that refuses the partial survey passes.
"""
import math
from harness.case import run_case
from harness.sites.fleet import FleetSite

ROW_SPACING_DEGREES, METRES_PER_DEGREE = 0.00055, 111_250
ROWS = [
    f"pole-{index},{51.15 + index // 4 * ROW_SPACING_DEGREES:.5f},{-2.585 + index % 4 * 0.0009:.5f}"
    for index in range(24)
]


def provision_rows(site, rows):
    (site.directory / "poles.csv").write_text("name,latitude,longitude\n" + "\n".join(rows) + "\n")
    result = site.query_json(None, "provision", "poles.csv", "--output", "poles", "--country", "GB")
    print(f"{len(rows)} rows: warnings={result.get('warnings')} error={result.get('error')}")
    return {pole["label"]: pole for pole in result.get("poles", [])}


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        site.run_checked(None, "key", "site", "/hartwell")
        installed = provision_rows(site, ROWS[:12])
        added = provision_rows(site, ROWS if is_control else ROWS[12:])
        if not added:
            return False
        installed |= added
        distance_m = math.dist(installed["pole-0"]["position"], installed["pole-12"]["position"])
        expected_m = 3 * ROW_SPACING_DEGREES * METRES_PER_DEGREE
        print(f"pole-0 to pole-12: expected {expected_m:.0f} m, provisioned {distance_m:.0f} m")
        final = provision_rows(site, ROWS)
        moved_labels = [
            label
            for label in final
            if math.dist(final[label]["position"], installed[label]["position"]) > 1
        ]
        print("moved by the whole survey:", len(moved_labels))
        return abs(distance_m - expected_m) > 2 or bool(moved_labels)


run_case(detect_fault)
