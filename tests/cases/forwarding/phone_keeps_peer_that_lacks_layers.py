#!/usr/bin/python3 -B
"""With no pole, a download fails on a peer that has only the base layer, beside one that has all
four.
The choice of peers is random, so the scenario runs on up to five new sites.
Usage: SCRIPT CHECKOUT [--control]. In the control the first peer holds nothing of the clip.
"""

import time

from harness.case import run_case
from harness.network import Bridge
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

FIRST_CLIP_NAME, CLIP_NAME = "/h/replay/first", "/h/replay/goal"
ATTEMPT_COUNT = 5


def download_clip(site, node, name, *options, must_succeed=True):
    output_directory = f"{node}-{name.rpartition('/')[2]}"
    run_command = site.run_checked if must_succeed else site.run_cli
    return run_command(node, "get", name, "--raw", output_directory, *options)


def check_download(checkout, is_control, attempt_index):
    with ForwardingSite(
        checkout, ["camera", "pole", "base-holder", "full-holder", "requester"]
    ) as site:
        backbone, access = Bridge(site, f"mesh{attempt_index}"), Bridge(
            site, f"wlan{attempt_index}"
        )
        for node in ("camera", "pole"):
            backbone.add_node(node, "backbone")
        for node in site.nodes[1:]:
            access.add_node(node, "access")
        site.start_nodes(*site.nodes[:-1])
        for name in (FIRST_CLIP_NAME, CLIP_NAME):
            publish_stream("camera", name, 3)
            site.wait_for_name("pole", name)
        download_clip(site, "base-holder", FIRST_CLIP_NAME)
        download_clip(site, "full-holder", CLIP_NAME)
        if not is_control:
            download_clip(site, "base-holder", CLIP_NAME, "--layers", "1")
        site.stop_nodes("camera", "pole")
        site.start_nodes("requester")
        time.sleep(4)
        # Only base-holder has this clip, so it becomes the requester's peer.
        download_clip(site, "requester", FIRST_CLIP_NAME)
        download = download_clip(site, "requester", CLIP_NAME, must_succeed=False)
        print(f"get {CLIP_NAME}: exit {download.returncode}", *download.errors.splitlines()[-1:])
        return download.returncode == 0


def detect_fault(checkout, is_control):
    return not all(check_download(checkout, is_control, index) for index in range(ATTEMPT_COUNT))


run_case(detect_fault)
