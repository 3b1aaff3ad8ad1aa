#!/usr/bin/python3 -B
"""One HTTP GET with a 22 kB path ends ridgecastd if `player_url` is an https:// URL.

The path has 22,000 '|' characters, which browsers send unescaped. --control sends 22,000 letters.
"""
import http.client
import subprocess
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.gateway import GatewaySite

HOST = "live.example.org"
PATH_LENGTH = 22_000


def detect_fault(checkout, is_control):
    settings = {"p1": f'player_url="https://{HOST}/"\ntls_certificates=["player.pem"]'}
    with GatewaySite(checkout, ["p1"], settings=settings) as site:
        subprocess.run(
            (
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
                f"-subj /CN={HOST} -addext subjectAltName=DNS:{HOST} -keyout key.pem "
                "-out chain.pem && cat key.pem chain.pem > player.pem"
            ),
            shell=True,
            check=True,
            capture_output=True,
        )
        site.start_nodes()
        status = site.fetch_path("p1", "/poster", {"Host": HOST}).status
        require_condition(status in (301, 302, 307, 308), f"expected a redirect, got {status}")
        try:
            path = "/" + ("a" if is_control else "|") * PATH_LENGTH
            log_event("status", site.fetch_path("p1", path, {"Host": HOST}).status)
        except (OSError, http.client.HTTPException) as error:
            log_event("no response:", repr(error))
        time.sleep(2)
        if (exit_status := site.daemons["p1"].poll()) is not None:
            return f"ridgecastd exited with {exit_status}: {site.read_log('p1').splitlines()[-1]}"


run_case(detect_fault)
