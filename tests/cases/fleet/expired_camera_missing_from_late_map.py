#!/usr/bin/python3 -B
"""A camera whose key has expired has no alert on a map that was opened after the expiry.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 fault, 0 right, 2 set-up failed.
Steps: as expired_camera_key_clears_alert.py, but p2's map is first opened 8 s after the expiry.
With --control it is also opened once before.
Expected (docs/operations.md): "A camera whose key has ended stays on the map for 48 hours".
"""
import base64
import json
import socket
import subprocess
import time

from operator_site import Site, require_condition, run_script, wait_until

FEED_NAME = "/h/live/main"
EXPECTED_ALERT = ("day-key", "key_expiry")


def encode_element(element_type, value):
    size = bytes([len(value)]) if len(value) < 253 else b"\xfd" + len(value).to_bytes(2, "big")
    return bytes([element_type]) + size + value


def publish_site_time(site, node, site_time):
    """Signs `site_time` for the site prefix /h, and calls `publish_record` on `node`."""
    certificate = base64.b64decode((site.directory / "keys/site.cert").read_text())
    name = (
        encode_element(8, b"h")
        + encode_element(32, b"time")
        + encode_element(58, site_time.to_bytes(4, "big"))
    )
    signature_info = encode_element(27, b"\3") + encode_element(
        28, encode_element(7, certificate[6:24])
    )
    signed_bytes = (
        encode_element(7, name) + encode_element(21, b"") + encode_element(22, signature_info)
    )
    signature = subprocess.check_output(
        ["openssl", "dgst", "-sha256", "-sign", site.directory / "keys/site.key"],
        input=signed_bytes,
    )
    record = encode_element(6, signed_bytes + encode_element(23, signature))
    header = json.dumps({"protocol": 1, "method": "publish_record"}).encode()
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(str(site.get_host_directory(node) / "control.sock"))
        connection.sendall(
            encode_element(
                128,
                encode_element(129, header)
                + encode_element(130, record)
                + encode_element(130, certificate),
            )
        )
        reply = connection.recv(4096)
    require_condition(b'"result"' in reply, f"publish_record failed: {reply}")


def detect_fault(checkout, is_control):
    with Site(checkout, ["p1", "p2", "p3"], ["camera"], prefix="/h") as site:
        site.provision_site()
        site.check_cli(None, "key", "publisher", "day-key", "/h", "--days", "1")
        site.install_files("camera", key_label="day-key")
        site.start_nodes()
        site.wait_for_routes("camera", 3)
        publisher = site.spawn_cli(
            "camera",
            "publish",
            FEED_NAME,
            site.create_video("stage.y4m", 4),
            "--live",
            "--loop",
            "--preset",
            "light",
        )
        require_condition(
            wait_until(lambda: FEED_NAME in site.fetch_path("p1", "/api/operator/site").decode()),
            "the map has no feed",
        )
        require_condition(
            wait_until(lambda: EXPECTED_ALERT in site.list_alerts("p1")), "no key_expiry warning"
        )
        if is_control:
            require_condition(
                wait_until(lambda: EXPECTED_ALERT in site.list_alerts("p2")), "no warning on p2"
            )
        publish_site_time(site, "p1", int(time.time()) + 48 * 3600)
        time.sleep(8)
        for _ in range(15):
            time.sleep(1)
            alerts = site.list_alerts("p2")
        print(
            f"exit status of publish: {publisher.poll()}; alerts on p1: {site.list_alerts('p1')};"
            f" on p2: {alerts}"
        )
        return not any(label == "day-key" for label, _ in alerts)


run_script(detect_fault)
