"""A real gateway on real TCP, with more viewers than its link carries."""

from access_site import AccessSite, wait_for_crowd
from gateway_site import FEED
from mesh import Site
from video import create_noise

LINK_MBPS = 10
# TCP's payload, in base layers of 300 kbps.
LINK_CAPACITY = LINK_MBPS * 1448 / 1514 / 0.3


def test_a_pole_admits_about_as_many_viewers_as_its_link_carries(site: Site) -> None:
    # The nominal rate suggests room for 45 viewers, so only a measurement gives the right count.
    festival = AccessSite(site, LINK_MBPS, unicast_mbps=30)
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    arrival_times_s = [index / 4 for index in range(60)]
    results = wait_for_crowd(festival.start_crowd(FEED, arrival_times_s, duration_s=40))
    playing = [result for result in results if result.watched_s > 10]
    assert 0.7 * LINK_CAPACITY <= len(playing) <= LINK_CAPACITY
    assert all(result.was_refused for result in results if result.startup_s is None)
    # A segment plays for 2 s. Half of that rate leaves room for a slow host, not for a collapse.
    assert all(result.segment_count >= result.watched_s / 4 for result in playing)
