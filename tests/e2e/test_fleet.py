"""`ridgecast fleet` on real processes."""

import os
import time
from pathlib import Path
from typing import Any

from fleet_commands import list_states, run_fleet, send_config
from fleet_packages import build_package
from mesh import Node, Site
from programs import run_ridgecast, wait_until

CLIP = "/hartwell/replay/goal"
SWITCH = ["switch", "--rejoin-timeout", 12]


def is_running_a_package(pole: Node) -> bool:
    assert pole.process
    return pole.directory in Path(f"/proc/{pole.process.pid}/exe").resolve().parents


def test_a_package_reaches_a_pole_that_was_off_and_no_segment_is_lost(site: Site) -> None:
    operator, *poles = site.add_chain(4)
    site.start()
    digests = operator.publish_clip(CLIP, "--duration", "4s")
    poles[-1].kill()
    package = build_package(site.directory / "new.deb", "9.0")

    sent = send_config(operator, "\ufeffcache_mb = 99\r\n", "--package", package)
    assert list_states(sent)[:3] == [("staged", 0)] * 3
    assert list_states(run_fleet(operator, *SWITCH)) == [("current", 1)] * 3 + [("silent", None)]

    operator.kill()
    for _ in range(3):  # Each kill interrupts the download.
        poles[-1].start()
        wait_until(lambda: "fleet.requested_chunks" in poles[-1].get_status()["counters"], "chunks")
        time.sleep(0.3)
        poles[-1].kill()
    poles[-1].start()
    wait_until(
        lambda: list_states(poles[0].run_json("fleet", "status")) == [("current", 1)] * 4,
        "the last pole to catch up",
    )
    for pole in poles:
        pole.kill()
        pole.start()
        assert is_running_a_package(pole)
        assert pole.get_status()["cache_limit_bytes"] == 99 << 20
    site.wait_for_routes()
    assert poles[-1].fetch_digests(CLIP) == digests
    assert "4 poles, 4 current." in poles[0].run_command("fleet", "status").stdout


def test_bad_releases_are_refused_or_rolled_back_with_their_cause(site: Site) -> None:
    poles = [site.add_pole(), site.add_pole()]
    site.link_nodes(*poles)
    site.start()
    node = poles[0]

    def get_error(*arguments: object) -> Any:
        return run_fleet(node, *arguments, expected_status=2)["error"]["message"]

    assert "run 'ridgecast fleet send' first" in get_error("switch")
    assert "--package, --config or both" in get_error("send")
    assert "is not the Debian package" in get_error("send", "--package", node.log_path)
    old_package = build_package(site.directory / "old.deb", "0.0.1")
    assert "0.0.1 is older than" in get_error("send", "--package", old_package)
    os.truncate(old_package, 65 << 20)
    assert "larger than the limit" in get_error("send", "--package", old_package)
    error = send_config(node, 'key = "a.key"', expected_status=2)["error"]
    assert "line 1: 'key' belongs to each pole" in error["message"]

    send_config(node, "")
    other_keys = site.directory / "other-keys"
    run_ridgecast("key", "site", "/hartwell", "--keys", other_keys)
    process = node.run_command(
        "fleet", "switch", "--key", other_keys / "site.key", expected_status=1
    )
    assert "not signed by this site's key" in process.stderr

    refused = send_config(node, "\ncache_mb = -1", expected_status=1)
    assert list_states(refused) == [("refused", 0)] * 2
    assert refused["poles"][1]["error"].startswith("fleet.toml: line 2: 'cache_mb'")
    assert run_fleet(node, *SWITCH, expected_status=1)["active_release"] == 0

    foreign_package = build_package(site.directory / "foreign.deb", "9.0", "", "s390x")
    refused = run_fleet(node, "send", "--package", foreign_package, expected_status=1)
    assert refused["poles"][1]["error"].startswith("the package is for s390x, but this pole is")

    send_config(node, "tunnels = []")
    result = run_fleet(node, "switch", "--rejoin-timeout", 8, expected_status=1)
    assert list_states(result) == [("rolled_back", 0)] * 2
    assert result["poles"][1]["error"] == "the pole did not rejoin the mesh within 8 s"
    assert result["active_release"] == 0
