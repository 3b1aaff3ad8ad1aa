#!/usr/bin/python3 -B
"""A restarted pole that has a path to a running one must learn a withdrawal before it serves.

Trigger: 11 poles of a chain with 20% packet loss restart together, having missed 41 records.
Control: only the last pole restarts.
"""
import contextlib
import time
from harness.case import require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 13)]
NAME = "/h/replay/incident"


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", *POLES], [("crew", POLES[-1]), *zip(POLES, POLES[1:])]
    ) as site:
        site.start_nodes()
        versioned_name = site.publish_clip("crew", NAME)
        require_condition(
            wait_until(lambda: versioned_name in site.list_states("p1")), "no replication"
        )
        restarted_poles = POLES[-1:] if is_control else POLES[1:]
        site.stop_nodes("crew", *restarted_poles)
        site.run_checked("p1", "withdraw", NAME)
        for index in range(40):
            site.run_checked(
                "p1", "announce", f"/h/service/{index}", "--key", "keys/crew.key", is_quiet=True
            )
        time.sleep(4)
        site.set_datagram_loss(20)
        site.start_nodes(*restarted_poles, should_wait=False)

        success_times, started_at, http_status = [], time.monotonic(), None
        while http_status != 410:
            require_condition(
                success_times or time.monotonic() < started_at + 90, "the last pole does not answer"
            )
            if time.monotonic() > started_at + 100:
                break
            with contextlib.suppress(OSError, ValueError):
                if (
                    http_status := site.fetch_path(POLES[-1], f"/hls{versioned_name}/0.m4s").status
                ) == 200:
                    success_times.append(time.monotonic() - started_at)
            time.sleep(0.1)
        if not success_times:
            return []
        return [
            f"{POLES[-1]} served the withdrawn clip from {success_times[0]:.1f} s to "
            f"{success_times[-1]:.1f} s after its start"
        ]


run_case(detect_fault)
