"""Upgrades a running site with `fleet`, and reads back all its video.
Usage: upgrade_check.py OLD_CHECKOUT NEW_CHECKOUT. Exit status: 0 right, 1 fault, 2 set-up
failed.
1. Four poles and a camera run OLD. They store two clips, a feed, a cut and a withdrawn clip.
2. NEW is staged, and a trial on three poles fails after NEW has opened their stores. They roll
back to OLD.
3. All poles but p4, which is off, switch to NEW. The camera is upgraded by hand. p4 returns and
catches up.
4. More video is published under NEW, and all poles restart through their OLD launcher.
5. `fleet` returns the site to OLD's package. After each step, every running pole must serve all
the video with the published digests, and not the withdrawn clip.
"""
import signal
import sys
import time
from pathlib import Path

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

OLD, NEW = (Path(argument).resolve() for argument in sys.argv[1:3])

POLES = ["p1", "p2", "p3", "p4"]
SWITCH = ("fleet", "switch", "--rejoin-timeout", 20)
WITHDRAWN_NAME = "/hartwell/replay/withdrawn"


class Fault(Exception):
    pass


def check(condition, message):
    if not condition:
        raise Fault(message)


def publish_video(site, digests, name, *options, checkout):
    site.run_checked(
        "camera",
        "publish",
        name,
        create_video("input.y4m", 6, len(digests)),
        "--preset",
        "light",
        "--digests",
        "published.sha256",
        *options,
        checkout=checkout,
    )
    lines = (site.directory / "published.sha256").read_text().splitlines()
    digests[name] = {line.split()[1]: line.split()[0] for line in lines}
    require_condition(digests[name], f"{name} has no digests")


def check_video(site, digests, poles, checkout, step):
    for pole in poles:
        check(
            wait_until(
                lambda: site.query_json(pole, "status", checkout=checkout).get("is_ready"), 60
            ),
            f"{step}: {pole} is not ready",
        )
        for name, expected in digests.items():
            observed = wait_until(lambda: site.fetch_digests(pole, name, checkout=checkout), 30)
            check(observed == expected, f"{step}: {pole} serves {name} as {observed}")
        check(
            not site.fetch_digests(pole, WITHDRAWN_NAME, checkout=checkout),
            f"{step}: {pole} serves the withdrawn clip",
        )
        check(site.fetch_as_operator(pole, "/") == b"player", f"{step}: {pole} has no player")
    print(f"== {step}: {len(digests)} videos are intact on {', '.join(poles)}", flush=True)


def run_fleet(site, *arguments, expected_status=0):
    process = site.run_cli("p1", *arguments, checkout=NEW, timeout_s=400)
    check(process.returncode == expected_status, f"{arguments} exited with {process.returncode}")


def runs_package(site, pole):
    return "/releases/" in str(Path(f"/proc/{site.daemons[pole].pid}/exe").readlink())


def run_steps(site):
    site.provision_site()
    site.start_nodes()
    for pole in POLES[:3]:
        site.supervise_node(pole)
    site.wait_for_routes("camera", 4)
    digests = {}
    for name in ("/hartwell/replay/a", "/hartwell/replay/b", WITHDRAWN_NAME):
        publish_video(site, digests, name, checkout=OLD)
    publish_video(site, digests, "/hartwell/live/main", "--live", checkout=OLD)
    site.run_checked("p1", "withdraw", WITHDRAWN_NAME)
    del digests[WITHDRAWN_NAME]
    site.run_checked(
        "camera",
        "cut",
        "/hartwell/live/main",
        "/hartwell/replay/cut",
        "--start",
        2,
        "--duration",
        4,
    )
    digests["/hartwell/replay/cut"] = require_condition(
        site.fetch_digests("p1", "/hartwell/replay/cut"), "no cut"
    )
    check_video(site, digests, POLES, OLD, "before")

    package = site.build_package(NEW, "new.deb", version="99")
    (site.directory / "fleet.toml").write_text("tls_certificates = []\n")
    run_fleet(site, "fleet", "send", "--package", package, "--config", "fleet.toml")
    run_fleet(site, *SWITCH, "--trial-pole", *POLES[:3], expected_status=1)
    for pole in POLES[:3]:
        check(
            "starting release 1" in site.read_log(pole) and not runs_package(site, pole),
            f"{pole} did not roll back",
        )
    check_video(site, digests, POLES, OLD, "after the rollback")
    publish_video(site, digests, "/hartwell/replay/after-rollback", checkout=OLD)

    site.stop_nodes("p4", signal_number=signal.SIGKILL)
    run_fleet(site, "fleet", "send", "--package", package)
    run_fleet(site, *SWITCH)
    site.stop_nodes("camera")
    site.start_nodes("camera", checkout=NEW)
    site.start_nodes("p4", should_wait=False)
    site.supervise_node("p4")
    check(
        wait_until(
            lambda: site.get_fleet_poles("p1").get("p4", {}).get("state") == "current", 120, 2
        ),
        "p4 did not catch up",
    )
    check(all(runs_package(site, pole) for pole in POLES), "a pole does not run the new package")
    check_video(site, digests, POLES, NEW, "after the switch")

    publish_video(site, digests, "/hartwell/replay/new", checkout=NEW)
    publish_video(site, digests, "/hartwell/live/new", "--live", checkout=NEW)
    for pole in POLES:
        site.daemons[pole].kill()
    time.sleep(4)
    check_video(site, digests, POLES, NEW, "after a restart")
    check(all(runs_package(site, pole) for pole in POLES), "a pole lost the new package")

    run_fleet(
        site, "fleet", "send", "--package", site.build_package(OLD, "old.deb"), "--allow-downgrade"
    )
    run_fleet(site, *SWITCH)
    check_video(site, digests, POLES, OLD, "after the downgrade")


def detect_fault(*_):
    with FleetSite(OLD, POLES, ["camera"]) as site:
        try:
            run_steps(site)
        except Fault as fault:
            return str(fault)
    return False


run_case(detect_fault, checkout_count=2)
