"""Withdrawal, restoration and revocation on real daemons."""

import os
import subprocess
import time
from datetime import datetime, timezone
from pathlib import Path

import pytest

from certificates import expire_certificate_now
from mesh import Node, Site
from programs import SAMPLE_VIDEO, wait_until
from video import DecodedVideo, create_pattern


@pytest.fixture(scope="module")
def chain(module_site: Site) -> list[Node]:
    nodes = module_site.add_chain()
    module_site.start()
    return nodes


def wait_for_states(node: Node, name: str, *expected_states: str) -> None:
    def list_states() -> tuple[str, ...]:
        return tuple(entry["state"] for entry in node.run_json("ls", "--all", name)["versions"])

    wait_until(lambda: list_states() == expected_states, f"{expected_states} for {name}")


def wait_for_site_time(nodes: list[Node], expected_time: int) -> None:
    wait_until(
        lambda: all(node.get_status()["site_time"] == expected_time for node in nodes),
        f"site time {expected_time}",
    )


def start_feed(publisher: Node, name: str, key: Path) -> subprocess.Popen[bytes]:
    video = create_pattern(key.with_name(f"{name.replace('/', '-')}.mp4"), size="64x64")
    return publisher.start_command("publish", name, video, "--live", "--loop", "--key", key)


def wait_for_acknowledgements(publisher: Node, name: str, segment_count: int) -> None:
    def count_acknowledged_segments() -> int:
        return int(publisher.get_publication(name).get("fully_acknowledged_count", 0))

    wait_until(lambda: count_acknowledged_segments() >= segment_count, f"custody of {name}")


def test_site_key_restores_a_withdrawn_clip_until_it_orders_erasure(chain: list[Node]) -> None:
    name, publisher, pole = "/hartwell/replay/goal", chain[0], chain[-1]
    site_key = ("--key", pole.site.key_directory / "site.key")
    crew_key = ("--key", publisher.config["key"])
    digests = publisher.publish_clip(name, "--duration", "2s")
    publisher.run_command("withdraw", name, *crew_key)
    wait_for_states(pole, name, "withdrawn")
    pole.run_command("restore", name, *crew_key, expected_status=1)
    pole.run_command("restore", name, *site_key)
    assert pole.fetch_digests(name) == digests

    pole.run_command("withdraw", name, *site_key, "--erase", "--yes")
    assert "erased" in pole.run_command("restore", name, *site_key, expected_status=2).stderr

    publisher.run_command("withdraw", name, *crew_key)
    publisher.publish_clip(name, "--duration", "2s")
    wait_for_states(pole, name, "erased", "active")
    assert "no version" in pole.run_command("restore", name, *site_key, expected_status=1).stderr


def answer_erasure(node: Node, name: str, answer: str) -> tuple[int, list[str]]:
    """Runs `withdraw --erase` on a terminal. Returns its exit status and the listed names."""
    master, terminal = os.openpty()
    options = ("--erase", "--key", node.site.key_directory / "site.key")
    process = node.start_command("withdraw", name, *options, stdin=terminal, stderr=subprocess.PIPE)
    os.write(master, f"{answer}\n".encode())
    lines = process.communicate(timeout=60)[1].decode().splitlines()
    os.close(master)
    os.close(terminal)
    return process.returncode, [line.split("/v=")[0][2:] for line in lines if line[:3] == "  /"]


def test_withdrawal_erases_only_what_it_has_listed_and_had_confirmed(chain: list[Node]) -> None:
    publisher, pole = chain[0], chain[-1]
    names = show, encore, solo = [f"/hartwell/main/{index}" for index in range(3)]
    site_key = ("--key", pole.site.key_directory / "site.key")
    digests = publisher.publish_clip(show, "--duration", "2s")
    publisher.run_command("cut", show, encore, "--last", 2)
    publisher.run_command("cut", encore, solo, "--last", 2)
    pole.wait_for_name(solo)
    assert not pole.run_json("withdraw", show, *site_key)["is_erased"]
    wait_for_states(chain[1], solo, "withdrawn")
    pole.run_command("restore", show, *site_key)
    assert pole.fetch_digests(solo) == digests

    crew_erasure = ("withdraw", show, "--erase", "--yes", "--key", publisher.config["key"])
    assert "needs the site key" in pole.run_command(*crew_erasure, expected_status=1).stderr
    refusal = pole.run_command("withdraw", show, "--erase", *site_key, expected_status=2)
    assert "needs --yes" in refusal.stderr
    assert answer_erasure(pole, show, "") == (2, names)
    wait_for_states(pole, show, "active")
    assert answer_erasure(pole, encore, "yes") == (0, [encore, solo])
    wait_for_states(chain[1], solo, "erased")
    assert pole.fetch_digests(show) == digests


