#!/usr/bin/python3 -B
"""CUS2, CUS3: a clip that a full directory refused is published later, without its video.

The refused `publish` exits with 1. Once the operator has freed the directory, the node restarts.
Expected: the name still plays its earlier version. --control leaves out the refused `publish`.
It publishes about 70,000 records through the control socket, so it takes several minutes.
"""
import base64
import signal
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.local_clients import ControlClient
from harness.sites.directory import DirectorySite
from harness.tlv import encode_element
from harness.video import create_video

CONNECTION_COUNT = 50
MAX_RECORD_COUNT = 200_000


def encode_number(element_type, number):
    size = next(size for size in (1, 2, 4, 8) if number < 256**size)
    return encode_element(element_type, number.to_bytes(size, "big"))


def fill_directory(node, label):
    """Publishes clip records of key `label` until `node` refuses one, and returns that error."""
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    key = serialization.load_pem_private_key(open(f"keys/{label}.key", "rb").read(), None)
    certificate = base64.b64decode(open(f"keys/{label}.cert").read())
    key_name = certificate[6:24]
    signature_info = encode_element(
        22, encode_number(27, 3) + encode_element(28, encode_element(7, key_name))
    )
    version = encode_number(54, 1 << 28)
    fields = (
        encode_number(128, 1)
        + encode_element(130, b"")
        + encode_number(132, 1)
        + encode_element(134, (300).to_bytes(4, "big"))
        + encode_number(136, 1)
        + encode_number(138, 2_000_000)
        + encode_number(140, int(time.time()))
        + encode_element(144, b"")
    )

    def sign_record(index):
        name = encode_element(8, b"h") + encode_element(8, b"%0231d" % index)
        signed_bytes = (
            encode_element(
                7, name + encode_element(32, b"metadata") + version + encode_number(50, 0)
            )
            + encode_element(21, encode_element(7, name + version) + fields)
            + signature_info
        )
        return encode_element(
            6, signed_bytes + encode_element(23, key.sign(signed_bytes, ec.ECDSA(hashes.SHA256())))
        )

    clients = [ControlClient(node) for _ in range(CONNECTION_COUNT)]
    errors = []
    for first_index in range(0, MAX_RECORD_COUNT, CONNECTION_COUNT):
        for index, client in enumerate(clients, first_index):
            client.send_request("publish_record", [sign_record(index), certificate])
        if errors := [
            reply["error"] for client in clients if "error" in (reply := client.read_message()[0])
        ]:
            break
    for client in clients:
        client.__exit__()
    return errors[0] if errors else {}


def detect_fault(checkout, is_control):
    with DirectorySite(checkout, ["crew", "p1", "p2", "p3"]) as site:
        site.run_checked(None, "key", "publisher", "stolen", "/h", is_quiet=True)
        site.start_nodes()
        site.publish_clip("crew", "/h/replay/goal")
        # The poles are stopped only to spare them the 70,000 records.
        site.stop_nodes("p1", "p2", "p3", signal_number=signal.SIGTERM)
        error = fill_directory("crew", "stolen")
        require_condition(error.get("code") == "quota_exceeded", f"no full directory: {error}")
        log_event(error["message"])
        if not is_control:
            video = create_video("second.y4m", 4, seed=1)
            refusal = site.run_cli("crew", "publish", "/h/replay/goal", video, "--timeout", 20)
            require_condition(refusal.returncode == 1, "the second clip was not refused")
        site.run_checked("crew", "revoke", "keys/stolen.cert")
        # A node evicts ended streams when it receives a record from a neighbour.
        site.partition_nodes("crew")
        site.start_nodes("p1", "p2", "p3")
        site.run_checked("p2", "safety", "announce", "Test")
        site.heal_partitions()
        require_condition(
            wait_until(lambda: site.get_reply("crew", "list_announcements")["result"], 240),
            "crew did not receive the record of p2",
        )
        site.stop_nodes("crew", signal_number=signal.SIGTERM)
        site.start_nodes("crew")
        time.sleep(20)
        log_event("versions on p2:", site.list_states("p2", "/h/replay"))
        status = site.get_publication("crew", "/h/replay/goal")
        log_event(status["stream"]["versioned_name"], {**status, "stream": None})
        download = site.run_cli("p2", "get", "/h/replay/goal", "--raw", "raw", "--timeout", 10)
        return ["the name no longer plays"] if download.returncode else []


run_case(detect_fault)
