"""What the installed program needs to select a release, and the site to which data belongs."""

import json
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from fleet_commands import list_states, run_fleet, send_config
from fleet_packages import build_package
from mesh import SITE_PREFIX, Node, Site
from programs import BIN, run_program, run_ridgecast

CLIP_NAME = f"{SITE_PREFIX}/goal"
# Stands for a later daemon, which knows one more key.
LATER_DAEMON = f"""for argument; do
  shift
  case $argument in */ridgecastd.toml)
    sed /^later_key/d "$argument" > "$argument.known"; argument=$argument.known;;
  esac
  set -- "$@" "$argument"
done
exec {BIN}/ridgecastd "$@"
"""


def start_poles_with_release(site: Site, *send_arguments: object) -> list[Node]:
    poles = [site.add_pole(), site.add_pole()]
    site.link_nodes(*poles)
    site.start()
    send_config(poles[0], "custody_mb = 77", *send_arguments)
    assert list_states(run_fleet(poles[0], "switch", "--rejoin-timeout", 8)) == [("current", 1)] * 2
    return poles


def get_custody_mb(node: Node) -> int:
    return int(node.get_status()["custody_limit_bytes"]) >> 20


def get_custody_bytes(node: Node) -> int:
    return int(node.get_status()["custody_used_bytes"])


def create_other_site(directory: Path) -> dict[str, Any]:
    """Returns the configuration keys of a publisher in another site with the same prefix."""
    run_ridgecast("key", "site", SITE_PREFIX, "--keys", directory)
    run_ridgecast("key", "publisher", "crew", SITE_PREFIX, "--keys", directory)
    return {"site_certificate": directory / "site.cert", "key": directory / "crew.key"}


def check_refusal(node: Node, config: dict[str, Any]) -> None:
    own_config, node.config = node.config, node.config | config
    result = run_program(
        BIN / "ridgecastd", "-c", node.write_config(), expected_status=2, timeout=60
    )
    assert "belongs to site key" in result.stderr and "starting release" not in result.stderr
    node.config = own_config


def merge_stores(node: Node, other_node: Node) -> None:
    """Leaves the store of `node` as an earlier version does after a change of site key."""
    data_directory = node.config["data_directory"]
    with closing(sqlite3.connect(data_directory / "store.db")) as store, store:
        store.execute("ATTACH ? AS other", [str(other_node.config["data_directory"] / "store.db")])
        store.execute("INSERT OR IGNORE INTO entries SELECT * FROM other.entries")
    (data_directory / "site-id").unlink()


def test_the_launcher_leaves_a_key_that_it_does_not_know_to_the_release(site: Site) -> None:
    package = build_package(site.directory / "later.deb", "99", LATER_DAEMON)
    pole = start_poles_with_release(site, "--package", package)[1]
    pole.stop()
    pole.config["later_key"] = 1
    pole.start()
    assert get_custody_mb(pole) == 77


@pytest.mark.parametrize("has_later_key", [False, True])
def test_starts_with_a_misspelt_key_do_not_count_against_the_release(
    site: Site, has_later_key: bool
) -> None:
    package = build_package(site.directory / "later.deb", "99", LATER_DAEMON)
    pole = start_poles_with_release(site, *(("--package", package) if has_later_key else ()))[1]
    pole.stop()
    if has_later_key:
        pole.config["later_key"] = 1
    pole.config["misspelt_key"] = 1
    for _ in range(7):
        result = run_program(BIN / "ridgecastd", "-c", pole.write_config(), expected_status=2)
        assert "misspelt_key" in result.stderr
    del pole.config["misspelt_key"]
    pole.start()
    assert get_custody_mb(pole) == 77


def test_a_release_that_refuses_another_site_undoes_the_launchers_count(site: Site) -> None:
    pole = start_poles_with_release(site)[1]
    pole.stop()
    pole.config |= create_other_site(site.directory / "other")
    (release_directory,) = pole.config["data_directory"].glob("releases/*/")
    # An earlier launcher counts the start and executes the release, whatever the site.
    boot_path = release_directory.with_name("boot.json")
    boot_path.write_text(json.dumps(json.loads(boot_path.read_text()) | {"start_count": 1}))
    arguments = ("--release", release_directory, "--launcher", BIN / "ridgecastd")
    result = run_program(
        BIN / "ridgecastd", "-c", pole.write_config(), *arguments, expected_status=2
    )
    assert "belongs to site key" in result.stderr
    assert json.loads(boot_path.read_text())["start_count"] == 0


