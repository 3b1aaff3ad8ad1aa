#!/usr/bin/python3 -B
"""PRO3: deleting `allows_weather_channels` from wifi.json turns the option on.

deployment.md: "deleting one there restores its default". The default is off.
--control passes --weather-radar-channels=false instead. Harness: tests/cases/fleet.
"""
import json

from harness.case import run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, [f"p{index}" for index in range(30)]) as site:
        site.provision_site("--country", "GB", "--weather-radar-channels")
        settings_path = site.directory / "poles/wifi.json"
        settings = json.loads(settings_path.read_text())
        if not is_control:
            del settings["allows_weather_channels"]
        settings_path.write_text(json.dumps(settings))
        options = ["--weather-radar-channels=false"] * is_control
        site.run_checked(None, "provision", "poles.csv", "-o", "poles", *options)
        weather_count = sum(
            "ap0_radar_check_minutes=10" in path.read_text()
            for path in site.directory.glob("poles/*/radio.conf")
        )
        print("poles on channels 120 to 128:", weather_count)
        return weather_count > 0


run_case(detect_fault)
