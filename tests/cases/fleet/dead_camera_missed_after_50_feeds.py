#!/usr/bin/python3 -B
"""Once a site has had 50 feed names, a dead camera raises no alert and its stage has no metrics.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Publish and end 50 short feeds, /hartwell/live/friday/act-NN. --control publishes 49.
  2. Start /hartwell/live/sunday/act-01, and then kill its camera for good.
Expected (docs/monitoring.md): `dead_camera` within about 10 s.
Observed: the camera disappears from the map with no alert, and /metrics never lists the stage.
"""
import signal

from harness.case import require_condition, run_case, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

FEED_NAME = "/hartwell/live/sunday/act-01"
BATCH_SIZE = 5


def detect_fault(checkout, is_control):
    with FleetSite(checkout, ["p1", "p2", "p3"], ["camera"]) as site:
        site.provision_site()
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        options = (create_video("stage.y4m", 2, amplitude=1), "--live", "--preset", "light")
        names = [
            f"/hartwell/live/friday/act-{index:02}" for index in range(49 if is_control else 50)
        ]
        for offset in range(0, len(names), BATCH_SIZE):
            batch = [
                site.spawn_cli("camera", "publish", name, *options)
                for name in names[offset : offset + BATCH_SIZE]
            ]
            for process in batch:
                require_condition(
                    site.finish_cli(process, is_quiet=True).returncode == 0, process.args
                )

        publisher = site.spawn_cli("camera", "publish", FEED_NAME, *options, "--loop")
        require_condition(
            wait_until(
                lambda: FEED_NAME
                in site.run_cli("p1", "ls", FEED_NAME, "--json", is_quiet=True).output
            ),
            f"{FEED_NAME} is not in the catalogue",
        )
        require_condition(
            not wait_until(lambda: site.list_alerts("p1"), 6), "a running feed has an alert"
        )
        print(
            "/metrics lists the stage:",
            FEED_NAME in site.fetch_as_operator("p1", "/metrics").decode(),
        )
        require_condition(publisher.poll() is None, "publish has exited")
        publisher.kill()
        site.stop_nodes("camera", signal_number=signal.SIGKILL)
        has_alert = wait_until(lambda: ("camera", "dead_camera") in site.list_alerts("p1"), 30)
        print("alerts:", site.list_alerts("p1"))
        return not has_alert


run_case(detect_fault)