def test_repeated_revocation_with_an_earlier_time_erases_no_kept_segment(chain: list[Node]) -> None:
    feed, publisher, pole = "/hartwell/roving/feed", chain[0], chain[-1]
    key = pole.site.issue_key("publisher", "roving", feed)
    revoke = ("revoke", key.with_suffix(".cert"), "--key", pole.site.key_directory / "site.key")
    camera = start_feed(publisher, feed, key)
    pole.wait_for_name(feed)
    earlier_time = datetime.now(timezone.utc).isoformat()
    wait_for_acknowledgements(publisher, feed, 3)
    pole.run_command(*revoke, "--keep-before", "now")
    assert camera.wait(timeout=60) == 1
    segment_count = pole.run_json("ls", feed)["streams"][0]["segment_count"]
    pole.run_command(*revoke, "--keep-before", earlier_time, "--erase", "--yes")
    assert pole.run_json("ls", feed)["streams"][0]["segment_count"] >= segment_count >= 3
    raw_directory = pole.directory / "kept"
    pole.run_command("get", feed, "--duration", 4, "--raw", raw_directory)
    assert len(list(raw_directory.glob("*.layer0"))) == 2


def test_revocation_lists_the_cuts_of_the_feed_end_that_it_erases(chain: list[Node]) -> None:
    feed, publisher, pole = "/hartwell/tower/feed", chain[0], chain[-1]
    key = pole.site.issue_key("publisher", "tower", feed)
    camera = start_feed(publisher, feed, key)
    wait_for_acknowledgements(publisher, feed, 2)
    publisher.run_command("cut", feed, "/hartwell/tower/early", "--start", 0, "--duration", 2)
    cutoff = datetime.now(timezone.utc).isoformat()
    cutoff_count = publisher.get_publication(feed)["fully_acknowledged_count"]
    wait_for_acknowledgements(publisher, feed, cutoff_count + 6)
    publisher.run_command("cut", feed, "/hartwell/tower/late", "--last", 2)
    camera.terminate()
    pole.wait_for_name("/hartwell/tower/late")
    refusal = pole.run_command(
        *("revoke", key.with_suffix(".cert"), "--key", pole.site.key_directory / "site.key"),
        *("--keep-before", cutoff, "--erase"),
        expected_status=2,
    )
    names = [line.split("/v=")[0][2:] for line in refusal.stderr.splitlines() if line[:3] == "  /"]
    assert names == ["/hartwell/tower/late", feed]


def test_revocation_keeps_the_recording_and_undoes_the_theft(chain: list[Node]) -> None:
    clip, feed, publisher, pole = "/hartwell/crew/clip", "/hartwell/crew/feed", chain[0], chain[-1]
    key = pole.site.issue_key("publisher", "crew", "/hartwell/crew")
    revoke = ("revoke", key.with_suffix(".cert"), "--key", pole.site.key_directory / "site.key")
    camera = start_feed(publisher, feed, key)
    digests = publisher.publish_clip(clip, "--duration", "2s", "--key", key)
    for name in (clip, feed):
        pole.wait_for_name(name)
    camera.kill()
    # By the clock alone, the feed would have two more segments than the camera published.
    time.sleep(5)
    theft_time = datetime.now(timezone.utc).isoformat()
    publisher.run_command("withdraw", clip, "--key", key)
    publisher.publish_clip(clip, "--duration", "4s", "--key", key)
    wait_for_states(pole, clip, "withdrawn", "active")

    pole.run_command(*revoke, "--keep-before", "2999-01-01 00:00:00", expected_status=2)
    pole.run_command(*revoke)
    wait_for_states(chain[1], clip, "untrusted", "untrusted")
    refusal = pole.run_command(*revoke, "--keep-before", theft_time, "--erase", expected_status=2)
    assert f"  {clip}/v=" in refusal.stderr and "needs --yes" in refusal.stderr
    result = pole.run_json(*revoke, "--keep-before", theft_time, "--erase", "--yes")
    assert (len(result["kept_versions"]), result["voided_withdrawal_count"]) == (2, 1)
    assert "2 versions" in pole.run_command(*revoke, "--erase", expected_status=2).stderr
    wait_for_states(chain[1], clip, "active", "erased")
    assert chain[1].fetch_digests(clip) == digests
    segment_count = pole.run_json("ls", feed)["streams"][0]["segment_count"]
    assert pole.fetch_digests(feed).count(".layer0") == segment_count > 0


def test_export_saves_the_versions_that_outlive_the_latest(
    chain: list[Node], tmp_path: Path
) -> None:
    name, publisher, pole = "/hartwell/live/river", chain[0], chain[-1]
    for size, retention in [("64x96", "1h"), ("160x96", "1h"), ("64x64", "2")]:
        video = create_pattern(tmp_path / f"{size}.mp4", size=size, duration=0.5)
        publisher.run_command(
            "publish", name, video, "--live", "--retention", retention, expected_status=None
        )
    wait_for_states(pole, name, "active", "active", "expired")
    pole.run_command("export", name, "-o", tmp_path / "feed.mkv")
    feed = DecodedVideo(tmp_path / "feed.mkv")
    assert (feed.frame_count, feed.size) == (30, (160, 96))

    archive = ("export", "--all", name, "-o", tmp_path / "new/archive")
    assert len(pole.run_json(*archive, "--layers", 1)["files"]) == 2
    assert "--layers" in pole.run_command(*archive, expected_status=2).stderr


