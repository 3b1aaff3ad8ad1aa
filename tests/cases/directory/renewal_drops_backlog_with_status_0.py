#!/usr/bin/python3 -B
"""CUS1, CUS2: `publish --live` exits 0, "safe to leave", without the backlog of a revoked key.

Trigger and control: see renewal_scenario.py.
Expected: status 1, or all the recorded segments are served.
"""
from functools import partial

from harness.case import run_case
from renewal_scenario import run_renewal

run_case(partial(run_renewal, should_revoke=True))
