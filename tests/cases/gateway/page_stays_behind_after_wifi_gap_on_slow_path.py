#!/usr/bin/python3 -B
"""On a slow path with spare capacity, a page stays behind the camera by the length of a Wi-Fi gap.

Chromium is the only viewer, behind four backbone interfaces of 1.5 Mbps. AREA: gateway.
Usage: SCRIPT CHECKOUT [--control]. The control has no gap.
"""
import os
import subprocess
import time

from harness.case import log_event, run_case
from harness.network import run_ip
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

FEED_NAME = "/h/live/main"
NODES = ["camera", "p1", "p2", "p3", "p4"]
MBPS = 1.5
GAP_S = 22
MAX_ADDED_DELAY_S = 6


def link_nodes(site):
    subprocess.run("sysctl -qw net.ipv6.conf.default.accept_dad=0".split(), check=True)
    for index in range(len(NODES) - 1):
        run_ip(f"link add name down{index} type veth peer name up{index + 1}x")
        run_ip(f"link set down{index} up")
        run_ip(f"link set up{index + 1}x up")
    for index, node in enumerate(NODES):
        names = [f"down{index}"] * (index < len(NODES) - 1) + [f"up{index}x"] * (index > 0)
        site.settings[node] = (
            "custody_mb=0\n" * (node[0] == "p")
            + "interfaces=["
            + ",".join(
                f'{{name="{name}",link="backbone",unicast_mbps={MBPS},'
                f"broadcast_mbps={MBPS},aggregation_frames=1}}"
                for name in names
            )
            + "]"
        )


def detect_fault(checkout, is_control):
    os.environ["PATH"] += ":/usr/sbin"
    with GatewaySite(checkout, NODES, links=[("none", "none")]) as site:
        link_nodes(site)
        site.start_nodes()
        site.start_camera(
            "camera", FEED_NAME, create_grey_video("in.y4m", 4, amplitude=64, width=192, height=128)
        )
        stream = site.wait_for_stream("camera", FEED_NAME, 1)
        count = stream["published_segment_count"]
        stream = site.wait_for_stream("camera", FEED_NAME, count + 1)
        origin = time.monotonic() - 2 * stream["published_segment_count"]
        site.wait_for_stream("p4", FEED_NAME, 0)
        with Page(site) as page:
            page.call_method("goto", site.get_gateway_url("p4"))
            page.click_element(".card")
            page.wait_for_phase("playing")

            def measure_delay():
                player = page.get_player()
                delay_s = time.monotonic() - origin - player["position"]
                log_event(f"delay {delay_s:.1f} s", player["phase"], player["label"])
                return delay_s

            time.sleep(10)
            initial_delay_s = measure_delay()
            if not is_control:
                site.drop_http_packets()
                time.sleep(GAP_S)
                site.accept_http_packets()
            for _ in range(4):
                time.sleep(10)
                delay_s = measure_delay()
            if delay_s > initial_delay_s + MAX_ADDED_DELAY_S:
                return f"the delay rose from {initial_delay_s:.1f} s to {delay_s:.1f} s"


run_case(detect_fault)
