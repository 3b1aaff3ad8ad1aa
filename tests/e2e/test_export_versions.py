"""A repeated export of a feed whose spool has video that is not served or not selected now."""

import time
from pathlib import Path
from typing import Any

import pytest

from disk_faults import erase_layers
from mesh import Site
from programs import count_video_frames, wait_until
from test_lineup import TIME_ZONE, import_sets
from video import create_pattern

FEED = "/hartwell/feed"


@pytest.mark.parametrize("is_withdrawn", [False, True], ids=["expired", "withdrawn"])
def test_a_spool_without_descriptions_keeps_only_an_expired_version(
    site: Site, tmp_path: Path, is_withdrawn: bool
) -> None:
    camera, *poles = site.add_chain()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=4)
    retention = [] if is_withdrawn else ["--retention", 45]
    first = camera.run_json("publish", FEED, video, "--live", *retention)["stream"]
    second = camera.run_json("publish", FEED, video, "--live")["stream"]
    output = tmp_path / "feed.mkv"
    arguments = ["export", FEED, "-o", output, "--copy", "--timeout", 2]
    site.stop()
    site.nodes.remove(camera)
    for pole in poles:
        erase_layers(pole, second["id"], 1)
    site.start()
    poles[0].run_command(*arguments, expected_status=3)
    assert count_video_frames(output) == 180
    # Release 82b5ee6 wrote no descriptions.
    for path in tmp_path.glob("*.partial/*.stream"):
        path.unlink()

    if is_withdrawn:
        poles[0].run_command("withdraw", first["versioned_name"], "--key", camera.config["key"])
    wait_until(
        lambda: {"expired", "withdrawn"}
        & {version["state"] for version in poles[0].run_json("ls", "--all")["versions"]},
        "the end of the first version",
        90,
    )
    poles[0].run_command(*arguments, expected_status=3)
    assert count_video_frames(output) == (60 if is_withdrawn else 180)


def publish_versions_beside_unseen_pole(site: Site, *first_options: object) -> list[Any]:
    """Publishes two versions of 4 s. The unseen pole makes each export keep its spool."""
    site.issue_key("pole", "unseen")
    camera, *_ = site.add_chain()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=4)
    return [
        camera.run_json("publish", FEED, video, "--live", "--title", "Main Stage", *options)[
            "stream"
        ]
        for options in (first_options, ())
    ]


def test_a_repeated_export_of_a_set_keeps_an_expired_version(site: Site, tmp_path: Path) -> None:
    first, second = publish_versions_beside_unseen_pole(site, "--retention", 45)
    pole = site.nodes[-1]
    set_end: int = second["published_at"] + 2
    import_sets(pole, [("A", first["published_at"] - 60, set_end)], "--time-zone", TIME_ZONE)
    wait_until(lambda: time.time() > set_end + 7, "the end of the set")
    arguments = ["export", "--sets", "--copy", "-o", tmp_path / "sets"]
    (file,) = pole.run_json(*arguments, expected_status=3)["files"]
    output = Path(file["path"])
    assert count_video_frames(output) == 240
    output.unlink()  # An interrupted export has only its spool.

    wait_until(
        lambda: "expired" in {item["state"] for item in pole.run_json("ls", "--all")["versions"]},
        "the expiry of the first version",
        90,
    )
    pole.run_command(*arguments, "--spare-poles", 1)
    assert count_video_frames(output) == 240
    assert list(output.parent.iterdir()) == [output]


def test_a_smaller_selection_removes_nothing_from_the_spool(site: Site, tmp_path: Path) -> None:
    publish_versions_beside_unseen_pole(site)
    pole = site.nodes[-1]
    output, spool = tmp_path / "feed.mkv", tmp_path / "feed.mkv.partial"
    arguments = ["get", FEED, "-o", output, "--copy", "--force"]
    pole.run_command(*arguments, expected_status=3)
    segments = {path: path.read_bytes() for path in spool.glob("*.segment")}
    assert len(segments) == 4

    for options in (["--last", 2], ["--layers", 1]):
        result = pole.run_command(*arguments, "--spare-poles", 1, *options)
        assert "feed.mkv.partial is kept" in result.stderr
        assert {path: path.read_bytes() for path in spool.glob("*.segment")} == segments
    pole.run_command(*arguments, "--spare-poles", 1)
    assert count_video_frames(output) == 240
    assert not spool.exists()
