#!/usr/bin/python3 -B
"""B3, CUS1, DIR6: a clip that all poles list as active and hold cannot be fetched.

The clip has `--retention 40`. All poles are off for 25 s, which they do not count, but the crew's
node runs on and does. From 40 s on it refuses the requests that poles route to it as `withdrawn`,
and they search for no custodian. Expected: every pole that lists the clip as active serves it.
--control stops the crew's node together with the poles.
"""
import glob
import signal
import time

from harness.case import log_event, require_condition, run_case
from harness.sites.directory import DirectorySite

POLES = ["p1", "p2", "p3", "p4"]
LINKS = [("crew", "p1"), ("crew", "p4"), ("p1", "p2"), ("p1", "p3"), ("p1", "p4")]
RETENTION_S = 40


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", *POLES], LINKS) as site:
        site.start_nodes("crew", *POLES[:3])
        site.publish_clip("crew", "/h/other", seed=1)
        name = site.publish_clip("crew", "/h/clip", "--retention", RETENTION_S, duration_s=4)
        published_at = time.monotonic()
        stopped_nodes = POLES[:3] + (["crew"] if is_control else [])
        site.stop_nodes(*stopped_nodes, signal_number=signal.SIGTERM)
        # The crew walks from p1 to p4, which is no custodian.
        site.set_link_loss([("crew", "p1")], 100)
        time.sleep(25)
        site.start_nodes(*stopped_nodes, "p4")
        time.sleep(max(0, published_at + RETENTION_S + 2 - time.monotonic()))
        log_event({node: site.list_states(node)[name] for node in ["crew", *POLES]})
        download = site.run_cli("p4", "get", "/h/clip", "--raw", "raw", "--timeout", 5)
        http_status, _, body = site.fetch_path("p4", f"/hls{name}/0.m4s")
        log_event("HLS on p4:", http_status, body[:150] if http_status != 200 else "")
        archive = site.run_cli("crew", "export", "--all", "-o", "archive", "--copy")
        require_condition(site.list_states("p4")[name] == "active", "the clip has expired on p4")
        violations = ["p4 cannot fetch a clip that it lists"] if download.returncode else []
        if archive.returncode == 0 and len(glob.glob("archive/**/*.json", recursive=True)) < 2:
            violations.append("`export --all` on the publisher exits with 0 without that clip")
        return violations


run_case(detect_fault)
