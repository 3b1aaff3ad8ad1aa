#!/usr/bin/python3 -B
"""On a relay with no access radio, one client adds any number of sessions to the site's figures.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails. It runs in its own network namespace.
Steps: one non-loopback address opens /channel 50 times, one after another, and reports four frozen
sessions each time. With --control the relay has an access interface.
Expected (docs/monitoring.md): "at most 38 ended ones, whatever it sends". Observed: 200 frozen
sessions, `bad_sessions`, and the condition of the critical rule RidgecastStageDegraded.
"""
import re
import time

from harness.case import require_condition, run_case
from harness.network import run_ip
from harness.sites.fleet import FleetSite
from harness.video import create_video
from harness.web_clients import WebSocketClient

CLIP_NAME = "/hartwell/replay/goal"
SUBNET = "192.0.2"


def report_ended_sessions(site):
    with WebSocketClient(site.get_address("relay"), f"{SUBNET}.200") as client:
        client.send_status(state="idle", ended=[[CLIP_NAME, [500, 10000, 5000, 1]]] * 4)
        time.sleep(0.1)


def detect_fault(checkout, is_control):
    for arguments in (
        f"address add {SUBNET}.1/24 dev lo",
        "link add ap0 up type veth peer name phone0",
        "link set phone0 up",
    ):
        run_ip(arguments)
    settings = {"relay": '[[interfaces]]\nname = "ap0"\nlink = "access"'} if is_control else {}
    with FleetSite(checkout, ["p1", "p2", "relay"], ["crew"], settings=settings) as site:
        site.subnet = SUBNET
        site.provision_site()
        config_path = site.get_host_directory("p1") / "ridgecastd.toml"
        config_path.write_text(
            config_path.read_text().replace(
                f'[gateway]\nlisten = "{SUBNET}.1', '[gateway]\nlisten = "127.0.0.1'
            )
        )
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.run_checked(
            "crew", "publish", CLIP_NAME, create_video("goal.y4m", 2), "--preset", "light"
        )
        for _ in range(50):
            report_ended_sessions(site)

        site.subnet = "127.0.0"  # p1 accepts the token over HTTP only from loopback.
        site.fetch_as_operator("p1", "/metrics")
        time.sleep(4)
        metrics = site.fetch_as_operator("p1", "/metrics").decode()
        session_count = int(re.search(r"^ridgecast_site_sessions (\d+)", metrics, re.MULTILINE)[1])
        print(f"ridgecast_site_sessions {session_count}; alerts: {site.list_alerts('p1')}")
        require_condition(session_count > 0, "no session was counted")
        return session_count > 39


run_case(detect_fault)
