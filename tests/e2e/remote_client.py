"""Runs in a gateway's network namespace and prints what a client that is not on loopback gets."""

import json
import socket
import sys

address = sys.argv[1]
connections = [socket.create_connection((address, 80), timeout=10) for _ in range(33)]
print(json.dumps({"is_33rd_connection_closed": connections[-1].recv(1) == b""}))
