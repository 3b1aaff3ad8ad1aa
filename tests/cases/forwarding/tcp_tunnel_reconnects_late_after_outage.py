#!/usr/bin/python3 -B
"""A TCP tunnel stays down for tens of seconds after an outage that dropped its packets.

nftables drops the tunnel's packets for 90 s in a private network namespace. The tunnel must be
connected again within 5 s of the outage's end ("TCP ... reconnects every second").
Usage: SCRIPT CHECKOUT [--control]. In the control the outage answers with TCP resets.
"""

import os
import time

from harness.case import require_condition, run_case, wait_until
from harness.network import set_input_rules
from harness.sites.forwarding import ForwardingSite

OUTAGE_S = float(os.environ.get("OUTAGE_S", 90))
MAX_RECONNECT_DELAY_S = 5


def count_connections():
    return open("pole1.log").read().count("is connected")


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["pole1", "pole2"]) as site:
        site.add_tunnel("pole1", protocol="tcp", remote="127.0.0.2:6363", mbps=10)
        site.add_tunnel("pole2", protocol="tcp", listen="127.0.0.2:6363", mbps=10)
        site.start_nodes()
        require_condition(
            wait_until(lambda: site.has_route("pole2", "pole1"), 15), "a route over the tunnel"
        )
        verdict = "reject with tcp reset" if is_control else "drop"
        reply_rule = "" if is_control else "tcp sport 6363 drop;"
        set_input_rules("outage", f"tcp dport 6363 {verdict}; {reply_rule}")
        time.sleep(OUTAGE_S)
        require_condition(
            "is disconnected" in open("pole1.log").read(), "the outage to close the connection"
        )
        connection_count = count_connections()
        set_input_rules("outage", "")
        restored_at = time.monotonic()
        wait_until(lambda: count_connections() > connection_count, 70)
        reconnect_delay_s = time.monotonic() - restored_at
        print(
            f"outage of {OUTAGE_S:.0f} s; connected again {reconnect_delay_s:.1f} s after its end"
        )
        return reconnect_delay_s > MAX_RECONNECT_DELAY_S


run_case(detect_fault)
