#!/usr/bin/python3 -B
"""A live session must return to the first camera when the key of the second is revoked.

Trigger: `revoke` of the key whose feed replaced a running one. Control: that feed ends with SIGINT.
"""
import signal
import threading
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"
RECOVERY_TIMEOUT_S = 70


def record_session(node, events):
    try:
        with ControlClient(node) as client:
            client.send_request("play_session", name=NAME)
            while not {"result", "error"} & (header := client.read_message()[0]).keys():
                if header:
                    events.append((time.monotonic(), header))
            events.append((time.monotonic(), header))
    except OSError:
        pass


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "stolen", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        events = []
        threading.Thread(target=record_session, args=("p3", events), daemon=True).start()
        require_condition(
            wait_until(lambda: any("segment" in event for _, event in events)), "no playback"
        )
        second_publisher = site.start_feed("stolen", NAME, seed=1)
        second_version = site.wait_for_acknowledgements("stolen", NAME, 3)["stream"]["version"]
        require_condition(
            wait_until(
                lambda: any(
                    event.get("stream", {}).get("version") == second_version for _, event in events
                )
            ),
            "the session did not move",
        )
        if is_control:
            second_publisher.send_signal(signal.SIGINT)
        else:
            site.run_checked("p1", "revoke", "keys/stolen.cert")
        changed_at = time.monotonic()

        def has_recovered():
            return any("segment" in event and at > changed_at + 8 for at, event in events)

        is_recovered = wait_until(has_recovered, RECOVERY_TIMEOUT_S)
        log_event(
            "session:",
            [
                (
                    round(at - changed_at, 1),
                    event["stream"]["version"] if "stream" in event else event,
                )
                for at, event in events
            ],
        )
        new_events = []
        threading.Thread(target=record_session, args=("p3", new_events), daemon=True).start()
        require_condition(
            wait_until(lambda: any("segment" in event for _, event in new_events)),
            "a new session does not play",
        )
        return (
            []
            if is_recovered
            else [
                f"the session got no segment for {RECOVERY_TIMEOUT_S} s; a new"
                " session plays at once"
            ]
        )


run_case(detect_fault)
