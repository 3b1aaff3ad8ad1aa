#!/usr/bin/python3 -B
"""PRO1, PRO3, PRO5: a survey of only the new or moved poles plans their Wi-Fi as a whole site.

Trigger: a site of 25 poles, 100 m apart, is provisioned with Wi-Fi. Later surveys have only
one new pole, and only two moved poles, as docs/deployment.md allows.
Expected: those poles get the backbone settings of the other poles, and the new pole does not get
the access channel of the pole beside it.
Control: the later surveys have all poles.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite

BACKBONE_KEYS = ("mesh0_channel", "mesh0_power_dbm", "mesh0_search_channels")


def provision_poles(site, positions):
    """`positions` has the metres north and east of each label."""
    rows = [
        f"{label},{51.1 + north / 111_250:.6f},{-2.6 + east / 70_030:.6f}"
        for label, (north, east) in positions.items()
    ]
    (site.directory / "poles.csv").write_text("name,latitude,longitude\n" + "\n".join(rows) + "\n")
    site.run_checked(None, "provision", "poles.csv", "--output", "poles", "--country", "GB")


def read_radio_settings(site, label):
    lines = (site.directory / "poles" / label / "radio.conf").read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line)


def detect_fault(checkout, is_control):
    positions = {
        f"p{row}{column}": (100 * row, 100 * column) for row in range(5) for column in range(5)
    }
    violations = []
    with FleetSite(checkout, ["p00"]) as site:
        site.run_checked(None, "key", "site", "/hartwell")
        provision_poles(site, positions)
        for changes in ({"new": (20, 20)}, {"p22": (200, 235), "p23": (200, 265)}):
            positions.update(changes)
            provision_poles(site, positions if is_control else changes)
            expected = read_radio_settings(site, "p44")
            for label in changes:
                observed = read_radio_settings(site, label)
                violations += [
                    f"{label} has {key}={observed[key]!r}; the site has {expected[key]!r}"
                    for key in BACKBONE_KEYS
                    if observed[key] != expected[key]
                ]
        channels = [read_radio_settings(site, label)["ap0_channel"] for label in ("new", "p00")]
        if channels[0] == channels[1]:
            violations.append(f"new and p00 are 28 m apart, and both have channel {channels[0]}")
    print(*violations, sep="\n")
    return bool(violations)


run_case(detect_fault)
