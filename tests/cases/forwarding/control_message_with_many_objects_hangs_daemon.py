#!/usr/bin/python3 -B
"""One control message of 3 MB blocks the daemon's event loop: its JSON is parsed in quadratic time.

The message is a `get_status` request with an extra array of 1,000,000 empty objects. Another client
must get its status within 20 s.
Usage: SCRIPT CHECKOUT [--control]. The control's array has as many empty arrays.
"""

import time

from harness.case import run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.forwarding import ForwardingSite
from harness.tlv import encode_element

ELEMENT_COUNT = 1_000_000


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["pole1", "pole2"]) as site:
        site.link_nodes("pole1", "pole2")
        site.start_nodes()
        elements = ",".join(["[]" if is_control else "{}"] * ELEMENT_COUNT)
        header = f'{{"protocol":1,"method":"get_status","extra":[{elements}]}}'.encode()
        with ControlClient("pole1") as client:
            try:
                client.connection.sendall(encode_element(128, encode_element(129, header)))
            except ConnectionError:
                print("the daemon closed the connection")
            time.sleep(1)
            sent_at = time.monotonic()
            status = wait_until(lambda: site.get_status("pole1"), 20)
            print(
                f"{len(header)} bytes sent; another client {'got' if status else 'did not get'} a"
                f" status in {time.monotonic() - sent_at:.1f} s; the adjacent pole has"
                f" {len(site.get_status('pole2')['neighbors'])} neighbours"
            )
            return not status


run_case(detect_fault)
