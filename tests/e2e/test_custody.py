"""Lost copies and repeated publications, on real daemons and disks."""

import shutil
from pathlib import Path

import pytest

from disk_faults import damage_log, destroy_index_page
from mesh import Site
from programs import wait_until
from video import create_pattern

CLIP = "/hartwell/replay/goal"


def test_poles_report_and_repair_a_damaged_log_and_index(site: Site) -> None:
    publisher, *poles = site.add_chain()
    site.start()
    digests = publisher.publish_clip(CLIP)
    expected_bytes = poles[0].get_status()["custody_used_bytes"]
    messages = {poles[0]: "synced transactions", poles[1]: "rebuilt it"}
    for pole, damage_store in zip(poles, (damage_log, destroy_index_page)):
        pole.kill()
        damage_store(pole)
        pole.start()

    for pole, message in messages.items():
        wait_until(lambda: "the disk has lost" in pole.log_path.read_text(), "the report of a loss")
        assert message in pole.log_path.read_text()
        assert pole.fetch_digests(CLIP) == digests
        wait_until(
            lambda: bool(pole.get_status()["custody_used_bytes"] == expected_bytes), "the repair"
        )
        assert pole.get_status()["counters"]["custody.segments_lost"] > 0
    for pole in messages:
        site.stop()
        pole.start()
        assert pole.fetch_digests(CLIP) == digests


@pytest.mark.parametrize("event", ["wipe", "withdrawal", "new key", "revocation"])
def test_the_same_file_is_published_again_after(site: Site, tmp_path: Path, event: str) -> None:
    publisher, *poles = site.add_chain()
    site.start()
    video = create_pattern(tmp_path / "input.mp4", size="64x64")
    arguments = ["publish", CLIP, video, "--digests", tmp_path / "digests", "--key"]
    site_key = ["--key", site.key_directory / "site.key"]
    key = old_key = site.issue_key("publisher", "old", "/hartwell")
    publisher.run_command(*arguments, old_key)
    if event == "wipe":
        for pole in poles:
            pole.kill()
            shutil.rmtree(pole.config["data_directory"])
        result = publisher.run_command(*arguments, key, "--timeout", 1, expected_status=1)
        assert "not safe to leave" in result.stderr
        site.start()
    elif event == "withdrawal":
        publisher.run_command("withdraw", CLIP, *site_key)
    else:
        key = site.issue_key("publisher", "new", "/hartwell")
    if event == "revocation":
        publisher.run_command("revoke", old_key.with_suffix(".cert"), *site_key)
    publisher.run_command(*arguments, key)
    publisher.stop()
    if event == "new key":
        poles[-1].run_command("revoke", old_key.with_suffix(".cert"), *site_key)
    assert poles[-1].fetch_digests(CLIP) == (tmp_path / "digests").read_text()
