"""A viewer of a clip at a relay behind a 2 Mbit/s tunnel, beside a client that downloads it."""
import contextlib
import itertools
import threading
import time
from urllib.parse import urljoin

from harness.case import log_event, require_condition, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.viewers import ChannelViewer
from harness.web_clients import ChannelClient, parse_playlist

CLIP = "/h/replay/long"
CONNECTION_COUNT, MEASURED_DURATION_S = 30, 20
VIEWER_ADDRESS, GREEDY_ADDRESS = "127.0.9.1", "127.0.9.2"


def measure_playback(checkout, is_control, uses_channel=False):
    """Returns the viewer's frozen seconds, and the layer count of each of its segments."""
    links, settings = [("cam", "p1"), ("p1", "p2")], {"p2": "custody_mb=0\ncache_mb=1"}
    with GatewaySite(checkout, ["cam", "p1", "p2"], links, settings) as site:
        site.start_nodes("cam")
        site.link_mbps = 2
        site.start_nodes("p1", "p2")
        clip_path = create_grey_video("clip.y4m", 170, amplitude=128)
        # The site has too few poles for custody, so the command ends at its timeout.
        result = site.run_cli(
            "cam", "publish", CLIP, clip_path, "--preset", "light", "--timeout", "1s"
        )
        log_event(result.errors.strip().splitlines()[-1])
        site.wait_for_stream("p2", CLIP, 0)
        playlist_path = f"/hls{CLIP}/media.m3u8"
        playlist = parse_playlist(site.fetch_path("p2", playlist_path).body)
        # The viewer does not reach these segments.
        paths = itertools.cycle([urljoin(playlist_path, uri) for uri in playlist.uris[22:]])
        viewer = ChannelViewer(site, "p2", CLIP, VIEWER_ADDRESS)
        require_condition(wait_until(viewer.is_playing, 30), "the viewer does not start")
        time.sleep(5)
        end_time, statuses = time.monotonic() + MEASURED_DURATION_S, []

        def download_segments():
            while time.monotonic() < end_time:
                with contextlib.suppress(OSError):
                    response = site.fetch_path("p2", next(paths), source_address=GREEDY_ADDRESS)
                    statuses.append(response.status)
                    if response.status != 200:
                        time.sleep(0.2)

        numbers = itertools.cycle(range(22, len(playlist.uris)))

        def seek_repeatedly():
            page = ChannelClient(site, "p2", GREEDY_ADDRESS)
            for request in itertools.count(1):
                page.send_status(
                    state="starting", request=request, segment=next(numbers), watch={"name": CLIP}
                )
                count = len(page.list_messages("segment"))
                while len(page.list_messages("segment")) == count:
                    if time.monotonic() >= end_time:
                        return
                    time.sleep(0.1)
                statuses.append(200)

        target = seek_repeatedly if uses_channel else download_segments
        for _ in range(0 if is_control else CONNECTION_COUNT):
            threading.Thread(target=target, daemon=True).start()
        frozen_s = 0
        while time.monotonic() < end_time:
            time.sleep(0.1)
            frozen_s += 0.1 * (not viewer.is_playing())
        layer_counts = [message["layers"] for message in viewer.list_messages("segment")]
        log_event(f"{statuses.count(200)} of {len(statuses)} downloads succeeded")
        log_event(f"frozen for {frozen_s:.1f} s; layers:", layer_counts)
        return frozen_s, layer_counts
