#!/usr/bin/python3 -B
"""EXP8: poles that are removed before deployment stay in `pole-ids` of all others.

A draft survey has seven poles. The operator deletes three directories, as docs/deployment.md says,
provisions the final survey, and only then installs the four poles.
Expected: `export --all` exits with 0 on the healthy site. --control has no draft survey.
Harness: tests/cases/fleet.
"""
import shutil
import time

from harness.case import run_case
from harness.sites.fleet import FleetSite
from harness.video import create_video

POLES, REMOVED_POLES = ["p1", "p2", "p3", "p4"], ["p5", "p6", "p7"]


def detect_fault(checkout, is_control):
    with FleetSite(checkout, POLES, ["crew"]) as site:
        site.poles = POLES + ([] if is_control else REMOVED_POLES)
        site.provision_site()
        for pole in REMOVED_POLES:
            shutil.rmtree(site.directory / "poles" / pole, ignore_errors=True)
        survey_path = site.directory / "poles.csv"
        survey_path.write_text("".join(survey_path.read_text().splitlines(True)[: len(POLES) + 1]))
        site.run_checked(
            None,
            "provision",
            "poles.csv",
            "-o",
            "poles",
            "--template",
            "template.toml",
        )
        for node in site.nodes:
            site.install_files(node)
        site.start_nodes()
        site.wait_for_routes("crew", 4)
        site.run_checked("crew", "publish", "/hartwell/clip", create_video("clip.y4m", 2))
        time.sleep(3)
        export = site.run_cli("p1", "export", "--all", "-o", "archive", "--copy")
        site.fetch_digests("p1", "/hartwell/missing", is_quiet=False)
        return export.returncode != 0


run_case(detect_fault)
