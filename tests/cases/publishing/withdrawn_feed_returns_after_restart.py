#!/usr/bin/python3 -B
"""DIR8: a feed that is withdrawn while its camera's daemon restarts goes back on air, and
`publish` exits 0.
With --control, the daemon is not restarted.
"""
import signal

from media_site import Site, create_video, run_case, wait_until


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        publish = site.spawn_cli(
            "camera", "publish", "/h/live", create_video("input.mp4", 24), "--live"
        )
        wait_until(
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


run_case(check_behaviour)
