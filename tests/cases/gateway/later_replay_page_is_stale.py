#!/usr/bin/python3 -B
"""The second page of replays follows neither a publication nor the withdrawal of all its replays.

--control stays on the first page.
"""
from harness.case import require_condition, run_case, wait_until
from harness.page import Page
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video

PAGE_SIZE = 12
LIST_SCRIPT = (
    "[...document.querySelectorAll('.replays:not(.saved) .card')]"
    ".map((card) => card.getAttribute('href').slice(1))"
)


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["c", "p1", "p2", "p3"]) as site, Page(site) as page:

        def cut_replay(name):
            site.run_checked("c", "cut", "/h/source", name, "--start", "0", "--duration", "2")
            site.wait_for_stream("p3", name)

        def is_showing(offset):
            names = [
                stream["name"] for stream in site.fetch_path("p3", path).parse_json()["streams"]
            ]
            return page.evaluate_script(LIST_SCRIPT) == names[offset : offset + PAGE_SIZE]

        path = "/api/catalog?kind=clip&limit=100"
        site.start_nodes()
        site.publish_file("c", "/h/source", create_grey_video("video.y4m", 2))
        for index in range(PAGE_SIZE + 1):
            cut_replay(f"/h/replay/{index}")
        page.call_method("goto", f"{site.get_gateway_url('p3')}/")
        require_condition(wait_until(lambda: is_showing(0), 30), "the first page is missing")
        offset = 0 if is_control else PAGE_SIZE
        if not is_control:
            page.click_element(".pager button:last-child")
        require_condition(wait_until(lambda: is_showing(offset), 30), "the page has not turned")
        cut_replay("/h/replay/new")
        if not wait_until(lambda: is_showing(offset), 20):
            return f"after a publication, the page lists {page.evaluate_script(LIST_SCRIPT)}"
        for index in range(3):
            site.run_checked("c", "withdraw", f"/h/replay/{index}")
        if not wait_until(lambda: is_showing(0), 20):
            return f"after three withdrawals, the page lists {page.evaluate_script(LIST_SCRIPT)}"


run_case(detect_fault)
