"""What the gateway's HLS declares, against what it delivers."""

import gzip
import re
from pathlib import Path

import pytest

from browser import WEB_ROOT
from gateway_site import CLIP, FEED, GatewaySite, fetch_media_playlist, fetch_url
from mesh import Site
from programs import run_program, wait_until
from video import create_noise, create_pattern


def list_entries(playlist: str) -> list[tuple[float, str]]:
    """Returns the duration and the URI of each segment."""
    return [(float(text), uri) for text, uri in re.findall(r"#EXTINF:(.*),\n(.*)", playlist)]


def test_timestamps_are_continuous_after_a_short_last_segment(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    pattern = create_pattern(tmp_path / "pattern.mkv", duration=2.2)
    festival.crew.run_command("publish", FEED, pattern, "--live")
    festival.gateway.wait_for_name(FEED)
    version = festival.describe_stream(FEED)["version"]
    url = f"{festival.url}/hls{FEED}/media.m3u8?from={version}"
    wait_until(lambda: fetch_url(url).body.count(b".m4s") == 2, "both segments in the playlist")
    (duration, first_uri), (short_duration, short_uri) = list_entries(fetch_url(url).body.decode())
    assert duration == short_duration == 2

    # The first segment, with the timestamps of the third, stands for the next version.
    uris = [f"/hls{FEED}/init.mp4", first_uri, short_uri, f"{first_uri}&at=2"]
    path = tmp_path / "joined.mp4"
    path.write_bytes(b"".join(fetch_url(festival.url + uri).body for uri in uris))
    run_program("ffmpeg", "-v", "error", "-xerror", "-i", path, "-f", "null", "-")
    options = "-v error -select_streams a -count_frames -show_entries stream=nb_read_frames -of csv"
    assert run_program("ffprobe", *options.split(), path).stdout.split() == ["stream,300"]


def test_bandwidth_covers_the_densest_segment(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    festival.crew.run_command(
        "publish", CLIP, create_noise(tmp_path / "noise.mp4"), "--preset", "light"
    )
    festival.gateway.wait_for_name(CLIP)
    for layer_count in (1, 4):
        url = f"{festival.url}/hls{CLIP}/index.m3u8?layers={layer_count}"
        declared = dict(re.findall(r"([A-Z-]*BANDWIDTH)=(\d+)", fetch_url(url).body.decode()))
        query = f"?layers={layer_count}&wait_ms=9000"
        rates = [
            8 * len(fetch_url(festival.url + uri.split("?")[0] + query).body) / duration
            for duration, uri in list_entries(fetch_media_playlist(url).body.decode())
        ]
        assert max(rates) <= int(declared["BANDWIDTH"])
        assert sum(rates) / len(rates) == pytest.approx(int(declared["AVERAGE-BANDWIDTH"]), rel=0.1)


def test_a_long_playlist_is_compressed_on_request(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    name = "/hartwell/" + "a" * 200
    festival.crew.run_command("publish", name, create_pattern(tmp_path / "a.mkv", duration=8))
    festival.gateway.wait_for_name(name)
    url = f"{festival.url}/hls{name}/media.m3u8"
    plain, compressed = fetch_url(url), fetch_url(url, headers={"Accept-Encoding": "gzip"})
    assert compressed.headers["Content-Encoding"] == "gzip"
    assert gzip.decompress(compressed.body) == plain.body


def test_ffmpeg_writes_the_top_layers_size_from_a_relay_with_no_copy(
    site: Site, tmp_path: Path
) -> None:
    crew, *poles = site.add_chain()
    relay = site.add_pole(custody_mb=0)
    site.link_nodes(poles[-1], relay)
    url = relay.enable_gateway(web_root=WEB_ROOT)
    site.start()
    pattern = create_pattern(tmp_path / "pattern.mkv", size="1280x720", duration=0.5)
    crew.run_command("publish", CLIP, pattern)
    relay.wait_for_name(CLIP)
    options = "-an -frames:v 1 -f framecrc -"
    result = run_program("ffmpeg", "-i", f"{url}/hls{CLIP}/index.m3u8", *options.split())
    assert "#dimensions 0: 1280x720" in result.stdout
