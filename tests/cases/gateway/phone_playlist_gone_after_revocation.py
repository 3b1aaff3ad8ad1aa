#!/usr/bin/python3 -B
"""The live playlist of an active name is answered with 410, which ends a stock player.

A phone with its own gateway plays a stage that an intruder has taken over. It is out of range for
4 s, in which the intruder is revoked. The pending playlist request must not fail as `withdrawn`,
since the name means the first camera again. AREA: gateway. --control keeps the phone in range.
"""
import subprocess
import threading
import time

from harness.case import log_event, run_case
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.web_clients import HTTP_PORT

FEED = "/h/live"
PHONE_HOST = "127.0.2.1"


def format_tunnel(listen_host, remote_host):
    return (
        '[[tunnels]]\nprotocol="udp"\nlink="access"\nmbps=100\n'
        f'listen="{listen_host}:6400"\nremote="{remote_host}:6400"\n'
    )


def run_nft(rules):
    subprocess.run(["/usr/sbin/nft", "-f", "-"], check=True, text=True, input=rules)


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "intruder", "p1", "p2", "p3"]) as site:
        site.settings["p1"] = format_tunnel(site.get_address("p1"), PHONE_HOST)
        site.start_nodes()
        with open("mobile.toml", "w") as file:
            file.write(
                'site_certificate="keys/site.cert"\ndata_directory="mobile"\n'
                f'control_socket="mobile.sock"\ngateway={{listen="{PHONE_HOST}:{HTTP_PORT}",'
                f'web_root="{checkout}/web/dist"}}\n'
                + format_tunnel(PHONE_HOST, site.get_address("p1"))
            )
        site.spawn_process(
            [f"{checkout}/build/bin/ridgecastd", "-c", "mobile.toml"], stderr=subprocess.DEVNULL
        )
        site.nodes = [*site.nodes, "mobile"]
        site.gateway_hosts["mobile"] = PHONE_HOST
        path = create_grey_video("a.y4m", 4)
        site.start_camera("camera", FEED, path)
        genuine = site.wait_for_stream("p1", FEED, 3)
        uri = site.fetch_path("mobile", f"/hls{FEED}/index.m3u8").body.decode().split()[-1]
        responses, stop_event = [], threading.Event()

        def poll_playlist():
            while not stop_event.wait(1):
                responses.append(site.fetch_path("mobile", uri))

        poller = threading.Thread(target=poll_playlist, daemon=True)
        poller.start()
        time.sleep(2)
        site.start_camera("intruder", FEED, path)
        site.wait_for_stream("p1", FEED, 4, excluded_ids=[genuine["id"]])
        if not is_control:
            run_nft(
                "table inet air { chain input { type filter hook input priority 0;\n"
                "udp dport 6400 drop; }\n}\n"
            )
        site.run_checked("p2", "revoke", "keys/intruder.cert")
        time.sleep(4)
        if not is_control:
            run_nft("delete table inet air\n")
        time.sleep(8)
        stop_event.set()
        poller.join()
        log_event([response.status for response in responses])
        gone = [response.body for response in responses if response.status == 410]
        return gone and f"410 for the live playlist of {FEED}: {gone[0]}"


run_case(detect_fault)
