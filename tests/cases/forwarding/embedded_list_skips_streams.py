#!/usr/bin/python3 -B
"""ridgecast_list_streams omits a clip if another is withdrawn during the visit, and lists a
prefix as a live feed."""
import ctypes

import time

from harness.case import require_condition, run_case
from harness.sites.forwarding import ForwardingSite
from harness.synthetic_streams import publish_stream

CLIP_COUNT = 60


class Stream(ctypes.Structure):
    _fields_ = [
        ("name", ctypes.c_char_p),
        ("title", ctypes.c_char_p),
        ("is_live", ctypes.c_bool),
        ("duration_s", ctypes.c_double),
    ]


def detect_fault(checkout, is_control):
    with ForwardingSite(checkout, ["camera", "pole", "phone"]) as site:
        site.link_nodes("camera", "pole")
        site.link_nodes("pole", "phone")
        site.start_nodes("camera", "pole")
        names = {f"/h/clip{index}" for index in range(CLIP_COUNT)}
        for name in names:
            publish_stream("camera", name, 1, layer_kbps=[1])
        if not is_control:
            site.run_checked("camera", "announce", "/h/timetable", "--key", "keys/camera.key")
        for name in names:
            site.wait_for_name("pole", name)
        library, node = ctypes.CDLL(f"{checkout}/build/lib/libridgecast.so"), ctypes.c_void_p()
        require_condition(
            library.ridgecast_start_node(
                site.prepare_config("phone").encode(), None, ctypes.byref(node)
            )
            == 0,
            "a node",
        )
        site.wait_for_name("phone", "/h/clip0")

        def list_streams(on_first_clip):
            visited = []

            @ctypes.CFUNCTYPE(ctypes.c_bool, ctypes.POINTER(Stream), ctypes.c_void_p)
            def visit_stream(stream, _):
                visited.append((stream[0].name.decode(), stream[0].is_live))
                if not stream[0].is_live and sum(not is_live for _, is_live in visited) == 1:
                    on_first_clip(visited[-1][0])
                return True

            require_condition(
                library.ridgecast_list_streams(node, b"/", visit_stream, None) == 0, "RIDGECAST_OK"
            )
            return visited

        def withdraw_clip(name):
            if not is_control:
                site.run_checked("camera", "withdraw", name, "--key", "keys/camera.key")
            time.sleep(3)

        require_condition(
            names <= dict(list_streams(lambda _: None)).keys(), "every clip in an undisturbed list"
        )
        visited = list_streams(withdraw_clip)
        library.ridgecast_stop_node(node)
        missing, live = names - dict(visited).keys(), [name for name, is_live in visited if is_live]
        print(f"active clips that were not visited: {missing}; listed with is_live: {live}")
        return bool(missing) or bool(live)


run_case(detect_fault)
