#!/usr/bin/python3 -B
"""DIR10: `withdraw --erase` must not destroy an acknowledged cut that it did not list.

Trigger: the cut's three custodians are partitioned from the operator's pole. The command must
succeed, `restore` must serve the cut, and a second `--erase` must list and erase it.
Control: no partition, so the first command lists and erases the cut.
"""
from harness.case import run_case
from unlisted_cut import SOURCE, check_unlisted_cut

ERASE = ("withdraw", SOURCE, "--erase", "--yes")

run_case(
    lambda checkout, is_control: check_unlisted_cut(
        checkout, is_control, "withdrawn", [ERASE], ("restore", SOURCE)
    )
)
