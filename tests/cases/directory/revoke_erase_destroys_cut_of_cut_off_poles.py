#!/usr/bin/python3 -B
"""DIR10: `revoke --erase` must not destroy another key's acknowledged cut that it did not list.

Trigger: the cut's three custodians are partitioned from the operator's pole. The command must
succeed, `--keep-before` must serve the cut, and a second `--erase` must list and erase it.
Control: no partition, so the first command lists and erases the cut.
"""
from harness.case import run_case
from unlisted_cut import check_unlisted_cut

REVOKE = ("revoke", "keys/crew.cert")

run_case(
    lambda checkout, is_control: check_unlisted_cut(
        checkout,
        is_control,
        "untrusted",
        [REVOKE, (*REVOKE, "--erase", "--yes")],
        (*REVOKE, "--keep-before", "now"),
    )
)
