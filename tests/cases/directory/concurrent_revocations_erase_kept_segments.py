#!/usr/bin/python3 -B
"""`revoke --erase` must destroy only what it listed, and nothing that the previous run kept.

Trigger: a `revoke` with an earlier time and without `--erase` was run on a computer that was out of
range, and spreads after the `--erase`. Control: it runs after that computer has rejoined.
In both cases a last `revoke` returns to the original time.
"""
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def format_present_time():
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "operator", "p1", "p2", "p3"]) as site:

        def revoke_key(node, cutoff, *options):
            return site.run_cli(
                node, "revoke", "keys/camera.cert", "--keep-before", cutoff, *options
            ).returncode

        site.start_nodes()
        site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        early_cutoff = format_present_time()
        versioned_name = site.wait_for_acknowledgements("camera", NAME, 10)["stream"][
            "versioned_name"
        ]
        time.sleep(4)
        cutoff = format_present_time()
        site.wait_for_acknowledgements("camera", NAME, 15)
        require_condition(revoke_key("operator", cutoff) == 0, "the first revocation failed")
        time.sleep(2)

        site.partition_nodes("operator")
        site.wait_for_neighbors("operator", 0)
        if not is_control:
            revoke_key("operator", early_cutoff)
        require_condition(
            revoke_key("p1", cutoff, "--erase", "--yes") == 0, "revoke --erase failed"
        )
        time.sleep(2)
        require_condition(
            not site.list_unserved_segments("p2", versioned_name, 10),
            "the kept segments are not served after --erase",
        )
        site.heal_partitions()
        site.wait_for_neighbors("operator", 3)
        time.sleep(8)
        if is_control:
            revoke_key("operator", early_cutoff)
            time.sleep(3)
        require_condition(revoke_key("p1", cutoff) == 0, "the last revocation failed")
        if wait_until(lambda: not site.list_unserved_segments("p2", versioned_name, 10), 10):
            return []
        log_event("stored:", site.get_reply("p2", "take_inventory", name=versioned_name, timeout=5))
        return [
            f"segments {site.list_unserved_segments('p2', versioned_name, 10)} are erased, "
            "although the only --erase kept them"
        ]


run_case(detect_fault)
