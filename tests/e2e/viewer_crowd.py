"""Runs in a gateway's network namespace, as a crowd whose clients have one address each."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

port, version_path = int(sys.argv[1]), sys.argv[2]


def fetch_segment(client_number: int) -> tuple[str, int]:
    """Returns "ok" or the error code, and the value of Retry-After."""
    source = (f"127.0.1.{client_number}", 0)
    with closing(HTTPConnection("127.0.0.1", port, 60, source)) as connection:
        connection.request("GET", f"{version_path}/0.m4s")
        response = connection.getresponse()
        body = response.read()
        code = "ok" if response.status == 200 else json.loads(body)["error"]["code"]
        return code, int(response.headers.get("Retry-After", 0))


with ThreadPoolExecutor(200) as pool:
    flood = list(pool.map(fetch_segment, [250] * 200))
crowd = [fetch_segment(1 if number % 10 == 0 else number) for number in range(1, 101)]
print(json.dumps({"flood": flood, "crowd": crowd}))
