#!/usr/bin/python3 -B
"""A page never gets `end` for a feed that the expiry of its key has ended.

`ridgecast key` issues keys for a day or more, so tests/e2e/certificates.py signs the camera's
certificate again with a validity that the next `set-time` ends.
--control ends the feed with SIGINT instead.
"""
import signal
import sys
import time
from pathlib import Path

from gateway_harness import (
    Page,
    Site,
    create_video,
    log_event,
    require_condition,
    run_script,
    wait_until,
)

FEED = "/h/live/main"
END_TIMEOUT_S = 60


def run_scenario(checkout, is_control):
    with Site(checkout, ["c", "p1", "p2", "p3"]) as site:
        sys.path.insert(0, f"{checkout}/tests/e2e")
        from certificates import expire_certificate_now

        expire_certificate_now(Path("keys/c.cert"), Path("keys/site.key"))
        site.start_nodes()
        camera = site.start_camera("c", FEED, create_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 4)
        with Page(site) as page:
            page.call_method("goto", f"{site.get_url('p3')}/#{FEED}")
            page.wait_for_phase("playing")
            time.sleep(6)
            if is_control:
                camera.send_signal(signal.SIGINT)
            else:
                log_event(site.check_cli("p3", "set-time").strip())
            log_event("publish exited with", camera.wait(60))
            segment_count = require_condition(
                wait_until(lambda: site.describe_stream("p3", FEED).get("segment_count")),
                "the pole lists the feed as running",
            )
            wait_until(lambda: page.get_player()["phase"] == "ended", END_TIMEOUT_S)
            player = page.get_player()
            messages = [entry for entry in page.list_text_messages() if not entry["isSent"]]
            log_event(player, [(entry["type"], entry.get("number")) for entry in messages[-5:]])
        if player["phase"] != "ended":
            return (
                f"{END_TIMEOUT_S} s after the pole listed the feed as ended with {segment_count} "
                f"segments, the page shows {player['overlay']!r}"
            )


run_script(run_scenario)
