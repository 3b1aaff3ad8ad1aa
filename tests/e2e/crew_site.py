"""Enrolled devices: in a browser over HTTPS, and as a client that shares no code with the page."""

import asyncio
import base64
import json
import time
from typing import Any

import websockets.client
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

from browser import WEB_ROOT, Page
from gateway_site import GatewaySite
from mesh import Node, Site
from programs import run_program, run_ridgecast_json

TABLET = {"width": 1180, "height": 820}


def enable_https(pole: Node) -> None:
    """Gives `pole` a gateway with a self-signed certificate, which the test's browser accepts."""
    path = pole.directory / "tls.pem"
    run_program(
        *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(),
        *("-subj", "/CN=pole", "-keyout", path, "-out", path),
    )
    if "gateway" not in pole.config:
        pole.enable_gateway(web_root=WEB_ROOT)
    pole.config["tls_certificates"] = [path]


def start_crew_site(site: Site) -> tuple[GatewaySite, Node]:
    """Returns a site with a running camera, and a pole two hops from its gateway, for the crew."""
    festival = GatewaySite(site)
    crew_pole = festival.poles[0]
    crew_pole.stop()
    enable_https(crew_pole)
    site.start()
    festival.start_camera()
    return festival, crew_pole


def revoke_device(pole: Node, label: str, *options: object) -> None:
    keys = pole.site.key_directory
    pole.run_command("revoke", keys / f"{label}.cert", "--key", keys / "site.key", *options)


def click_button(page: Page, text: str) -> None:
    page.click_element(f"button:enabled::-p-text({text})")


class Device:
    """A credential from `ridgecast enrol`, for use at `pole`."""

    def __init__(self, pole: Node, label: str, *options: object) -> None:
        self.address = pole.config["gateway"]["listen"]
        self.url: str = run_ridgecast_json(
            *("enrol", label, "--keys", pole.site.key_directory, "--host-name", self.address),
            *options,
        )["url"]
        key_text, self.certificate = self.url.split("#")[1].split(".")
        self.key: Any = serialization.load_der_private_key(base64.b64decode(key_text), None)
        self.sent_messages: list[str] = []

    def sign_message(self, message: bytes) -> str:
        scalars = utils.decode_dss_signature(self.key.sign(message, ec.ECDSA(hashes.SHA256())))
        return base64.b64encode(b"".join(value.to_bytes(32, "big") for value in scalars)).decode()

    def call_pole(self, action: str, recording: list[str] | None = None, **parameters: Any) -> Any:
        """Returns the pole's last message. With `recording`, it sends those messages instead."""
        request = json.dumps({"action": action, "time": int(time.time()), **parameters})

        def create_reply(message: Any) -> str:
            if "sign" in message:
                signature = self.sign_message(base64.b64decode(message["sign"]))
                return json.dumps({"signature": signature})
            text = f"ridgecast crew request\n{message['challenge']}\n{request}"
            signature = self.sign_message(text.encode())
            return json.dumps(
                {"certificate": self.certificate, "request": request, "signature": signature}
            )

        async def exchange_messages() -> Any:
            self.sent_messages = []
            async with websockets.client.connect(f"ws://{self.address}/api/crew") as connection:
                while not {"result", "error"} & set(message := json.loads(await connection.recv())):
                    reply = recording.pop(0) if recording else create_reply(message)
                    self.sent_messages.append(reply)
                    await connection.send(reply)
                return message

        return asyncio.run(exchange_messages())

    def get_error(self, action: str, **parameters: Any) -> str:
        return str(self.call_pole(action, **parameters)["error"]["message"])
