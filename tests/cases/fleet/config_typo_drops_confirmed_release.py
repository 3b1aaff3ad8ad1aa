#!/usr/bin/python3 -B
"""After a typo in ridgecastd.toml has been corrected, the pole starts without its confirmed
release.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2 set-up failed. Steps:
  1. Three poles confirm a release whose player is "festival".
  2. p1 gets an unknown key, and exits with 2 at seven starts (two with --control).
  3. The key is removed, and p1 starts. Its player is requested for 40 s.
Expected, as at 82b5ee6: p1 runs the confirmed release at once, and does not restart.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("p1", 2)
        (site.directory / "festival").mkdir()
        (site.directory / "festival/index.html").write_text("festival")
        site.send_config("p1", f'[gateway]\nweb_root = "{site.directory}/festival"\n')
        site.run_checked("p1", "fleet", "switch", "--rejoin-timeout", 20)
        time.sleep(7)
        site.stop_nodes("p1")
        config_path = site.get_host_directory("p1") / "ridgecastd.toml"
        config_text = config_path.read_text()
        config_path.write_text("cahce_mb = 100\n" + config_text)
        for _ in range(2 if is_control else 7):
            site.start_nodes("p1", should_wait=False)
            require_condition(site.daemons["p1"].wait(20) == 2, "expected exit status 2")
        config_path.write_text(config_text)
        site.start_nodes("p1")
        players = []
        for _ in range(40):
            try:
                players.append(site.fetch_as_operator("p1", "/").decode())
            except OSError:
                players.append("no answer")
            time.sleep(1)
        print({player: players.count(player) for player in players})
        print(*(line[:130] for line in site.read_log("p1").splitlines()[-5:]), sep="\n")
        return set(players) != {"festival"}


run_case(detect_fault)
