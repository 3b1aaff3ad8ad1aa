#!/usr/bin/python3
"""A healed partition discards the confirmed fleet change of one side.

Steps: while p3 and p4 are off, switch p1 and p2 to one override. While p1 and p2 are off, send two
releases to p3 and p4, and switch them to another override. --control leaves all poles on, and
keeps the first override in the second file.

Expected: each confirmed override is in force, or one of the commands was refused.
"""

from operator_site import Site, require_condition, run_script, wait_until

FIRST_OVERRIDE = "custody_mb = 77\n"
SWITCH_ARGUMENTS = ("fleet", "switch", "--rejoin-timeout", 12)


def detect_fault(checkout, is_control):
    with Site(checkout, ["p1", "p2", "p3", "p4"]) as site:
        site.provision_site()
        site.start_nodes(*site.poles[: 4 if is_control else 2])
        site.wait_for_routes("p1", 1)
        site.send_config("p1", FIRST_OVERRIDE)
        site.check_cli("p1", *SWITCH_ARGUMENTS)
        if not is_control:
            site.stop_nodes("p1", "p2")
            site.start_nodes("p3", "p4")
        site.wait_for_routes("p3", 1)
        for _ in range(2):
            site.send_config("p3", FIRST_OVERRIDE * is_control + "cache_mb = 100\n")
        site.check_cli("p3", *SWITCH_ARGUMENTS)
        if not is_control:
            site.start_nodes("p1", "p2")
        require_condition(
            wait_until(
                lambda: "starting release 2" in site.read_log("p1")
                or "starting release 3" in site.read_log("p1"),
                90,
            ),
            "p1 did not follow the winning order",
        )
        status = require_condition(
            wait_until(lambda: site.get_status("p1").get("custody_limit_bytes")), "p1 is down"
        )
        return status != 77 << 20


run_script(detect_fault)
