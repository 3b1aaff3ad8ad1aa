#!/usr/bin/python3 -B
"""The site's audience figures omit a phone that plays a clip through a node with no key.

Expected: `ridgecast_site_sessions` is 1. --control plays no session, and expects 0.
"""
import re

from harness.case import require_condition, run_case, wait_for_condition, wait_until
from harness.sites.fleet import FleetSite
from harness.video import create_video

NAME = "/hartwell/clip"


class PhoneSite(FleetSite):
    def get_role(self, node):
        return "phone" if node == "phone" else super().get_role(node)


def detect_fault(checkout, is_control):
    links = [("p1", "p2"), ("p2", "p3"), ("crew", "p3"), ("p2", "phone")]
    with PhoneSite(checkout, ["p1", "p2", "p3"], ["crew", "phone"], links) as site:

        def count_sessions():
            metrics = site.fetch_as_operator("p1", "/metrics").decode()
            return int(re.search(r"(?m)^ridgecast_site_sessions (\d+)", metrics)[1])

        site.provision_site()
        config_path = site.prepare_config("phone")
        config_path.write_text(config_path.read_text().replace('key = "pole.key"\n', ""))
        site.start_nodes()
        site.run_checked("crew", "publish", NAME, create_video("clip.y4m", 6))
        wait_for_condition(
            lambda: "result" in site.get_reply("phone", "resolve_name", name=NAME, timeout=2)
        )
        site.run_checked("phone", "get", NAME, "--raw", "download")
        if is_control:
            return count_sessions() != 0
        with site.connect_client("phone") as client:
            client.send_request("play_session", name=NAME)
            while not {"result", "error"} & (header := client.read_message()[0]).keys():
                pass
        require_condition("result" in header, f"the session failed: {header}")
        return not wait_until(lambda: count_sessions() == 1, 40, 1)


run_case(detect_fault)
