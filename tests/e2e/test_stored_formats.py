"""Opens the stores, keys and configurations that released versions wrote.

create_stored_site.py writes each fixture. The daemons' clock is set to the fixture's date.
"""

import json
import os
import tarfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from mesh import Node, Site
from programs import run_ridgecast_json, wait_until
from session import encode_request, send_request

ENDED_NAMES = ["expired", "withdrawn", "withdrawn-cut", "removed", "revoked"]
FIXTURES = sorted((Path(__file__).parent / "fixtures").glob("site-*.tar.xz"))
# The first release stored neither record ages nor fleet releases.
FIXTURES_WITH_HISTORY = [path for path in FIXTURES if path.name != "site-fb38bde.tar.xz"]


class StoredSite:
    def __init__(self, site: Site, archive_path: Path) -> None:
        self.site = site
        self.has_history = archive_path in FIXTURES_WITH_HISTORY
        self.crew = Node(site, "publisher-0", "publisher", {})
        self.poles = [Node(site, f"pole-{index}", "pole", {}) for index in (1, 2, 3)]
        site.nodes += [self.crew, *self.poles]
        with tarfile.open(archive_path) as archive:
            archive.extractall(site.directory)
        self.expected = json.loads((site.directory / "expected.json").read_text())
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        self.command_prefix = [
            *("env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1"),
            f"FAKETIME={self.expected['site_time'] + 60 - time.time():+.0f}",
        ]
        for node in site.nodes:
            node.command_prefix = self.command_prefix
            node.config = tomllib.loads((node.directory / "ridgecastd.toml").read_text())
            for tunnel in node.config["tunnels"]:
                site.address_count += 1
                for key in ("listen", "remote"):
                    tunnel[key] = f"{tunnel[key].split(':')[0]}:{site.port}"

    def check_content(self, node: Node, absence_code: str = "not_found") -> None:
        for name, digests in self.expected["digests"].items():
            assert node.fetch_digests(name) == digests

        def check_ended_name(name: str) -> None:
            options = ["--raw", node.directory / name]
            result = node.run_json("get", f"/hartwell/{name}", *options, expected_status=1)
            assert result["error"]["code"] in ("withdrawn", absence_code), name

        # `get` retries not_ready for 30 s.
        with ThreadPoolExecutor(len(ENDED_NAMES)) as executor:
            list(executor.map(check_ended_name, ENDED_NAMES))

    def check_export(self, node: Node, is_list_complete: bool = True) -> None:
        arguments = ["export", "/hartwell/feed", "-o", node.directory / "feed.mkv"]
        export = node.run_json(*arguments, expected_status=0 if is_list_complete else 3)
        assert (len(export["streams"]), export["segment_count"]) == (2, 4)
        assert export["is_list_complete"] == is_list_complete
        gaps = [(gap["first_segment"], gap["segment_count"]) for gap in export["gaps"]]
        assert gaps == ([] if is_list_complete else [(2, None)])


@pytest.fixture(params=FIXTURES, ids=os.path.basename)
def stored(site: Site, request: pytest.FixtureRequest) -> StoredSite:
    return StoredSite(site, request.param)


@pytest.mark.parametrize("pole_index", [0, 1], ids=["killed", "stopped"])
def test_a_lone_pole_serves_exactly_what_it_served(stored: StoredSite, pole_index: int) -> None:
    pole = stored.poles[pole_index]
    pole.start()
    stored.site.wait_for_routes()
    catalog = {stream["name"]: stream for stream in pole.run_json("ls")["streams"]}
    assert len(catalog) == len(stored.expected["catalog"])
    for expected in stored.expected["catalog"]:
        assert {key: catalog[expected["name"]][key] for key in expected} == expected
    # A pole of the first release has no roster, so alone it has never seen the other custodians.
    stored.check_content(pole, "not_found" if stored.has_history else "not_ready")
    # The first release kept no roster, so the other poles are unseen and may have a later version.
    stored.check_export(pole, is_list_complete=stored.has_history)
    status = pole.get_status()
    assert status["id"] == stored.expected["node_ids"][pole.label]
    assert 0 <= status["site_time"] - stored.expected["site_time"] < 3600
    assert "[error]" not in pole.log_path.read_text()


