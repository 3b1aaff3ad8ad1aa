#!/usr/bin/python3 -B
"""PRO1: provisioning again keeps each pole's access channel.

The first survey fixes the channels, as the one that `--crowd` suggests does. The other two have
no channel column. Trigger: the second omits pole-14. Control: it omits none. A run that refuses
the second survey passes.
"""
from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite

CHANNELS = [116, 132, 136, 140]
ROWS = [f"pole-{index},{index % 6 * 60},{index // 6 * 60}" for index in range(36)]


def provision_rows(site, rows, header="name,x,y"):
    (site.directory / "poles.csv").write_text("\n".join([header, *rows]) + "\n")
    result = site.query_json(
        None,
        "provision",
        "poles.csv",
        "--output",
        "poles",
        "--country",
        "GB",
        "--backbone-width",
        80,
        "--access-width",
        20,
    )
    print(len(rows), "rows:", result.get("error", "provisioned"))
    return {pole["label"]: pole["access_channel"] for pole in result.get("poles", [])}


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        site.run_checked(None, "key", "site", "/hartwell")
        rows = [
            f"{row},{CHANNELS[(index % 6 + 2 * (index // 6)) % len(CHANNELS)]}"
            for index, row in enumerate(ROWS)
        ]
        expected = require_condition(
            provision_rows(site, rows, "name,x,y,channel"), "the first run failed"
        )
        provision_rows(site, ROWS if is_control else ROWS[:14] + ROWS[15:])
        observed = require_condition(provision_rows(site, ROWS), "the third run failed")
        changes = {
            label: (channel, observed[label])
            for label, channel in expected.items()
            if observed[label] != channel
        }
        print("changed channels:", changes)
        return bool(changes)


run_case(detect_fault)
