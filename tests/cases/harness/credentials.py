"""Signs what the `ridgecast` command does not issue."""

import base64
import io
import subprocess
import time
from pathlib import Path

from .tlv import encode_element, read_elements

NOT_AFTER_HEADER = bytes.fromhex("fd00ff0f")


def sign_data(signed_bytes, key_path):
    """Returns the Data packet that consists of `signed_bytes` and their signature."""
    command = ["openssl", "dgst", "-sha256", "-sign", key_path]
    signature = subprocess.check_output(command, input=signed_bytes)
    return encode_element(6, signed_bytes + encode_element(23, signature))


def shorten_certificate(label):
    """Reissues keys/`label`.cert with the present time as its end, so the next `set-time` ends it.

    `ridgecast key` cannot issue less than one day. Returns the end, as `set-time --to` takes it.
    """
    path = Path(f"keys/{label}.cert")
    ((_, data),) = read_elements(io.BytesIO(base64.b64decode(path.read_text())))
    *_, (_, old_signature) = read_elements(io.BytesIO(data))
    head, tail = data[: -2 - len(old_signature)].rsplit(NOT_AFTER_HEADER, 1)
    not_after = time.gmtime()
    timestamp = time.strftime("%Y%m%dT%H%M%S", not_after).encode()
    signed_bytes = head + NOT_AFTER_HEADER + timestamp + tail[len(timestamp) :]
    path.write_bytes(base64.encodebytes(sign_data(signed_bytes, "keys/site.key")))
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", not_after)
