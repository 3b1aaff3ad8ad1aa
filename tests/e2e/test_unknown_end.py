"""The recording of an interrupted feed, while three poles that may have its end are off."""

from gateway_site import fetch_url
from mesh import Site
from programs import wait_until
from video import create_pattern

FEED = "/hartwell/feed"


def test_a_recording_ends_only_when_the_poles_confirm_its_length(site: Site) -> None:
    camera, *poles = site.add_chain(6)
    url = poles[0].enable_gateway()
    site.start()
    video = create_pattern(site.directory / "input.mp4", size="64x64", duration=4)
    command = camera.start_command("publish", FEED, video, "--live", "--loop")
    camera.wait_for_name(FEED)
    wait_until(lambda: int(camera.get_publication(FEED)["fully_acknowledged_count"]) > 1, "custody")
    for node in [camera, *poles[3:]]:
        node.kill()
    command.kill()
    camera.start()
    wait_until(
        lambda: bool(fetch_url(f"{url}/api/streams{FEED}").parse_json().get("is_length_estimated")),
        "the estimated end",
        90,
    )

    def fetch_variant_url(query: str = "") -> str:
        return url + fetch_url(f"{url}/hls{FEED}/index.m3u8{query}").body.decode().split()[-1]

    variant_url = fetch_variant_url()
    playlist = fetch_url(variant_url).body.decode()
    assert "/1.m4s" in playlist and "TYPE:EVENT" in playlist and "ENDLIST" not in playlist
    assert b"ENDLIST" in fetch_url(fetch_variant_url("?end=2")).body
    assert fetch_url(f"{url}{playlist.split()[-1].rsplit('/', 1)[0]}/99.m4s").status == 503
    assert fetch_url(f"{url}/hls/hartwell/missing/index.m3u8").status == 503
    wait_until(lambda: fetch_url(variant_url).status == 503, "the timeout of the playlist", 90)

    for pole in poles[3:]:
        pole.start()
    wait_until(lambda: b"ENDLIST" in fetch_url(variant_url).body, "the confirmed end")
    assert b"TYPE:VOD" in fetch_url(fetch_variant_url()).body
    assert fetch_url(f"{url}/hls/hartwell/missing/index.m3u8").status == 404
