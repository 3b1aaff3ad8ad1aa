#!/usr/bin/python3 -B
"""DIR13: `revoke --keep-before` must refuse a date that does not exist, with exit status 2.

Control: dates that exist, including a leap day, are accepted.
"""
from harness.case import run_case
from harness.sites.directory import DirectorySite

VALID_TIMES = ["2024-02-29 12:00:00 UTC", "2025-11-30 00:00", "20251130T120000Z", "2025-1-5 9:30"]
INVALID_TIMES = ["2025-02-29 12:00:00 UTC", "2025-11-31 00:00", "20251131T120000Z"]


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1"]) as site:
        site.start_nodes("p1")
        expected_status = 0 if is_control else 2
        violations = []
        for text in VALID_TIMES if is_control else INVALID_TIMES:
            status = site.run_cli(
                "p1", "revoke", "keys/crew.cert", "--keep-before", text
            ).returncode
            if status != expected_status:
                violations.append(f"'{text}' gave exit status {status}; expected {expected_status}")
        return violations


run_case(detect_fault)
