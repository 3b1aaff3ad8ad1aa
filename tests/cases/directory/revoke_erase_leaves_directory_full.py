#!/usr/bin/python3 -B
"""After the key that filled the directory is revoked, other keys must be able to publish again.

Trigger: `revoke --erase`. Control: `revoke` without `--erase`.
It publishes about 70,000 records through the control socket, so it takes several minutes.
"""
import json
import time
from full_directory import fill_directory
from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["p1", "p2"]) as site:
        for label in ("stolen", "crew"):
            site.run_checked(None, "key", "publisher", label, "/h", is_quiet=True)
        site.start_nodes("p1")
        error = fill_directory("p1", "stolen")
        require_condition(
            error.get("code") == "quota_exceeded", f"the directory is not full: {error}"
        )
        log_event(error["message"])
        revocation = site.finish_cli(
            site.spawn_cli(
                "p1", "revoke", "keys/stolen.cert", *([] if is_control else ["--erase", "--yes"])
            ),
            is_quiet=True,
            timeout_s=900,
        )
        require_condition(revocation.returncode == 0, f"revoke failed: {revocation.errors[-300:]}")
        log_event(revocation.output.strip())

        # A node evicts ended streams when it receives a record from a neighbour.
        site.partition_nodes("p2")
        site.start_nodes("p2")
        site.run_checked("p2", "safety", "announce", "Test")
        site.heal_partitions()
        require_condition(
            wait_until(lambda: site.get_reply("p1", "list_announcements")["result"], 240),
            "p1 did not receive the record of p2",
        )
        time.sleep(5)
        log_event(f"p1 now lists {len(site.list_states('p1'))} versions")
        publication = site.run_cli(
            "p1",
            "publish",
            "/h/replay/goal",
            create_video("clip.y4m", 2),
            "--key",
            "keys/crew.key",
            "--timeout",
            "5",
            "--json",
        )
        if list(site.list_states("p1", "/h/replay").values()) == ["active"]:
            return []
        error = json.loads(publication.output)["error"]
        require_condition(error["code"] == "quota_exceeded", f"unexpected error: {error}")
        return ["a valid key cannot publish: " + error["message"]]


run_case(detect_fault)
