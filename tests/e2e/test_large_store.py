"""A pole whose store is so large that it plays video while it checks the index."""

import sqlite3
from contextlib import closing

from disk_faults import PAGE_SIZE, attach_slow_card, get_store_path, overwrite_bytes
from gateway_site import FEED, GatewaySite, fetch_url
from mesh import Node, Site
from programs import wait_until

CLIP = "/hartwell/replay/goal"
# The segments of another format version, which the node neither reads nor erases.
PADDING_PREFIX = b"segment/9/"


def pad_index(node: Node) -> None:
    """Adds a value of 200 MiB and 66 MB of index, and overwrites a leaf in the middle of that."""
    with closing(sqlite3.connect(get_store_path(node))) as database:
        with database:
            database.execute("INSERT INTO large_values VALUES (1 << 30, zeroblob(200 << 20))")
            database.executemany(
                "INSERT INTO entries VALUES (?, zeroblob(1500), NULL)",
                ([PADDING_PREFIX + index.to_bytes(4, "big")] for index in range(40_000)),
            )
        query = "SELECT pgoffset FROM dbstat WHERE name = 'entries' AND pagetype = 'leaf'"
        offsets = database.execute(query).fetchall()
    get_store_path(node).with_suffix(".db-checksums").unlink()  # They describe the earlier pages.
    assert get_store_path(node).stat().st_size > 256 << 20
    overwrite_bytes(get_store_path(node), offsets[len(offsets) // 2][0], PAGE_SIZE)


def test_a_pole_plays_a_feed_before_its_check_and_answers_for_its_store_after_it(
    site: Site,
) -> None:
    festival = GatewaySite(site)
    pole = festival.gateway
    digests = festival.crew.publish_clip(CLIP)
    stream = festival.crew.get_publication(CLIP)["stream"]
    pole.stop()
    pad_index(pole)
    festival.start_camera()
    festival.poles[0].wait_for_name(FEED)

    attach_slow_card(pole, mb_per_second=0.5)  # The check would take over two minutes.
    url_path = pole.directory / "data/gateway.url"
    url_path.unlink()
    pole.start_process()
    wait_until(url_path.exists, "the gateway")
    festival.wait_for_segments(1)
    version = festival.describe_stream(FEED)["versioned_name"]
    assert fetch_url(f"{festival.url}/hls{version}/0.m4s").status == 200
    # Only a pole that does not answer the inventory makes the end of a dead camera's feed unknown.
    festival.crew.kill()
    export = ["export", FEED, "--copy", "--timeout", 2, "-o", site.directory / "feed.mkv"]
    result = festival.poles[0].run_json(*export, expected_status=3)
    assert result["gaps"][-1]["segment_count"] is None
    assert not pole.is_listening()

    pole.kill()
    site.stop()
    pole.command_prefix = []
    pole.start()
    assert "the index is damaged" in pole.log_path.read_text()
    assert pole.get_status()["custody_used_bytes"] > 0
    assert pole.fetch_digests(stream["versioned_name"]) == digests
