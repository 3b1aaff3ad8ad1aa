"""Keys, status, trace and the signed records."""

import re
from pathlib import Path

import pytest

from mesh import Node, Site
from programs import run_ridgecast, wait_until


@pytest.fixture(scope="module")
def chain(module_site: Site) -> list[Node]:
    nodes = module_site.add_chain()
    module_site.start()
    return nodes


def get_mode(path: Path) -> int:
    return path.stat().st_mode & 0o777


def test_every_subcommand_has_examples() -> None:
    listing = run_ridgecast("--help").stdout.split("Subcommands:")[1]
    names = re.findall(r"^  ([a-z-]+)", listing, re.MULTILINE)
    assert {"publish", "get", "ls", "status"} <= set(names)
    for name in names:
        assert f"Examples:\n  ridgecast {name}" in run_ridgecast(name, "--help").stdout


def test_keys_are_private_and_never_overwritten(site: Site) -> None:
    key_path = site.key_directory / "site.key"
    key = key_path.read_bytes()
    run_ridgecast("key", "site", "/other", "--keys", site.key_directory, expected_status=2)
    run_ridgecast("key", "pole", "site", "--keys", site.key_directory, expected_status=2)
    assert key_path.read_bytes() == key
    assert get_mode(key_path) == 0o600


def test_status_follows_the_battery_file(site: Site) -> None:
    battery_path = site.directory / "capacity"
    battery_path.write_text("80\n")
    pole = site.add_pole(battery_path=battery_path)
    pole.start()
    assert pole.get_status()["battery_level"] == 0.8
    battery_path.write_text("5\n")
    wait_until(lambda: re.search(r"battery +5%", pole.run_command("status").stdout), "5%")


def test_status_shows_neighbors_and_routes_to_the_owner_alone(chain: list[Node]) -> None:
    status = chain[1].get_status()
    assert {entry["label"] for entry in status["neighbors"]} == {chain[0].label, chain[2].label}
    assert chain[3].get_status()["id"] in chain[1].run_command("status").stdout
    assert get_mode(chain[1].socket) == 0o600


def test_trace_explains_a_name_before_and_after_its_withdrawal(chain: list[Node]) -> None:
    name, publisher, pole = "/hartwell/replay/foul", chain[0], chain[-1]
    assert "not_found" in pole.run_command("trace", name, expected_status=1).stdout
    publisher.publish_clip(name, "--duration", "2s")
    pole.wait_for_name(name)
    steps = {step["step"]: step for step in pole.run_json("trace", name)["steps"]}
    assert f"via {chain[-2].label}" in steps["route"]["detail"] and steps["fetch"]["is_ok"]

    publisher.run_command("withdraw", name, "--key", publisher.config["key"])
    wait_until(lambda: not pole.run_json("ls", name)["streams"], "the withdrawal")
    assert "withdrawn" in pole.run_command("trace", name, expected_status=1).stdout


def test_only_the_site_key_revokes_a_key_or_sets_site_time(chain: list[Node]) -> None:
    name, publisher, pole = "/hartwell/guest/clip", chain[0], chain[-1]
    site_key = pole.site.key_directory / "site.key"
    guest_key = pole.site.issue_key("publisher", "guest", "/hartwell/guest")
    publisher.publish_clip(name, "--duration", "2s", "--key", guest_key)
    pole.wait_for_name(name)
    revoke = ["revoke", guest_key.with_suffix(".cert"), "--key"]
    publisher.run_command(*revoke, guest_key, expected_status=1)
    publisher.run_command("set-time", "--key", guest_key, expected_status=1)

    publisher.run_command(*revoke, site_key)
    site_time = publisher.run_json("set-time", "--key", site_key)["site_time"]
    wait_until(lambda: not pole.run_json("ls", name)["streams"], "the revocation")
    wait_until(lambda: bool(pole.get_status()["site_time"] == site_time), "the new site time")
