#!/usr/bin/python3 -B
"""A stock NDN client cannot verify a clip that still plays after `revoke --keep-before`.
Expected: NDNts verifies the kept clip. --control revokes nothing.
`revoke` keeps nothing. --control revokes nothing.
"""
import os
import subprocess
import time
from pathlib import Path

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video
from harness.web_clients import HTTP_PORT

CLIENT_PATH = Path(__file__).resolve().parents[2] / "e2e/ndnts_client.mjs"


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["crew"]) as site:

        def can_verify_clip():
            address = f"ws://{site.get_address('p2')}:{HTTP_PORT}/ndn"
            arguments = [address, site.directory / "keys/site.cert", "segment", "/hartwell/clip"]
            environment = dict(os.environ, RIDGECAST_TEST_KEPT_VERSION="" if is_control else "1")
            client = subprocess.run(["node", CLIENT_PATH, *arguments], env=environment, timeout=60)
            return client.returncode == 0

        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.run_checked("crew", "publish", "/hartwell/clip", create_video("clip.y4m", 2))
        site.stop_nodes("crew")
        if is_control:
            return not can_verify_clip()
        time.sleep(4)
        site.run_checked("p2", "revoke", "keys/crew.cert", "--keep-before", "now")
        require_condition(wait_until(lambda: site.fetch_digests("p2", "/hartwell/clip")), "no clip")
        return not can_verify_clip()


run_case(detect_fault)
