#!/usr/bin/python3 -B
"""A page says "Nothing is published under this name yet" for good, while the name's feed runs.

`publish --live --retention 16` is killed. A viewer opens the stage once its segments have expired,
and the daemon then ends the feed. The camera publishes again. --control has no retention period.
AREA: gateway.
"""
import time

from gateway_harness import Page, Site, create_video, log_event, run_script, wait_until

FEED = "/h/live"


def run_scenario(checkout, is_control):
    with Site(checkout, ["camera", "p1", "p2", "p3"]) as site, Page(site) as page:
        site.start_nodes()
        options = [] if is_control else ["--retention", "16"]
        path = create_video("a.y4m", 2)
        publish = site.start_camera("camera", FEED, path, *options)
        first = site.wait_for_stream("p1", FEED, 4)
        publish.kill()
        time.sleep(25)
        page.call_method("goto", f"{site.get_url('p1')}/#{FEED}")
        time.sleep(2)
        log_event("while the camera is off:", page.get_player())
        time.sleep(10)
        log_event("after the feed's end:", page.get_player())
        site.start_camera("camera", FEED, path, *options)
        site.wait_for_stream("p1", FEED, 3, [first["id"]])
        is_playing = wait_until(lambda: page.get_player()["phase"] == "playing", 25)
        log_event(
            [
                (item.get("type"), item.get("code"))
                for item in page.list_text_messages()
                if item.get("type") in ("end", "error", "stream")
            ]
        )
        return not is_playing and f"the feed has run for 30 s, and the page has {page.get_player()}"


run_script(run_scenario)