def test_another_sites_release_does_not_run_beside_this_sites_order(site: Site) -> None:
    with Site(site.directory / "other") as other_site:
        other_pole = start_poles_with_release(other_site)[1]
        other_site.stop()
    pole = site.add_pole()
    site.start()
    send_config(pole, "custody_mb = 88")
    pole.stop()
    data_directory = pole.config["data_directory"]
    shutil.copytree(
        other_pole.config["data_directory"] / "releases",
        data_directory / "releases",
        dirs_exist_ok=True,
    )
    (data_directory / "site-id").unlink()
    pole.start()
    assert get_custody_mb(pole) == 32768


def test_binding_keeps_a_confirmed_release_that_precedes_the_active_one(site: Site) -> None:
    pole, peer = start_poles_with_release(site)
    releases_directory = pole.config["data_directory"] / "releases"
    boot_state = (releases_directory / "boot.json").read_text()
    send_config(peer, "custody_mb = 88")
    run_fleet(peer, "switch", "--rejoin-timeout", 8)
    site.stop()
    (releases_directory / "boot.json").write_text(boot_state)
    (pole.config["data_directory"] / "site-id").unlink()
    pole.start()
    assert get_custody_mb(pole) == 77


@pytest.mark.parametrize("has_site_id", [True, False], ids=["bound", "from_an_earlier_version"])
def test_another_sites_certificate_runs_no_release_and_erases_nothing(
    site: Site, has_site_id: bool
) -> None:
    publisher, *poles = site.add_chain()
    site.start()
    digests = publisher.publish_clip(CLIP_NAME)
    send_config(poles[0], "custody_mb = 77")
    run_fleet(poles[0], "switch", "--rejoin-timeout", 8)
    other_site = create_other_site(site.directory / "other")
    for node in site.nodes:
        node.stop()
        if not has_site_id:
            (node.config["data_directory"] / "site-id").unlink()
        check_refusal(node, other_site)
    for pole in poles:
        pole.start()
    assert [get_custody_mb(pole) for pole in poles] == [77] * 3
    assert poles[0].fetch_digests(CLIP_NAME) == digests


def test_a_release_that_no_stored_order_ties_to_the_site_does_not_run(site: Site) -> None:
    pole = start_poles_with_release(site)[1]
    pole.stop()
    for path in pole.config["data_directory"].glob("s[it]*"):
        path.unlink()
    pole.config |= create_other_site(site.directory / "other")
    pole.start()
    assert get_custody_mb(pole) == 32768


def test_a_store_that_two_sites_have_written_obeys_only_the_configured_one(site: Site) -> None:
    other_site = create_other_site(site.directory / "other")
    node, other_node = site.add_publisher(), site.add_publisher()
    other_node.config |= other_site
    for owner, directory in ((node, site.key_directory), (other_node, site.directory / "other")):
        owner.start()
        owner.run_command(
            "safety", "announce", owner.label, "--key", directory / "site.key", expected_status=None
        )
        owner.stop()
    merge_stores(node, other_node)
    node.start()
    assert node.get_status()["drops"]["record_of_other_site"] == 1
    announcements = node.run_command("safety", "list").stdout
    assert node.label in announcements and other_node.label not in announcements


def test_a_store_that_two_sites_have_written_forgets_the_other_sites_poles(site: Site) -> None:
    with Site(site.directory / "other") as other_site:
        other_publisher = other_site.add_chain()[0]
        other_site.start()
        other_publisher.publish_clip(f"{SITE_PREFIX}/other")
        other_pole = max(other_site.nodes[1:], key=get_custody_bytes)
        other_pole.run_command("fleet", "status")
        other_site.stop()
    publisher = site.add_chain()[0]
    site.start()
    digests = publisher.publish_clip(CLIP_NAME)
    pole = max(site.nodes[1:], key=get_custody_bytes)
    clip_bytes = get_custody_bytes(pole)
    pole.stop()
    merge_stores(pole, other_pole)
    pole.start()
    site.wait_for_routes()
    assert pole.fetch_digests(CLIP_NAME) == digests
    assert len(pole.run_json("fleet", "status")["poles"]) == 3
    pole.run_command("export", "--all", "-o", site.directory / "archive", "--copy")
    assert get_custody_bytes(pole) < 1.5 * clip_bytes


@pytest.mark.parametrize(
    "text", ['gateway.web_root = "absent"', 'tls_certificates = ["ridgecastd.toml"]']
)
def test_a_release_whose_gateway_cannot_start_is_refused(site: Site, text: str) -> None:
    (site.directory / "index.html").write_text("player")
    pole = site.add_pole()
    pole.enable_gateway(web_root=site.directory)
    site.start()
    assert list_states(send_config(pole, text, expected_status=1)) == [("refused", 0)]