def test_an_archive_lists_the_video_that_a_revocation_hides(
    chain: list[Node], tmp_path: Path
) -> None:
    prefix, publisher, pole = "/hartwell/lake", chain[0], chain[-1]
    feed, cut = f"{prefix}/feed", f"{prefix}/cut"
    key = pole.site.issue_key("publisher", "lake", feed)
    revoke = ("revoke", key.with_suffix(".cert"), "--key", pole.site.key_directory / "site.key")
    video = create_pattern(tmp_path / "input.mp4", size="64x64", duration=2)
    publisher.run_command("publish", feed, video, "--live", "--key", key)
    publisher.run_command("cut", feed, cut, "--last", 2)
    publisher.run_command("publish", feed, video, "--live")
    wait_for_states(pole, prefix, "active", "active", "active")
    pole.run_command(*revoke)

    archive = ("export", "--all", prefix, "-o", tmp_path / "archive", "--copy")
    failures = pole.run_json(*archive, expected_status=3)["failures"]
    assert sorted(failure["name"].split("/v=")[0] for failure in failures) == [cut, feed]
    export = ("export", feed, "-o", tmp_path / "feed.mkv", "--copy", "--force")
    assert "is revoked" in pole.run_command(*export, expected_status=3).stderr
    pole.run_command(*revoke, "--keep-before", "now")
    assert len(pole.run_json(*archive)["files"]) == 3
    assert pole.run_json(*export)["duration"] == 4


def test_expiry_ends_a_feed_and_what_came_before_it_is_archived(site: Site, tmp_path: Path) -> None:
    publisher, *poles = site.add_chain()
    site.start()
    names = clip, cut, dead_feed, feed = [f"/hartwell/{index}" for index in range(4)]
    site_key = site.key_directory / "site.key"
    key = site.issue_key("publisher", "guest", "/hartwell")
    expire_certificate_now(key.with_suffix(".cert"), site_key)
    digests = publisher.publish_clip(clip, "--duration", "2s", "--key", key)
    publisher.run_command("cut", clip, cut, "--last", 2)
    dead_camera = start_feed(publisher, dead_feed, key)
    wait_for_acknowledgements(publisher, dead_feed, 1)
    dead_camera.kill()
    camera = start_feed(publisher, feed, key)
    wait_for_acknowledgements(publisher, feed, 2)

    poles[-1].run_command("set-time", "--key", site_key)
    assert camera.wait(timeout=60) == 1
    refusal = publisher.run_command("publish", clip, SAMPLE_VIDEO, "--key", key, expected_status=1)
    assert "has expired" in refusal.stderr
    assert poles[-1].fetch_digests(cut) == digests
    expected_counts = {name: publisher.get_publication(name)["segment_count"] for name in names}

    def get_segment_counts() -> dict[str, int]:
        return {item["name"]: item["segment_count"] for item in poles[-1].run_json("ls")["streams"]}

    wait_until(lambda: get_segment_counts() == expected_counts, f"lengths {expected_counts}")
    files = poles[-1].run_json("export", "--all", "-o", tmp_path, "--copy")["files"]
    assert {file["streams"][0]["name"]: file["segment_count"] for file in files} == expected_counts


def test_set_time_moves_back_also_on_a_pole_that_was_off(site: Site) -> None:
    publisher, *poles = nodes = site.add_chain()
    site.start()
    name, site_key = "/hartwell/guest/clip", site.key_directory / "site.key"
    set_time = ("set-time", "--key", site_key)
    key = site.issue_key("publisher", "guest", name)
    valid_time = datetime.now(timezone.utc)
    expire_certificate_now(key.with_suffix(".cert"), site_key)
    time.sleep(2)
    later_time = poles[0].run_json(*set_time)["site_time"]
    wait_for_site_time(nodes, later_time)
    publisher.run_command("publish", name, SAMPLE_VIDEO, "--key", key, expected_status=1)

    poles[-1].stop()
    assert "--force" in poles[0].run_command(*set_time, "--to", "30d ago", expected_status=2).stderr
    result = poles[0].run_json(*set_time, "--to", valid_time.isoformat())
    assert result["site_time"] == int(valid_time.timestamp()) < later_time
    poles[-1].start()
    wait_for_site_time(nodes, result["site_time"])
    digests = publisher.publish_clip(name, "--duration", "2s", "--key", key)
    assert poles[-1].fetch_digests(name) == digests
