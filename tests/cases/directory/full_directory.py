"""Fills a node's directory with the records of one key."""

import base64
import time

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from harness.local_clients import ControlClient
from harness.tlv import encode_element, encode_number

CONNECTION_COUNT = 50
MAX_RECORD_COUNT = 200_000


def encode_number_element(element_type, number):
    return encode_element(element_type, encode_number(number))


def fill_directory(node, label):
    """Publishes clip records of key `label` until `node` refuses one, and returns that error."""
    key = serialization.load_pem_private_key(open(f"keys/{label}.key", "rb").read(), None)
    certificate = base64.b64decode(open(f"keys/{label}.cert").read())
    key_name = certificate[6:24]
    signature_info = encode_element(
        22, encode_number_element(27, 3) + encode_element(28, encode_element(7, key_name))
    )
    version = encode_number_element(54, 1 << 28)
    fields = (
        encode_number_element(128, 1)
        + encode_element(130, b"")
        + encode_number_element(132, 1)
        + encode_element(134, (300).to_bytes(4, "big"))
        + encode_number_element(136, 1)
        + encode_number_element(138, 2_000_000)
        + encode_number_element(140, int(time.time()))
        + encode_element(144, b"")
    )

    def sign_record(index):
        name = encode_element(8, b"h") + encode_element(8, b"%0231d" % index)
        signed_bytes = (
            encode_element(
                7, name + encode_element(32, b"metadata") + version + encode_number_element(50, 0)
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
