#!/usr/bin/python3 -B
"""FLE4: `fleet send --wifi poles` delivers the stale settings of a backup directory.

The operator keeps a copy of poles/p1 beside it, and provisions again with a new Wi-Fi password.
Expected: p1 gets poles/p1/radio.conf, or `send` refuses two directories with one label.
--control keeps the copy outside poles/. Harness: tests/cases/fleet.
"""
import os
import shutil

from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite

SUFFIXES = [".bak", ".old", ".orig", " copy", ".stolen", *(f".{index}" for index in range(200))]


def copy_pole_directory(poles_directory):
    """Uses the first suffix that the file system lists before p1, since that entry wins."""
    for suffix in SUFFIXES:
        shutil.copytree(poles_directory / "p1", poles_directory / f"p1{suffix}")
        names = os.listdir(poles_directory)
        if names.index(f"p1{suffix}") < names.index("p1"):
            return print(f"backup: poles/p1{suffix}")
        shutil.rmtree(poles_directory / f"p1{suffix}")
    require_condition(False, "no backup name precedes p1 in the directory")


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"]) as site:
        site.provision_site("--country", "GB", "--wifi-password", "old-password")
        site.start_nodes()
        site.wait_for_routes("p1", 2)
        if is_control:
            shutil.copytree(site.directory / "poles/p1", site.directory / "p1.bak")
        else:
            copy_pole_directory(site.directory / "poles")
        options = ("-o", "poles", "--wifi-password", "new-password")
        print(site.run_checked(None, "provision", "poles.csv", *options).errors)
        if site.run_cli("p2", "fleet", "send", "--wifi", "poles").returncode == 2:
            return False
        site.run_checked("p2", "fleet", "switch", "--rejoin-timeout", 12)
        stale_poles = [
            pole
            for pole in site.poles
            if (site.get_host_directory(pole) / "data/radio.conf").read_text()
            != (site.directory / "poles" / pole / "radio.conf").read_text()
        ]
        print("stale radio.conf:", stale_poles, site.fetch_as_operator("p1", "/api/site"))
        return bool(stale_poles)


run_case(detect_fault)
