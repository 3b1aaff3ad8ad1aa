"""A viewer's first minute, in Chromium and in the simulator: 10 s of browsing, then a live feed."""

import csv
import re
import time
from pathlib import Path
from statistics import mean

import pytest
from websockets.frames import DATA_OPCODES, Frame
from websockets.streams import StreamReader

from browser import open_page
from counting_proxy import CountingProxy
from gateway_site import FEED, GatewaySite
from mesh import Site, parse_address
from programs import run_ridgecast, wait_until
from video import create_noise

BROWSING_S = 10
WATCHING_S = 50
SEGMENT_S = 2
# Headers of WebSocket frames.
MASKED_HEADER_SIZE = 6
LONG_HEADER_SIZE = 4
SEGMENT_PART_TYPE = 1
# The simulated page opens at a random time, 5 to 15 s before its tap. Like the real one, it is
# on a wire, where no dozing delays a message until the page pings early.
SCENARIO = f"""
duration_s = {15 + WATCHING_S}
relays.grid = {{ columns = 3, rows = 1, spacing_m = 50 }}
cameras = [{{ name = "/hartwell/live/main", position = [0, 10] }}]
clips = [{{ name = "/hartwell/replay/goal", position = [10, 0], publish_at_s = 0, length_s = 8 }}]
uplink = {{ position = [100, 0], mbps = 100, delay_ms = 1 }}

[[audience]]
name = "viewer"
count = 1
client = "browser"
area = "offsite"
watch = ["/hartwell/live/main"]
start_s = [15, 15]
"""


def simulate_traffic(directory: Path) -> dict[str, float]:
    scenario = directory / "viewer.toml"
    scenario.write_text(SCENARIO)
    run_ridgecast("simulate", scenario, "--output", directory / "results")
    with (directory / "results/counters.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["counter"].startswith("page.")]
    return {row["counter"].removeprefix("page."): int(row["value"]) for row in rows}


def truncate_channel(stream: bytes, message_count: int, is_masked: bool) -> bytes:
    """Returns the handshake and the first `message_count` messages of one direction."""
    reader = StreamReader()
    reader.feed_data(stream.split(b"\r\n\r\n", 1)[1])
    reader.feed_eof()
    while message_count > 0 and reader.buffer:
        with pytest.raises(StopIteration) as parsed:
            next(Frame.parse(reader.read_exact, mask=is_masked))
        frame = parsed.value.value
        message_count -= frame.fin and frame.opcode in DATA_OPCODES
    return stream[: len(stream) - len(reader.buffer)]


def measure_traffic(site: Site) -> dict[str, float]:
    festival = GatewaySite(site)
    festival.publish_clip()
    festival.start_camera(create_noise(site.directory / "noise.mp4"))
    festival.wait_for_segments(1)
    proxy = CountingProxy(site, parse_address(festival.gateway.config["gateway"]["listen"]))

    def count_published_segments() -> int:
        return int(festival.describe_stream(FEED)["published_segment_count"])

    with open_page() as page:
        # As on a pole's Wi-Fi, this origin is not a secure context.
        page.load_url(f"http://pole.test:{proxy.port}/")
        time.sleep(BROWSING_S)
        page.wait_for_script("document.querySelectorAll('.loaded').length == 2")
        responses = b"".join(connection.downloaded for connection in proxy.connections)
        thumbnail_sizes = re.findall(
            rb"video/mp4\r\n.*?Content-Length: (\d+)", responses, re.DOTALL
        )
        thumbnail_bytes = sum(map(int, thumbnail_sizes))
        assert len(responses) - thumbnail_bytes <= 60_000

        page.click_element(".stages .card")
        # The feed's position is the clock, as it is in the simulator.
        end_count = count_published_segments() + WATCHING_S // SEGMENT_S

        def has_watching_ended() -> bool:
            assert sum(connection.is_open for connection in proxy.connections) <= 2
            return count_published_segments() >= end_count

        wait_until(has_watching_ended, f"{end_count} live segments", timeout=4 * WATCHING_S)
        log = page.get_channel_log()
    # The page plays on until the browser has closed, so the proxy has recorded more than the log.
    sent_count = sum(message["isSent"] for message in log)
    requests, downloaded_bytes = b"", 0
    for connection in proxy.connections:
        uploaded, downloaded = bytes(connection.uploaded), bytes(connection.downloaded)
        if b"GET /channel?" in uploaded:
            uploaded = truncate_channel(uploaded, sent_count, is_masked=True)
            downloaded = truncate_channel(downloaded, len(log) - sent_count, is_masked=False)
        requests += uploaded
        downloaded_bytes += len(downloaded)
    # This gateway has no access radio, so it asks for receipts that the simulated one does not.
    receipts = [message for message in log if message.get("type") == "receipt"]
    sent_receipt_sizes = [
        item["byteCount"] + MASKED_HEADER_SIZE for item in receipts if item["isSent"]
    ]
    paths = re.findall(rb"GET (\S+) HTTP/1.1\r\n", requests)
    segments = [message for message in log if message.get("type") == "segment"]
    parts = [message for message in log if message.get("bytes", [None])[0] == SEGMENT_PART_TYPE]
    segment_bytes = sum(part["byteCount"] + LONG_HEADER_SIZE for part in parts)
    # The simulator omits the framing of parts, so it must be negligible.
    assert segment_bytes <= 1.001 * sum(message["size"] for message in segments)
    return {
        "http_requests": len(paths),
        "channels": paths.count(b"/channel?slices=1"),
        "sent_messages": sent_count - len(sent_receipt_sizes),
        "sent_bytes": len(requests) - sum(sent_receipt_sizes),
        "segments": len(segments),
        "full_segment_bytes": mean(item["size"] for item in segments if item["layers"] == 4),
        "other_received_bytes": downloaded_bytes - segment_bytes,
        "thumbnail_bytes": thumbnail_bytes,
    }


def test_the_simulated_page_makes_the_same_requests_as_chromium(site: Site, tmp_path: Path) -> None:
    simulated, real = simulate_traffic(tmp_path), measure_traffic(site)
    print(f"simulated: {simulated}\nreal: {real}")
    for traffic in (simulated, real):
        # The size of a thumbnail depends on its picture.
        traffic["other_received_bytes"] -= traffic["thumbnail_bytes"]
    # The page, two thumbnails and the channel.
    assert real["http_requests"] == simulated["http_requests"] == 4
    assert real["channels"] == simulated["channels"] == 1
    assert real["other_received_bytes"] == pytest.approx(simulated["other_received_bytes"], rel=0.1)
    assert real["segments"] == pytest.approx(simulated["segments"], abs=4)
    mean_segment_bytes = simulated["segment_bytes"] / simulated["segments"]
    assert real["full_segment_bytes"] == pytest.approx(mean_segment_bytes, rel=0.15)
    # A slow host delays segments, and each delay can cause a ping of about 80 bytes.
    assert -4 <= real["sent_messages"] - simulated["sent_messages"] <= real["segments"] / 2
    extra_bytes = 80 * max(0, real["sent_messages"] - simulated["sent_messages"])
    assert real["sent_bytes"] - extra_bytes == pytest.approx(simulated["sent_bytes"], rel=0.2)
