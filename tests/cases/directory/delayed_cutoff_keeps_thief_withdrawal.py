#!/usr/bin/python3 -B
"""DIR13: `revoke --keep-before` keeps nothing that reached the poles after the cutoff.

The operator's laptop reaches only p4, which is cut off from the three other poles. Trigger: the
laptop loses that link 2.5 s into `revoke`. Control: it keeps the link. The revoked key goes on with
its feed and withdraws a clip; all links return after 30 s. Harness: tests/cases/directory.
"""
import time
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["camera", "laptop", "p1", "p2", "p3", "p4"]) as site:
        site.start_nodes()
        clip = site.publish_clip("laptop", "/h/replay/goal")
        site.start_feed("camera", NAME)
        site.wait_for_acknowledgements("camera", NAME, 2)
        time.sleep(3)
        site.partition_nodes("laptop", "p4")
        publication = site.get_publication("camera", NAME)
        versioned_name = publication["stream"]["versioned_name"]
        cutoff_count = publication["fully_acknowledged_count"]
        revocation = site.spawn_cli("laptop", "revoke", "keys/camera.cert", "--keep-before", "now")
        time.sleep(2.5)
        if not is_control:
            site.partition_nodes("laptop")
        require_condition(site.finish_cli(revocation).returncode == 0, "revoke failed")
        time.sleep(10)
        site.run_checked("camera", "withdraw", "/h/replay/goal", "--key", "keys/camera.key")
        time.sleep(20)
        site.heal_partitions()

        def get_segment_count():
            reply = site.get_reply("p1", "resolve_name", name=versioned_name, timeout=3)
            return reply["result"]["segment_count"]

        require_condition(wait_until(get_segment_count, 40), "the revocation did not reach p1")
        time.sleep(15)
        violations = []
        kept_count = get_segment_count()
        log_event(f"{cutoff_count} segments at the cutoff; {kept_count} are kept")
        if kept_count > cutoff_count + 4:
            violations.append(f"{kept_count} segments are kept; expected about {cutoff_count}")
        if (state := site.list_states("p1")[clip]) != "active":
            violations.append(f"{clip} is {state} by a withdrawal from 10 s after the cutoff")
        return violations


run_case(detect_fault)
