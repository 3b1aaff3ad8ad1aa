#!/usr/bin/python3 -B
"""One phone that reads the page's files slowly makes an idle pole refuse every new viewer.
Ten viewers use a tenth of the radio. The phone opens five connections a second, reads about 3 kB
of each response in 1.2 s, and closes it. --control sends the same requests and reads each
response at once.
"""
import contextlib
import glob
import itertools
import os
import socket
import threading
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.viewers import ChannelViewer
from harness.web_clients import HTTP_PORT

FEED = "/h/live/main"
VIEWER_COUNT = 10
NEWCOMER_COUNT = 10
LARGE_REQUEST_COUNT = 12


def read_file(source_address, path, is_slow):
    with contextlib.suppress(OSError), socket.socket() as connection:
        if is_slow:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        connection.settimeout(10)
        connection.bind((source_address, 0))
        connection.connect(("10.0.0.1", HTTP_PORT))
        connection.sendall(
            f"GET {path} HTTP/1.1\r\nHost: 10.0.0.1\r\nConnection: close\r\n\r\n".encode()
        )
        if is_slow:
            for _ in range(6):
                connection.recv(4096)
                time.sleep(0.2)
        else:
            while connection.recv(1 << 20):
                pass


def request_files(source_address, large_path, is_slow):
    for index in itertools.count():
        path = large_path if index < LARGE_REQUEST_COUNT else "/"
        threading.Thread(
            target=read_file, args=(source_address, path, is_slow), daemon=True
        ).start()
        time.sleep(0.2)


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site:
        reader_address, *addresses = site.add_access_link("p3", 1 + VIEWER_COUNT + NEWCOMER_COUNT)
        site.start_nodes()
        site.enter_phone_namespace()
        site.start_camera("c", FEED, create_grey_video("feed.y4m", 10))
        site.wait_for_stream("p3", FEED, 4)
        viewers = [ChannelViewer(site, "p3", FEED, address) for address in addresses[:VIEWER_COUNT]]
        time.sleep(10)

        def list_layer_counts():
            return [viewer.list_messages("segment")[-1]["layers"] for viewer in viewers]

        require_condition(
            all(viewer.is_playing() for viewer in viewers), "a first viewer is not playing"
        )
        log_event("layers of the first viewers:", list_layer_counts())
        large_file = max(glob.glob(f"{checkout}/web/dist/assets/*.wasm"), key=os.path.getsize)
        threading.Thread(
            target=request_files,
            daemon=True,
            args=(reader_address, f"/assets/{os.path.basename(large_file)}", not is_control),
        ).start()
        time.sleep(15)
        newcomers = [
            ChannelViewer(site, "p3", FEED, address) for address in addresses[VIEWER_COUNT:]
        ]
        wait_until(lambda: all(viewer.playback.has_started for viewer in newcomers), 20)
        log_event("layers of the first viewers:", list_layer_counts())
        if refused_count := sum(viewer.is_refused() for viewer in newcomers):
            return (
                f"{refused_count} of {NEWCOMER_COUNT} newcomers still have over_capacity after 20 s"
            )
        require_condition(
            all(viewer.playback.has_started for viewer in newcomers), "a newcomer has no answer"
        )


run_case(detect_fault)
