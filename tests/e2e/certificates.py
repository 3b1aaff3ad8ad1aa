"""Issues certificates that `ridgecast key` cannot: its shortest validity is a day."""

import base64
import io
import subprocess
import time
from pathlib import Path

from session import read_values

DATA_TYPE = 6
SIGNATURE_VALUE_TYPE = 23
NOT_AFTER_HEADER = bytes.fromhex("fd00ff0f")


def expire_certificate_now(certificate_path: Path, site_key_path: Path) -> None:
    """Signs the certificate again, so that the next `set-time` ends it."""
    (data,) = read_values(io.BytesIO(base64.b64decode(certificate_path.read_text())))
    *_, old_signature = read_values(io.BytesIO(data))
    head, tail = data[: -2 - len(old_signature)].rsplit(NOT_AFTER_HEADER, 1)
    timestamp = time.strftime("%Y%m%dT%H%M%S", time.gmtime()).encode()
    signed = head + NOT_AFTER_HEADER + timestamp + tail[len(timestamp) :]
    command = ["openssl", "dgst", "-sha256", "-sign", str(site_key_path)]
    signature = subprocess.check_output(command, input=signed)
    data = signed + bytes([SIGNATURE_VALUE_TYPE, len(signature)]) + signature
    packet = bytes([DATA_TYPE, 253]) + len(data).to_bytes(2, "big") + data
    certificate_path.write_bytes(base64.encodebytes(packet))
