"""A repeated export of a feed whose earlier version is no longer served."""

from pathlib import Path

import pytest

from disk_faults import erase_layers
from mesh import Site
from programs import count_video_frames, wait_until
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
