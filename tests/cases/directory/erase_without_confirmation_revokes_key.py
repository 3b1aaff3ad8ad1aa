#!/usr/bin/python3 -B
"""`revoke --erase` with no terminal and no `--yes` must change nothing and exit with 2.
Trigger: the key has published nothing after the cutoff. Control: it has published one clip after
it.
"""
import time
from harness.case import run_case
from harness.sites.directory import DirectorySite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/first")
        time.sleep(2)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        time.sleep(2)
        if is_control:
            site.publish_clip("crew", "/h/replay/second", seed=1)
        revocation = site.run_cli(
            "p1", "revoke", "keys/crew.cert", "--keep-before", cutoff, "--erase"
        )
        time.sleep(2)
        publication = site.run_cli(
            "crew", "publish", "/h/replay/third", create_video("third.y4m", 2, 3), "--timeout", "15"
        )
        violations = []
        if revocation.returncode != 2:
            violations.append(
                f"the unconfirmed revoke --erase exited with {revocation.returncode}; expected 2"
            )
        if publication.returncode != 0:
            violations.append("the key is revoked: " + publication.errors.strip())
        return violations


run_case(detect_fault)
