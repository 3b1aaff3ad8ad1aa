"""A real gateway on real TCP, with more demand than its link carries."""

import json
import subprocess
import sys

import pytest

from access_site import GATEWAY_ADDRESS, TCP_PAYLOAD_RATIO, AccessSite, wait_for_crowd
from gateway_site import FEED
from mesh import Site
from programs import BIN, ROOT, run_program
from video import create_noise

LINK_MBPS = 10
# Only a page accepts a thinned base layer.
MIN_VIEWER_MBPS = {"page": 0.2, "hls": 0.3}


@pytest.mark.parametrize("client_kind", ["page", "hls"])
def test_a_pole_admits_about_as_many_viewers_as_its_link_carries(
    site: Site, client_kind: str
) -> None:
    # The nominal rate suggests room for 45 whole or 60 thinned base layers, so only a measurement
    # gives the right count.
    festival = AccessSite(site, LINK_MBPS, unicast_mbps=30)
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    arrival_times_s = [index / 4 for index in range(60)]
    crowd = festival.start_crowd(FEED, arrival_times_s, duration_s=40, client_kinds=[client_kind])
    results = wait_for_crowd(crowd)
    playing = [result for result in results if result.watched_s > 10]
    link_capacity = LINK_MBPS * TCP_PAYLOAD_RATIO / MIN_VIEWER_MBPS[client_kind]
    assert 0.7 * link_capacity <= len(playing) <= link_capacity
    assert all(result.was_refused for result in results if result.startup_s is None)
    # A segment plays for 2 s. Half of that rate leaves room for a slow host, not for a collapse.
    assert all(result.segment_count >= result.watched_s / 4 for result in playing)


def test_slow_reads_and_catalog_requests_of_one_phone_stop_no_other_viewer(site: Site) -> None:
    festival = AccessSite(site, link_mbps=74)
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    pole = festival.poles[0]
    pole.wait_for_name(FEED)
    versioned_name = pole.run_json("ls")["streams"][0]["versioned_name"]
    publish_clip_records = BIN.parent / "bench-bin/publish_clip_records"
    run_program(publish_clip_records, pole.socket, festival.crew.config["key"], 5000)
    greedy_client = site.start_process(
        *festival.add_phone().command_prefix,
        *(sys.executable, ROOT / "tests/e2e/greedy_client.py", GATEWAY_ADDRESS, versioned_name),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    crowd = festival.start_crowd(FEED, [0, 1, 2, 3], duration_s=25, client_kinds=["page", "hls"])
    for result in wait_for_crowd(crowd):
        assert not result.was_refused
        # Of 21 to 24 s. A slow read that held the send window would take 6 s or more each time.
        assert result.watched_s - result.frozen_s >= 16
    received_bytes = json.loads(greedy_client.communicate()[0])
    assert min(received_bytes[kind] for kind in ("segment", "channel", "catalog")) > 200_000
