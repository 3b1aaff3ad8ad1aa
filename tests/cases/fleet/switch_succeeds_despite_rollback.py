#!/usr/bin/python3 -B
"""On a large site, `fleet switch` exits with 0 although a reachable, staged pole rolls back.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Start 100 poles. Stage a release, and then remove its `web_root` from one of them.
  2. Run `fleet switch`. The operator's node polls five poles a second in order of identifier, so
  one
     pass takes 20 s. The trial poles are at 70% of that order, and the failing pole is at 90%.
     With --control the failing pole is at 40%, so it reports during the trial.
Expected (docs/fleet.md): `switch` lists the pole that failed, with the reason, and exits with 1.
Observed: "Switched to release 1." and exit status 0.
"""
import shutil

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite

POLE_COUNT = 100


def detect_fault(checkout, is_control):
    poles = [f"p{index + 1}" for index in range(POLE_COUNT)]
    links = [
        (poles[index], poles[other])
        for index in range(POLE_COUNT)
        for other in (index + 1, index + 10)
        if other < POLE_COUNT
    ]
    links += [("operator-pc", pole) for pole in ("p45", "p46", "p55", "p56")]
    with FleetSite(checkout, poles, ["operator-pc"], links) as site:
        site.provision_site()
        provisioned = site.query_json(None, "provision", "poles.csv", "--output", "poles")["poles"]
        polling_order = [pole["label"] for pole in sorted(provisioned, key=lambda pole: pole["id"])]
        failing_pole = polling_order[40 if is_control else 90]
        for pole in poles:
            shutil.copytree(site.directory / "web", site.get_host_directory(pole) / "festival-web")
        site.start_nodes()
        site.supervise_node(failing_pole)
        site.wait_for_routes("p45", POLE_COUNT)
        # Another node sends, so that the polling of operator-pc starts at the lowest identifier.
        output = site.send_config("p45", '[gateway]\nweb_root = "festival-web"\n').output
        require_condition(f"{POLE_COUNT} staged" in output, f"expected {POLE_COUNT} staged poles")
        shutil.rmtree(site.get_host_directory(failing_pole) / "festival-web")
        site.wait_for_routes("operator-pc", POLE_COUNT)
        switch = site.run_cli(
            "operator-pc",
            "fleet",
            "switch",
            "--rejoin-timeout",
            "8",
            "--trial-pole",
            *polling_order[70:73],
        )
        require_condition("The trial failed" not in switch.output, "the trial failed")
        require_condition(
            wait_until(lambda: site.read_log(failing_pole).count("is running as") >= 2, 30),
            f"{failing_pole} did not roll back",
        )
        print(
            f"{failing_pole} rolled back; `fleet switch` exited with {switch.returncode}. Its log:"
        )
        print(site.read_log(failing_pole))
        return switch.returncode == 0


run_case(detect_fault)
