#!/usr/bin/python3 -B
"""EXP8, DIR3: a survey of only the new poles gives them a `pole-ids` without the rest of the site.

p1-p3 hold a clip. p4-p6 are provisioned later into the same directory, and start before their link
to the others. Expected: `export --all` on p4 exits with 3.
--control surveys all six poles in the second run. Harness: tests/cases/fleet.
"""
import time

from harness.case import require_condition, run_case
from harness.sites.fleet import CONFIG_TEMPLATE, FleetSite
from harness.video import create_video

OLD_POLES, NEW_POLES = ["p1", "p2", "p3"], ["p4", "p5", "p6"]


def provision_poles(site, poles):
    rows = [f"{pole},{51.5 + int(pole[1]) * 0.0003:.4f},-0.1200" for pole in poles]
    (site.directory / "poles.csv").write_text("name,latitude,longitude\n" + "\n".join(rows) + "\n")
    site.run_checked(None, "provision", "poles.csv", "-o", "poles", "--template", "template.toml")


def detect_fault(checkout, is_control):
    groups = [["crew", *OLD_POLES], ["cam", *NEW_POLES]]
    links = [(a, b) for group in groups for a in group for b in group if a < b]
    with FleetSite(checkout, OLD_POLES + NEW_POLES, ["crew", "cam"], links) as site:
        (site.directory / "template.toml").write_text(CONFIG_TEMPLATE)
        (site.directory / "web").mkdir()
        (site.directory / "web/index.html").write_text("player")
        site.run_checked(None, "key", "site", site.prefix)
        for publisher in site.publishers:
            site.run_checked(None, "key", "publisher", publisher, site.prefix)
        provision_poles(site, OLD_POLES)
        provision_poles(site, (OLD_POLES if is_control else []) + NEW_POLES)
        for node in site.nodes:
            site.install_files(node)
        site.start_nodes()
        site.wait_for_routes("crew", 3)
        site.run_checked("crew", "publish", "/hartwell/clip", create_video("clip.y4m", 2))
        site.run_checked("cam", "publish", "/hartwell/other", "clip.y4m")
        time.sleep(3)
        path = site.directory / "poles/p4/pole-ids"
        print("lines in poles/p4/pole-ids:", path.exists() and len(path.read_text().split()))
        export = site.run_cli("p4", "export", "--all", "-o", "archive", "--copy")
        site.fetch_digests("p4", "/hartwell/clip", is_quiet=False)
        require_condition(site.fetch_digests("p1", "/hartwell/clip"), "p1 lacks the clip")
        return export.returncode == 0


run_case(detect_fault)
