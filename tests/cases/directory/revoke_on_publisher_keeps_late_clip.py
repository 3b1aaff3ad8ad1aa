#!/usr/bin/python3 -B
"""DIR13: `revoke --keep-before` on a publisher keeps its clip that reached the poles after the
cutoff.

Trigger: the clip is published with --key on a node with no pole in range, 6 s
before the cutoff, and reaches the poles 6 s after it. All poles answer `revoke --keep-before`.
Expected: it is `untrusted` on every node. --control publishes it after the cutoff.
"""
import functools

from late_handover import revoke_after_handover
from harness.case import run_case

run_case(functools.partial(revoke_after_handover, "laptop"))
