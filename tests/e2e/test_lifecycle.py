"""Withdrawal, restoration and revocation on real daemons."""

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

    assert pole.run_json("withdraw", name, *site_key)["is_erased"]
    assert "erased" in pole.run_command("restore", name, *site_key, expected_status=2).stderr

    publisher.run_command("withdraw", name, *crew_key)
    publisher.publish_clip(name, "--duration", "2s")
    wait_for_states(pole, name, "erased", "active")
    assert "no version" in pole.run_command("restore", name, *site_key, expected_status=1).stderr


def test_revocation_keeps_the_recording_and_undoes_the_theft(chain: list[Node]) -> None:
    clip, feed, publisher, pole = "/hartwell/crew/clip", "/hartwell/crew/feed", chain[0], chain[-1]
    key = pole.site.issue_key("publisher", "crew", "/hartwell/crew")
    revoke = ("revoke", key.with_suffix(".cert"), "--key", pole.site.key_directory / "site.key")
    camera = publisher.start_command(
        "publish", feed, SAMPLE_VIDEO, "--preset", "light", "--live", "--loop", "--key", key
    )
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
    result = pole.run_json(*revoke, "--keep-before", theft_time, "--erase")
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


def test_an_archive_is_incomplete_without_the_video_of_an_expired_key(
    chain: list[Node], tmp_path: Path
) -> None:
    name, publisher, pole = "/hartwell/guest/clip", chain[0], chain[-1]
    site_key = pole.site.key_directory / "site.key"
    key = pole.site.issue_key("publisher", "guest", name)
    valid_time = datetime.now(timezone.utc).isoformat()
    expire_certificate_now(key.with_suffix(".cert"), site_key)
    publisher.publish_clip(name, "--duration", "2s", "--key", key)
    time.sleep(1)
    pole.run_command("set-time", "--key", site_key)
    wait_for_states(pole, name, "untrusted")
    archive = ("export", "--all", name, "-o", tmp_path, "--copy")
    (failure,) = pole.run_json(*archive, expected_status=3)["failures"]
    assert "its key has expired" in failure["message"]

    pole.run_command("set-time", "--key", site_key, "--to", valid_time)
    assert [file["duration"] for file in pole.run_json(*archive)["files"]] == [2]


def test_set_time_moves_back_also_on_a_pole_that_was_off(site: Site) -> None:
    publisher, *poles = nodes = site.add_chain()
    site.start()
    name, site_key = "/hartwell/guest/clip", site.key_directory / "site.key"
    set_time = ("set-time", "--key", site_key)
    key = site.issue_key("publisher", "guest", name)
    valid_time = datetime.now(timezone.utc)
    expire_certificate_now(key.with_suffix(".cert"), site_key)
    digests = publisher.publish_clip(name, "--duration", "2s", "--key", key)
    time.sleep(1)
    later_time = poles[0].run_json(*set_time)["site_time"]
    for node in nodes:
        wait_for_states(node, name, "untrusted")

    poles[-1].stop()
    assert "--force" in poles[0].run_command(*set_time, "--to", "30d ago", expected_status=2).stderr
    result = poles[0].run_json(*set_time, "--to", valid_time.isoformat())
    assert result["site_time"] == int(valid_time.timestamp()) < later_time
    poles[-1].start()
    for node in nodes:
        wait_for_states(node, name, "active")
        assert node.get_status()["site_time"] == result["site_time"]
    assert poles[-1].fetch_digests(name) == digests
