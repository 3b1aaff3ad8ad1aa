"""The gateway's HTTP interface, with stock clients."""

import json
import re
import sys
from pathlib import Path
from typing import Any

import pytest

from browser import WEB_ROOT
from gateway_site import (
    CLIP,
    CLIP_TITLE,
    FEED,
    OPERATOR_TOKEN,
    GatewaySite,
    decode_hls,
    fetch_media_playlist,
    fetch_url,
)
from mesh import Site
from namespaces import Network, run_ip
from programs import ROOT, run_program, wait_until


def get_version_url(festival: GatewaySite, name: str) -> str:
    return f"{festival.url}/hls{festival.describe_stream(name)['versioned_name']}"


def test_ffmpeg_decodes_every_frame_of_a_clip(festival: GatewaySite) -> None:
    duration = festival.describe_stream(CLIP)["duration"]
    frame_count, packet_count = decode_hls(f"{festival.url}/hls{CLIP}/index.m3u8")
    assert frame_count == round(30 * duration)
    assert packet_count == pytest.approx(50 * duration, abs=1)


def test_ffmpeg_accepts_a_name_as_it_is_typed(festival: GatewaySite) -> None:
    assert (
        decode_hls(f"{festival.url}/hls/hartwell/replay/café%20goal/index.m3u8", "-t", 1)[0] == 30
    )


def test_a_cut_plays_until_it_is_withdrawn(festival: GatewaySite) -> None:
    name = "/hartwell/cuts/last"
    festival.crew.run_command("cut", FEED, name, "--last", 4)
    festival.gateway.wait_for_name(name)
    assert decode_hls(f"{festival.url}/hls{name}/index.m3u8") == (120, 200)

    segment_url = f"{get_version_url(festival, name)}/0.m4s"
    festival.crew.run_command("withdraw", name, "--key", festival.crew.config["key"])
    wait_until(lambda: fetch_url(segment_url).status == 410, "the withdrawal at the gateway")


def test_a_header_gives_the_layers_served(festival: GatewaySite) -> None:
    url = f"{get_version_url(festival, CLIP)}/1.m4s?wait_ms=9000"
    responses = [fetch_url(f"{url}&layers={layer_count}") for layer_count in range(1, 5)]
    assert [response.headers["Ridgecast-Layers"] for response in responses] == list("1234")
    sizes = [len(response.body) for response in responses]
    assert sizes == sorted(set(sizes))


def test_a_range_never_mixes_layer_counts(festival: GatewaySite) -> None:
    url = f"{get_version_url(festival, CLIP)}/1.m4s?layers=1"
    whole = fetch_url(url)
    part = fetch_url(url, headers={"Range": "bytes=100-", "If-Range": whole.headers["ETag"]})
    assert (part.status, part.body) == (206, whole.body[100:])
    assert fetch_url(url, headers={"Range": "bytes=100-", "If-Range": '"4"'}).body == whole.body


def test_only_public_routes_allow_other_origins(festival: GatewaySite) -> None:
    for method, path, expected in [
        ("GET", f"/hls{CLIP}/index.m3u8", (200, "*")),
        ("OPTIONS", f"/hls{CLIP}/index.m3u8", (200, "*")),
        ("GET", "/hls/hartwell/missing/index.m3u8", (404, "*")),
        ("GET", "/metrics", (403, None)),
    ]:
        response = fetch_url(festival.url + path, method=method)
        assert (response.status, response.headers["Access-Control-Allow-Origin"]) == expected


def test_the_page_is_one_small_response_that_is_not_sent_twice(festival: GatewaySite) -> None:
    headers = {"Accept-Encoding": "gzip"}
    response = fetch_url(
        f"{festival.url}/?source=poster|gate&tags[]={{a}}&off=10%", headers=headers
    )
    assert response.status == 200 and len(response.body) < 40_000
    assert "script-src 'self' 'sha256-" in response.headers["Content-Security-Policy"]
    headers["If-None-Match"] = response.headers["ETag"]
    assert fetch_url(festival.url, headers=headers).status == 304


def test_equivalent_forms_of_a_request_get_the_same_response(festival: GatewaySite) -> None:
    for path, plain_path in [("//", "/"), ("/poster/", "/poster"), ("/%70oster", "/poster")]:
        assert fetch_url(festival.url + path).body == fetch_url(festival.url + plain_path).body
    headers = {"Authorization": f"bearer {OPERATOR_TOKEN}"}
    assert fetch_url(f"{festival.url}/metrics?scope=node", headers=headers).status == 200


