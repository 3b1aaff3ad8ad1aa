"""A crew's tablet, as docs/crew.md describes its requests."""

import base64
import json
import time

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

from .web_clients import WebSocketClient


class CrewDevice:
    """A credential from `ridgecast enrol LABEL OPTION...`."""

    def __init__(self, site, label, *options):
        self.label = label
        url = site.run_json(None, "enrol", label, "--host-name", "pole", *options)["url"]
        key_text, self.certificate = url.split("#")[1].split(".")
        self.key = serialization.load_der_private_key(base64.b64decode(key_text), None)

    def sign_message(self, message):
        scalars = utils.decode_dss_signature(self.key.sign(message, ec.ECDSA(hashes.SHA256())))
        return base64.b64encode(b"".join(value.to_bytes(32, "big") for value in scalars)).decode()

    def call_pole(self, host, action, **parameters):
        """Returns the pole's `result` or `error` message. Raises TimeoutError after 90 s."""
        request = json.dumps({"action": action, "time": int(time.time()), **parameters})
        with WebSocketClient(host, path="/api/crew") as client:
            while message := client.read_message(90):
                if "challenge" in message:
                    text = f"ridgecast crew request\n{message['challenge']}\n{request}"
                    client.send_status(
                        certificate=self.certificate,
                        request=request,
                        signature=self.sign_message(text.encode()),
                    )
                elif "sign" in message:
                    client.send_status(
                        signature=self.sign_message(base64.b64decode(message["sign"]))
                    )
                else:
                    return message
        raise TimeoutError(f"{host} has not answered the crew request {action}")
