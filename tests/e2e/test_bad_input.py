"""Bad input gets a clear error or a counted drop, never a hang or a crash."""

import random
import signal
import socket
import time
from pathlib import Path

import pytest

from mesh import Node, Site, parse_address
from programs import BIN, list_layer_digests, run_program, run_ridgecast, wait_until
from session import HEADER_TYPE, MESSAGE_TYPE, encode_element, encode_request, send_request


@pytest.fixture(scope="module")
def publisher(module_site: Site) -> Node:
    node = module_site.add_chain(pole_count=1)[0]
    module_site.start()
    return node


def count_drops(node: Node, reason: str) -> int:
    return int(node.get_status()["drops"].get(reason, 0))


def test_missing_name_is_not_found(publisher: Node, tmp_path: Path) -> None:
    # Two nodes with no record at all may both have lost their disks, and answer not_ready.
    publisher.run_command("set-time", "--key", publisher.site.key_directory / "site.key")
    result = publisher.run_json(
        "get", "/hartwell/none", "-o", tmp_path / "a.mp4", expected_status=1
    )
    assert result["error"]["code"] == "not_found"
    assert "/hartwell/none" in result["error"]["message"]
    assert not list(tmp_path.iterdir())


def test_get_asks_again_for_a_name_that_is_on_its_way(site: Site, tmp_path: Path) -> None:
    publisher = site.add_chain()[0]
    site.start()
    download = publisher.start_command("get", "/hartwell/new", "--raw", tmp_path / "layers")
    time.sleep(0.5)
    # The pause keeps the duration of `publish` from using up the retries.
    download.send_signal(signal.SIGSTOP)
    expected_digests = publisher.publish_clip("/hartwell/new")
    download.send_signal(signal.SIGCONT)
    assert download.wait(60) == 0
    assert list_layer_digests(tmp_path / "layers") == expected_digests


def test_unreadable_video_publishes_nothing(publisher: Node, tmp_path: Path) -> None:
    path = tmp_path / "noise.mp4"
    path.write_bytes(random.Random(1).randbytes(100_000))
    result = publisher.run_command("publish", "/hartwell/noise", path, expected_status=2)
    assert "noise.mp4" in result.stderr
    assert publisher.run_json("ls")["streams"] == []


def test_absent_daemon_is_reported(tmp_path: Path) -> None:
    result = run_ridgecast("status", "--socket", tmp_path / "none", expected_status=1)
    assert "cannot connect to ridgecastd" in result.stderr


def test_second_daemon_leaves_the_first_running(publisher: Node) -> None:
    config_path = publisher.directory / "ridgecastd.toml"
    result = run_program(BIN / "ridgecastd", "--config", config_path, expected_status=1)
    assert "is in use by another node" in result.stderr
    assert publisher.get_status()["label"] == publisher.label


@pytest.mark.parametrize(
    "line, expected_message",
    [
        ("cache_md = 1", "line 3: 'cache_md' is an unknown key"),
        ("cache_mb = -1", "line 3: 'cache_mb' must be between"),
        ('key = "keys/site.key"', "not the site key"),
        ('key = "keys/none.key"', "none.key: No such file"),
        ('tunnels = [{protocol = "udp", remote = "127.0.0.1", mbps = 1}]', "HOST:PORT"),
        ('tunnels = [{protocol = "udp", remote = "127.0.0.1:70000", mbps = 1}]', "HOST:PORT"),
        ('tunnels = [{protocol = "tcp", mbps = 1}]', "'tunnels.remote' is required"),
        ('control_socket = "keys/site.cert"', "cannot listen on"),
    ],
)
def test_bad_configuration_is_explained(site: Site, line: str, expected_message: str) -> None:
    path = site.directory / "bad.toml"
    path.write_text(f'site_certificate = "keys/site.cert"\ndata_directory = "data"\n{line}\n')
    assert expected_message in run_program(BIN / "ridgecastd", "-c", path, expected_status=2).stderr
    assert (site.key_directory / "site.cert").is_file()


def test_malformed_datagrams_are_counted(site: Site) -> None:
    tunnel = {"listen": site.allocate_address(), "remote": site.allocate_address()}
    pole = site.add_pole(tunnels=[{"protocol": "udp", "mbps": 10, **tunnel}])
    site.start()
    truncated_frames = [b"\x64", b"\x64\x05\x50", b"\x64\xff" + b"\xff" * 8, b"\x06\xfd\x10\x00"]
    with socket.socket(type=socket.SOCK_DGRAM) as peer:
        peer.bind(parse_address(tunnel["remote"]))
        for frame in truncated_frames:
            peer.sendto(frame, parse_address(tunnel["listen"]))
    wait_until(lambda: count_drops(pole, "malformed_frame") == len(truncated_frames), "the drops")


def test_oversized_ndn_packet_closes_its_connection(publisher: Node) -> None:
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(str(publisher.ndn_socket))
        client.sendall(b"\x06\xfe\x7f\xff\xff\xff")
        assert client.recv(1) == b""
    assert count_drops(publisher, "oversized_packet") == 1


@pytest.mark.parametrize(
    "wire",
    [
        encode_element(MESSAGE_TYPE, b"\x81\x09{"),
        encode_element(MESSAGE_TYPE, encode_element(HEADER_TYPE, b"[" * 1_000_000)),
        encode_request("no_such_method"),
        encode_request("resolve_name", name=7),
        encode_request("append_segment"),
        encode_request("get_status", protocol=99),
    ],
    ids=["truncated", "nested", "method", "parameter", "order", "version"],
)
def test_malformed_control_request_gets_an_error(publisher: Node, wire: bytes) -> None:
    header, _ = next(send_request(publisher, wire))
    assert header["error"]["code"] == "invalid_input"
