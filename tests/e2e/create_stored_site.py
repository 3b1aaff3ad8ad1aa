"""Writes a fixture for test_stored_formats.py with the programs in $RIDGECAST_BIN.

Usage: RIDGECAST_BIN=RELEASE/bin python3 create_stored_site.py fixtures/site-RELEASE.tar.xz
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from mesh import Node, Site
from programs import run_ridgecast, wait_until
from video import create_pattern


def publish_video(site: Site, node: Node, name: str, *options: object) -> str:
    """Publishes a pattern that no other publication has, and returns the versioned name."""
    index = len(list(site.directory.glob("*.mp4")))
    video = create_pattern(
        site.directory / f"{index}.mp4", size="64x64", duration=4, marker_time=3.9 - index / 10
    )
    status = node.run_json("publish", f"/hartwell/{name}", video, *options)
    return str(status["stream"]["versioned_name"])


def publish_catalog(site: Site, crew: Node, pole: Node) -> list[str]:
    """Creates each kind of record, and returns the versioned names that remain playable."""
    site_key = ["--key", site.key_directory / "site.key"]
    names = [
        publish_video(site, crew, "clip", "--title", "Première"),
        publish_video(site, crew, "retained", "--retention", "3d"),
        publish_video(site, crew, "feed", "--live"),
        publish_video(site, crew, "feed", "--live"),
    ]
    publish_video(site, crew, "replaced")
    names.append(publish_video(site, crew, "replaced"))
    week_key = site.issue_key("publisher", "week", "/hartwell", "--days", 7)
    names.append(publish_video(site, crew, "week", "--key", week_key))
    cut = crew.run_json("cut", "/hartwell/feed", "/hartwell/cut", "--last", 2)
    names.append(cut["stream"]["versioned_name"])

    publish_video(site, crew, "expired", "--retention", 5)
    publish_video(site, crew, "withdrawn")
    crew.run_command("cut", "/hartwell/withdrawn", "/hartwell/withdrawn-cut", "--last", 2)
    crew.run_command("withdraw", "/hartwell/withdrawn", "--key", crew.config["key"])
    publish_video(site, crew, "removed")
    pole.run_command("withdraw", "/hartwell/removed", "--erase", "--yes", *site_key)
    stolen_key = site.issue_key("publisher", "stolen", "/hartwell")
    publish_video(site, crew, "revoked", "--key", stolen_key)
    pole.run_command("revoke", stolen_key.with_suffix(".cert"), *site_key)
    names.append(publish_video(site, crew, "restored"))
    crew.run_command("withdraw", "/hartwell/restored", "--key", crew.config["key"])
    crew.run_command("restore", "/hartwell/restored", *site_key)
    retired_key = site.issue_key("publisher", "retired", "/hartwell")
    names.append(publish_video(site, crew, "kept", "--key", retired_key))
    pole.run_command("revoke", retired_key.with_suffix(".cert"), "--keep-before", "now", *site_key)
    crew.run_command("announce", "/hartwell/timetable", "--key", crew.config["key"])
    time.sleep(65)  # The custodians confirm one another's copies, and the ages are checkpointed.
    pole.run_command("set-time", *site_key)
    return names


def send_releases(site: Site, operator: Node) -> None:
    """Activates release 1, which sets `cache_mb` to 99, and stages release 2, which sets 77."""
    site_key = ["--key", site.key_directory / "site.key"]
    config_path = site.directory / "fleet.toml"
    config_path.write_text("cache_mb = 99\n")
    operator.run_command("fleet", "send", "--config", config_path, *site_key)
    operator.run_command("fleet", "switch", "--rejoin-timeout", 12, *site_key)
    config_path.write_text("cache_mb = 77\n")
    operator.run_command("fleet", "send", "--config", config_path, *site_key)
    site.wait_for_routes()


def create_site(site: Site) -> None:
    crew, *poles = site.add_chain()
    site.start()
    send_releases(site, crew)
    names = publish_catalog(site, crew, poles[0])
    site_time = poles[0].get_status()["site_time"]
    wait_until(
        lambda: all(node.get_status()["site_time"] == site_time for node in site.nodes), "site time"
    )
    expected = {
        "versions": poles[0].run_json("ls", "--all")["versions"],
        "fleet": {"running_release": 1, "newest_release": 2, "cache_mb": 99},
        "site_time": site_time,
        "catalog": poles[0].run_json("ls")["streams"],
        "digests": {name: poles[0].fetch_digests(name) for name in names},
        "node_ids": {node.label: node.get_status()["id"] for node in site.nodes},
    }
    poles[0].kill()  # Its write-ahead log is not checkpointed.
    poles[1].stop()
    poles[2].stop()
    digests = site.directory / "backlog.sha256"
    options = [site.directory / "0.mp4", "--timeout", 5, "--digests", digests]
    crew.run_command("publish", "/hartwell/backlog", *options, expected_status=1)
    crew.stop()
    (site.directory / "expected.json").write_text(json.dumps(expected, indent=2))

    survey = site.directory / "poles.csv"
    survey.write_text("id,x,y\nA01,0,0\nA02,50,0\n")
    output_directory = site.directory / "provisioned"
    run_ridgecast("provision", survey, "-o", output_directory, "--keys", site.key_directory)
    for node in site.nodes:
        config_path = node.write_config()
        config_path.write_text(config_path.read_text().replace(str(site.directory), ".."))
        for directory in node.directory.glob("tmp*"):
            shutil.rmtree(directory)


def filter_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith((".mp4", ".log")) else member


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as site_directory, Site(Path(site_directory)) as new_site:
        create_site(new_site)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(site_directory, ".", filter=filter_member)
