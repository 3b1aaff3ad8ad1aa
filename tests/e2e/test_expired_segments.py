"""Each kind of player starts an ended feed after the segments that have expired."""

from browser import open_page
from gateway_site import FEED, GatewaySite, decode_hls, fetch_url
from mesh import Site
from programs import wait_until
from session import Session
from video import create_pattern


def test_a_feed_plays_after_its_first_segments_have_expired(site: Site) -> None:
    festival = GatewaySite(site)
    video = create_pattern(site.directory / "input.mp4", size="64x64")
    options = ("--live", "--loop", "--duration", 44, "--retention", 38)
    with open_page() as page:
        page.load_url(festival.url)
        festival.crew.run_command("publish", FEED, video, *options)
        version_url = f"{festival.url}/hls{festival.describe_stream(FEED)['versioned_name']}"
        wait_until(lambda: fetch_url(f"{version_url}/0.m4s").status == 410, "segment 0 to expire")

        page.load_url(f"{festival.url}/#{FEED}")
        session = Session(festival.gateway, FEED)
        assert fetch_url(f"{version_url}/thumbnail.mp4").status == 200
        assert decode_hls(f"{festival.url}/hls{FEED}/index.m3u8")[0] in range(60, 44 * 30, 60)
        wait_until(lambda: bool(session.segment_numbers), "a segment of the session")
        assert page.wait_for_playback(0) > 2

        # The page still has the first start_segment, so this seek requests an expired segment.
        segment = festival.describe_stream(FEED)["start_segment"]
        wait_until(lambda: fetch_url(f"{version_url}/{segment}.m4s").status == 410, "its expiry")
        page.drag_seek_bar(0)
        assert page.wait_for_playback(1) > 2 * segment + 2
