"""A node whose file system has no free byte."""

from mesh import Node, Site
from programs import SAMPLE_VIDEO, run_program, wait_until

KEPT_CLIP = "/hartwell/replay/kept"
LATE_CLIP = "/hartwell/replay/late"


def mount_small_disk(node: Node, size_mb: int) -> None:
    disk = node.config["data_directory"]
    disk.mkdir()
    script = f'mount -t tmpfs -o size={size_mb}M tmpfs "$0" && exec "$@"'
    node.command_prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(disk)]


def test_full_publisher_frees_released_segments_and_no_clip_fails(site: Site) -> None:
    publisher, *poles = site.add_chain()
    # The daemon reserves 24 MB, which leaves room for only a few clips.
    mount_small_disk(publisher, 26)
    site.start()
    digests: dict[str, str] = {}
    while "segment_write_failed" not in publisher.get_status()["drops"]:
        assert len(digests) < 20, "the disk did not fill"
        name = f"/hartwell/replay/{len(digests)}"
        digests[name] = publisher.publish_clip(name, "--duration", "2s")
    publisher.stop()
    assert {name: poles[-1].fetch_digests(name) for name in digests} == digests


def test_full_pole_refuses_custody_keeps_its_segments_and_recovers(site: Site) -> None:
    publisher, *poles = site.add_chain()
    pole, disk = poles[-1], poles[-1].config["data_directory"]
    mount_small_disk(pole, 64)
    site.start()
    published_digests = publisher.publish_clip(KEPT_CLIP, "--duration", "2s")
    assert pole.process
    filler_path = f"/proc/{pole.process.pid}/root{disk}/filler"
    run_program("dd", "if=/dev/zero", f"of={filler_path}", "bs=4K", expected_status=1)

    options = ["--preset", "light", "--duration", "2s", "--timeout", "5s"]
    publisher.run_command("publish", LATE_CLIP, SAMPLE_VIDEO, *options, expected_status=1)
    for node in [publisher, *poles[:-1]]:
        node.kill()
    assert pole.fetch_digests(KEPT_CLIP) == published_digests

    run_program("rm", filler_path)
    site.start()
    wait_until(
        lambda: all(entry["is_safe_to_leave"] for entry in publisher.get_status()["publications"]),
        "the third copy of the late clip",
        timeout=120,
    )
    for node in [publisher, *poles[:-1]]:
        node.kill()
    assert len(pole.fetch_digests(LATE_CLIP).splitlines()) == 4