def test_the_rewind_window_is_selectable(festival: GatewaySite) -> None:
    festival.wait_for_segments(4)
    url = f"{festival.url}/hls{FEED}/index.m3u8"
    assert fetch_media_playlist(f"{url}?rewind_s=6").body.count(b".m4s") == 3
    assert b"/0.m4s" in fetch_media_playlist(f"{url}?rewind_s=3600").body


def test_the_catalogue_is_filtered_and_paged(festival: GatewaySite) -> None:
    def list_titles(query: str) -> list[Any]:
        page = fetch_url(f"{festival.url}/api/catalog?{query}").parse_json()
        return [stream["title"] for stream in page["streams"]]

    assert list_titles("limit=1") == list_titles("kind=live") == ["Main stage"]
    assert list_titles("prefix=/hartwell/replay") == [CLIP_TITLE]
    assert list_titles("prefix=/hartwell/replay&offset=1") == []


@pytest.mark.parametrize(
    "path, expected_status, expected_message",
    [
        ("/hls/hartwell/missing/index.m3u8", 404, "/hartwell/missing"),
        (f"/hls{CLIP}/0.m4s", 404, "has no version"),
        ("VERSION/99.m4s", 404, "past the end"),
        ("VERSION/-1.m4s", 400, "segment number"),
        ("VERSION/0.m4s?layers=5", 400, "layers must be an integer in 1-4"),
        ("/api/catalog?limit=100000", 400, "limit must be"),
        ("/api/catalog?kind=%FF", 400, "kind must be"),
        ("/api/streams/v=x", 400, "invalid component"),
        ("/api/../../package.json", 404, "no page"),
        ("/api/operator/site", 403, "operator token"),
        ("/metrics", 403, "operator token"),
    ],
)
def test_a_bad_request_names_its_cause(
    festival: GatewaySite, path: str, expected_status: int, expected_message: str
) -> None:
    url = (festival.url + path).replace(f"{festival.url}VERSION", get_version_url(festival, CLIP))
    response = fetch_url(url, token="wrong")
    assert response.status == expected_status
    assert expected_message in response.parse_json()["error"]["message"]


def test_a_real_site_accepts_no_faults(festival: GatewaySite) -> None:
    assert (
        fetch_url(f"{festival.url}/api/operator/faults", OPERATOR_TOKEN, data=b"{}").status == 404
    )
    assert fetch_url(f"{festival.url}/api/catalog", data=b"{}").status == 405


def test_metrics_and_logs_name_no_stream(festival: GatewaySite) -> None:
    fetch_url(f"{get_version_url(festival, CLIP)}/0.m4s")
    metrics = fetch_url(f"{festival.url}/metrics", OPERATOR_TOKEN).body.decode()
    assert re.search(r"^ridgecast_cache_bytes [1-9]", metrics, re.MULTILINE)
    assert "ridgecast_neighbors 1\n" in metrics
    assert "/replay" not in metrics + festival.gateway.log_path.read_text()


def test_a_remote_client_has_a_connection_limit(site: Site) -> None:
    address = "192.0.2.1"
    pole = site.add_pole(
        gateway={"listen": f"{address}:80", "web_root": WEB_ROOT},
    )
    Network(site).add_link(pole)
    run_ip(pole.command_prefix, f"address add {address}/24 dev link1")
    run_ip(pole.command_prefix, "link set lo up")
    pole.start()
    client = run_program(
        *pole.command_prefix, sys.executable, ROOT / "tests/e2e/remote_client.py", address
    )
    assert json.loads(client.stdout) == {"is_33rd_connection_closed": True}


def test_sound_only_has_the_audio_track_alone(festival: GatewaySite, tmp_path: Path) -> None:
    url = get_version_url(festival, CLIP)
    responses = [fetch_url(f"{url}/{name}.m4a") for name in ("init", 0, 1)]
    assert {response.headers["Content-Type"] for response in responses} == {"audio/mp4"}
    path = tmp_path / "sound.m4a"
    path.write_bytes(b"".join(response.body for response in responses))
    entries = "stream=codec_name,nb_read_frames"
    probe = run_program("ffprobe", "-count_frames", "-show_entries", entries, "-of", "csv", path)
    assert probe.stdout.split() == ["stream,opus,200"]


def test_a_live_feed_tells_its_live_position(festival: GatewaySite) -> None:
    stream = festival.describe_stream(FEED)
    assert 0 <= stream["live_position"] - 2 * stream["published_segment_count"] <= 4
