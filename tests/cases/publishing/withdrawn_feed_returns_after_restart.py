#!/usr/bin/python3 -B
"""DIR8: a feed that is withdrawn while its camera's daemon restarts goes back on air, and
`publish` exits 0.
With --control, the daemon is not restarted.
"""
import signal

from harness.case import run_case, wait_for_condition
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_numbered_video("input.mp4", 24), "--live"
        )
        wait_for_condition(
            lambda: any(
                status["fully_acknowledged_count"] >= 1
                for status in site.list_publications("camera")
            )
        )
        if not is_control:
            site.stop_nodes("camera", signal_number=signal.SIGTERM)
        assert site.run_cli("p1", "withdraw", "/h/live").returncode == 0
        if not is_control:
            site.start_nodes("camera")
        site.finish_cli(publish)
        get = site.run_cli("p1", "get", "/h/live", "--copy", "-o", "feed.mkv")
        if publish.returncode == 1 and get.returncode == 1:
            return []
        return [
            f"after the withdrawal publish exits {publish.returncode} and get exits"
            f" {get.returncode}; expected 1 and 1"
        ]


run_case(detect_fault)
