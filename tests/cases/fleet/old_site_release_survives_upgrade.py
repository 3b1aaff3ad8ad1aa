#!/usr/bin/python3 -B
"""A release that the old site key signed still runs, if the new site has sent any order.
Usage: PREVIOUS_CHECKOUT=(82b5ee6) SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2
set-up failed. Steps:
  1. Under 82b5ee6, site A switches three poles to a release whose player is "thief".
  2. The site key is replaced as the manual of 82b5ee6 says, which keeps data_directory.
  3. Site B publishes a clip, and runs `fleet send` with no switch. --control omits the send.
  4. CHECKOUT is installed on the poles.
Expected (docs/fleet.md): "Releases run only under the site key that signed them".
"""
import shutil

from harness.case import get_previous_checkout, require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with FleetSite(get_previous_checkout(), ["p1", "p2", "p3"], ["crew"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        (site.directory / "thief").mkdir()
        (site.directory / "thief/index.html").write_text("thief")
        site.run_checked("p1", "safety", "announce", "Signed by the stolen key")
        site.send_config("crew", f'[gateway]\nweb_root = "{site.directory}/thief"\n')
        site.run_checked("crew", "fleet", "switch", "--rejoin-timeout", 20)
        require_condition(site.fetch_as_operator("p1", "/") == b"thief", "release 1 does not run")
        site.stop_nodes(*site.nodes)
        for path in ("keys", "poles", "hosts/crew"):
            shutil.rmtree(site.directory / path)
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.run_checked(
            "crew",
            "publish",
            "/hartwell/replay/b",
            create_video("b.y4m", 4),
            "--preset",
            "light",
        )
        if not is_control:
            site.send_config("crew", "cache_mb = 100\n")
        site.stop_nodes(*site.nodes)

        site.checkout = checkout
        site.start_nodes(should_wait=False)
        wait_until(
            lambda: site.daemons["p1"].poll() is not None or site.get_status("p1").get("is_ready"),
            30,
        )
        print(*site.read_log("p1").splitlines()[-4:], sep="\n")
        if site.daemons["p1"].poll() == 2:
            return False
        site.wait_for_routes("crew", 3)
        site.run_cli("p1", "fleet", "status")
        announcements = site.run_cli("p1", "safety", "list").output
        site.run_cli("p1", "ls", "--all")
        print("alerts:", site.list_alerts("p1"))
        players = [site.fetch_as_operator(pole, "/") for pole in site.poles]
        print("players:", players)
        return b"thief" in players or "stolen" in announcements


run_case(detect_fault)
