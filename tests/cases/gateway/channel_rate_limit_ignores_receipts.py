#!/usr/bin/python3 -B
"""/channel accepts any number of receipts and malformed binary messages."""
import contextlib

from harness.case import run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.web_clients import ChannelClient

MESSAGE_COUNT = 5000


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["p1"]) as site:
        site.start_nodes()
        cases = (
            {"statuses": (1, b'{"state":"idle"}')}
            if is_control
            else {
                "receipts": (1, b'{"type":"receipt"}'),
                "malformed binary messages": (2, b"\xff" * 100),
            }
        )
        faults = []
        for description, (opcode, payload) in cases.items():
            client = ChannelClient(site, "p1", source_address="127.0.9.9")
            with contextlib.suppress(OSError):
                for _ in range(MESSAGE_COUNT):
                    client.send_frame(opcode, payload)
            if not wait_until(lambda: client.is_closed, 5):
                faults.append(
                    f"the connection is open after a burst of {MESSAGE_COUNT} {description}"
                )
        return "; ".join(faults)


run_case(detect_fault)