@pytest.mark.parametrize("stored", FIXTURES_WITH_HISTORY, ids=os.path.basename, indirect=True)
def test_a_pole_keeps_its_record_ages_and_fleet_state(stored: StoredSite) -> None:
    pole = stored.poles[0]
    pole.start()
    stored.site.wait_for_routes()
    versions = pole.run_json("ls", "--all")["versions"]
    assert len(versions) == len(stored.expected["versions"])
    reply, _ = next(send_request(pole, encode_request("list_history", prefix="/", after=None)))
    ages = {
        version["version"]: version["revisions"][0]["age"]
        for name in reply["result"]
        for version in name["versions"]
    }
    for expected in stored.expected["versions"]:
        expected_age = stored.expected["site_time"] - expected.pop("received_at")
        assert ages[expected["version"]] >= expected_age > 60
        assert expected in [{key: item[key] for key in expected} for item in versions]

    expected_fleet = stored.expected["fleet"]
    assert pole.get_status()["cache_limit_bytes"] == expected_fleet["cache_mb"] << 20

    def get_fleet_state() -> tuple[int, str, int]:
        status = pole.run_json("fleet", "status")
        (report,) = [item for item in status["poles"] if item["label"] == pole.label]
        return status["newest_release"], report["state"], report["running_release"]

    expected_state = (expected_fleet["newest_release"], "staged", expected_fleet["running_release"])
    wait_until(lambda: get_fleet_state() == expected_state, f"fleet state {expected_state}")


def test_the_site_continues_with_its_backlog_and_keys(stored: StoredSite) -> None:
    site, crew, pole = stored.site, stored.crew, stored.poles[2]
    site.start()
    digests = crew.publish_clip("/hartwell/new", "--key", site.key_directory / "week.key")
    crew.wait_for_custody("/hartwell/backlog")
    stored.check_content(pole)
    stored.check_export(pole)
    site.stop()
    pole.start()
    assert pole.fetch_digests("/hartwell/new") == digests
    backlog_digests = (site.directory / "backlog.sha256").read_text()
    assert pole.fetch_digests("/hartwell/backlog") == backlog_digests
    # The first release dropped some ended records, and a restarted lone pole confirms no absence.
    stored.check_content(pole, "not_found" if stored.has_history else "not_ready")
    pole.run_command("withdraw", "/hartwell/feed", "--key", site.key_directory / "site.key")
    names = {stream["name"] for stream in pole.run_json("ls")["streams"]}
    assert "/hartwell/clip" in names and not names & {"/hartwell/feed", "/hartwell/cut"}


def test_a_provisioned_directory_starts_a_pole(stored: StoredSite) -> None:
    site = stored.site
    directory = site.directory / "provisioned/A01"
    config = tomllib.loads((directory / "ridgecastd.toml").read_text())
    # Only the values that name the pole's own paths, interfaces and port are replaced.
    for key in ("data_directory", "control_socket", "ndn_socket"):
        del config[key]
    for key in ("site_certificate", "key"):
        config[key] = directory / config[key]
    if "tls_certificates" in config:
        config["tls_certificates"] = [directory / name for name in config["tls_certificates"]]
    config["gateway"]["listen"] = site.allocate_address()
    config["gateway"]["web_root"] = Path(__file__).parents[2] / "web"
    config["interfaces"] = []
    site.nodes.append(pole := Node(site, "A01", "pole", config))
    pole.command_prefix = stored.command_prefix
    site.link_nodes(pole, stored.poles[1])
    stored.poles[1].start()
    pole.start()
    if "fleet" in stored.expected:
        # The new pole restarts to run the site's release, which would interrupt a download.
        wait_until(lambda: pole.log_path.read_text().count("is running as") > 1, "the restart")
        wait_until(pole.is_listening, "the control socket")
    site.wait_for_routes()
    certificate = run_ridgecast_json("key", "show", directory / "pole.cert")
    assert (pole.get_status()["id"], "A01") == (certificate["id"], certificate["label"])
    for name, digests in stored.expected["digests"].items():
        assert pole.fetch_digests(name) == digests
