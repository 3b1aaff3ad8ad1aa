#!/usr/bin/python3 -B
"""A survey of three moved poles shifts the saved map origin, and their move is ignored.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2 set-up failed.
Steps:
  1. Provision ten poles from a survey in degrees.
  2. Provision a survey of only three of them (two with --control), each 100 m farther north.
  3. Provision a survey of one new pole, 40 m north of p0.
Expected (PRO1): the origin stays, so the moved poles are at y = 100 and the new pole at y = 40.
"""
import tomllib

from harness.case import run_case
from harness.sites.fleet import FleetSite

METRES_PER_DEGREE = 111_250


def provision_poles(site, positions):
    rows = [
        f"{label},{51.15 + y / METRES_PER_DEGREE:.7f},{-2.58 + x / 69_950:.7f}"
        for label, (x, y) in positions.items()
    ]
    (site.directory / "poles.csv").write_text("name,latitude,longitude\n" + "\n".join(rows) + "\n")
    site.run_checked(None, "provision", "poles.csv", "--output", "poles")


def read_north_offset(site, label):
    positions = [
        tomllib.loads((site.directory / f"poles/{name}/ridgecastd.toml").read_text())["position"]
        for name in (label, "p0")
    ]
    return positions[0][1] - positions[1][1]


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        site.run_checked(None, "key", "site", "/hartwell")
        provision_poles(site, {f"p{index}": (40 * index, 0) for index in range(10)})
        provision_poles(
            site, {f"p{index}": (40 * index, 100) for index in range(8 if is_control else 7, 10)}
        )
        provision_poles(site, {"new": (0, 40)})
        moved_y, new_y = read_north_offset(site, "p9"), read_north_offset(site, "new")
        print(f"p9 is {moved_y} m north of p0, expected 100; new is {new_y} m, expected 40")
        return abs(moved_y - 100) > 2 or abs(new_y - 40) > 2


run_case(detect_fault)
