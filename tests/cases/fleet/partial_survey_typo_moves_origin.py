#!/usr/bin/python3 -B
"""PRO1, PRO4: a partial survey with a pole 111 km away is accepted, and replaces the map origin.

The survey has one moved pole, with latitude 52.5 for 51.5. Expected: status 2, and an unchanged
origin. --control has that row in the full survey. Harness: tests/cases/fleet.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite

HEADER = "name,latitude,longitude\n"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        rows = [f"p{index},{51.5 + index * 0.0004:.4f},-0.12\n" for index in range(1, 6)]
        (site.directory / "poles.csv").write_text(HEADER + "".join(rows))
        site.run_checked(None, "key", "site", "/hartwell")
        site.run_checked(None, "provision", "poles.csv", "-o", "poles")
        origin_path = site.directory / "poles/.origin"
        origin = origin_path.read_text()
        other_rows = "".join(rows[:4]) * is_control
        (site.directory / "moved.csv").write_text(HEADER + other_rows + "p5,52.5020,-0.1195\n")
        result = site.run_cli(None, "provision", "moved.csv", "-o", "poles")
        print("origin:", origin.strip(), "->", origin_path.read_text().strip())
        (site.directory / "new.csv").write_text(HEADER + "p6,51.5024,-0.12\n")
        site.run_cli(None, "provision", "new.csv", "-o", "poles")
        return result.returncode == 0 or origin_path.read_text() != origin


run_case(detect_fault)
