#!/usr/bin/python3 -B
"""CUS1, CUS2: `publish --live` waits without limit for the backlog of an expired key.

Trigger and control: see renewal_scenario.py.
Expected: status 1, or all the recorded segments are served.
"""
from functools import partial

from harness.case import run_case
from renewal_scenario import run_renewal

run_case(partial(run_renewal, should_revoke=False))
