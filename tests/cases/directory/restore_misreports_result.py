#!/usr/bin/python3 -B
"""DIR9: `restore` lists what returns, and exits with 1 only if nothing does.

Triggers: (a) NAME is versioned, as `ls --all` prints it; (b) the source has expired, so only its
cut returns. Control: NAME has no version, and the source has no retention period.
"""
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

CLIP_NAME, SOURCE_NAME, CUT_NAME = "/h/replay/goal", "/h/replay/source", "/h/replay/cut"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        violations = []
        clip = site.publish_clip("crew", CLIP_NAME)
        site.run_checked("p1", "withdraw", clip)
        restoration = site.run_cli("p1", "restore", CLIP_NAME if is_control else clip)
        if "never published" in restoration.errors:
            violations.append(f"restore says that {clip} was never published")

        source = site.publish_clip(
            "crew", SOURCE_NAME, *(() if is_control else ("--retention", 10)), seed=1
        )
        cut = site.run_json("crew", "cut", SOURCE_NAME, CUT_NAME, "--duration", 2)["stream"][
            "versioned_name"
        ]
        require_condition(
            is_control or wait_until(lambda: site.list_states("p1")[source] == "cut_source", 30),
            f"{source} did not expire",
        )
        site.run_checked("p1", "withdraw", SOURCE_NAME)
        require_condition(site.list_states("p1")[cut] == "withdrawn", f"{cut} is not withdrawn")
        restoration = site.run_cli("p1", "restore", SOURCE_NAME)
        time.sleep(1)
        if restoration.returncode != 0 and not site.list_unserved_segments("p2", cut, 1):
            violations.append(f"restore exits with {restoration.returncode}, but {cut} plays again")
        return violations


run_case(detect_fault)
