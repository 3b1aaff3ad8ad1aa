#!/usr/bin/python3 -B
"""PRO1, FLE4: a partial survey silently removes a pole whose ridgecastd.toml has a syntax error.

p2's file has an unquoted value. The operator provisions one new pole with a new Wi-Fi password.
Expected: status 2 with the line, as with the full survey, or a warning that names p2.
--control leaves the file valid. Harness: tests/cases/fleet.
"""
from harness.case import run_case
from harness.sites.fleet import FleetSite

HEADER = "name,latitude,longitude\n"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, []) as site:
        rows = [f"p{index},{51.5 + index * 0.0004:.4f},-0.12\n" for index in range(1, 6)]
        (site.directory / "poles.csv").write_text(HEADER + "".join(rows[:4]))
        (site.directory / "new.csv").write_text(HEADER + rows[4])
        site.run_checked(None, "key", "site", "/hartwell")
        site.run_checked(None, "provision", "poles.csv", "-o", "poles", "--country", "GB")
        config_path = site.directory / "poles/p2/ridgecastd.toml"
        edit = 'battery_path = "/run/battery"\n' if is_control else "battery_path = /run/battery\n"
        config_path.write_text(edit + config_path.read_text())
        result = site.run_cli(
            None, "provision", "new.csv", "-o", "poles", "--wifi-password", "new-password"
        )
        print(result.errors)
        pole_id = site.query_json(None, "key", "show", "poles/p2/pole.cert")["id"]
        list_path = site.directory / "poles/p1/pole-ids"
        is_listed = list_path.exists() and pole_id in list_path.read_text()
        is_open = "ap0_key_hex=\n" in (site.directory / "poles/p2/radio.conf").read_text()
        print(f"p2 is in p1's pole-ids: {is_listed}; p2's network is still open: {is_open}")
        return result.returncode == 0 and "p2" not in result.errors and (is_open or not is_listed)


run_case(detect_fault)
