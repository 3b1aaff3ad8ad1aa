#!/usr/bin/python3 -B
"""FLE2, FLE7: `fleet send` lists a pole that refuses the release, and exits with 1.

One of 13 neighbouring poles has a mistyped key in its ridgecastd.toml, so its `--check` fails.
Trigger: a site prefix of 99 bytes. Control: /hartwell.
"""
import time
from harness.case import run_case
from harness.sites.fleet import FleetSite

LONG_PREFIX = (
    "/uk/org/hartwell-ridge-festival-of-music-and-the-performing-arts"
    "/summer-2027/main-site/video-network"
)


def detect_fault(checkout, is_control):
    poles = [f"Camping South Field {index:02}" for index in range(13)]
    with FleetSite(
        checkout, poles, ["operator-pc"], prefix="/hartwell" if is_control else LONG_PREFIX
    ) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("operator-pc", len(poles))
        time.sleep(3)
        config_path = site.get_host_directory(poles[0]) / "ridgecastd.toml"
        config_path.write_text("batery_path = 'level'\n" + config_path.read_text())
        (site.directory / "fleet.toml").write_text("cache_mb = 100\n")
        send = site.run_cli("operator-pc", "fleet", "send", "--config", "fleet.toml")
        return send.returncode == 0 or "refused" not in send.output


run_case(detect_fault)
