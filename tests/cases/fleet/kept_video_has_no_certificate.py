#!/usr/bin/python3 -B
"""A stock NDN client cannot verify a clip that still plays after `revoke --keep-before`.
Expected: NDNts verifies the kept clip. --control revokes nothing.
`revoke` keeps nothing. --control revokes nothing.
"""
import os
import subprocess
import time
from pathlib import Path

from operator_site import Site, require_condition, run_script, wait_until

CLIENT_PATH = Path(__file__).resolve().parents[2] / "e2e/ndnts_client.mjs"


def detect_fault(checkout, is_control):
    with Site(checkout, ["p1", "p2", "p3"], ["crew"]) as site:

        def can_verify_clip():
            address = f"ws://{site.get_address('p2')}:{site.port}/ndn"
            arguments = [address, site.directory / "keys/site.cert", "segment", "/hartwell/clip"]
            environment = dict(os.environ, RIDGECAST_TEST_KEPT_VERSION="" if is_control else "1")
            client = subprocess.run(["node", CLIENT_PATH, *arguments], env=environment, timeout=60)
            return client.returncode == 0

        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.check_cli("crew", "publish", "/hartwell/clip", site.create_video("clip.y4m", 2))
        site.stop_nodes("crew")
        if is_control:
            return not can_verify_clip()
        time.sleep(4)
        site.check_cli("p2", "revoke", "keys/crew.cert", "--keep-before", "now")
        require_condition(wait_until(lambda: site.fetch_digests("p2", "/hartwell/clip")), "no clip")
        return not can_verify_clip()


run_script(detect_fault)
