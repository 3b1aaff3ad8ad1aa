#!/usr/bin/python3 -B
"""The second page of replays follows neither a publication nor the withdrawal of all its replays.

--control stays on the first page.
"""
from gateway_harness import Page, Site, create_video, require_condition, run_script, wait_until

PAGE_SIZE = 12
LIST_SCRIPT = (
    "[...document.querySelectorAll('.replays:not(.saved) .card')]"
    ".map((card) => card.getAttribute('href').slice(1))"
)


def run_scenario(checkout, is_control):
    with Site(checkout, ["c", "p1", "p2", "p3"]) as site, Page(site) as page:

        def cut_replay(name):
            site.check_cli("c", "cut", "/h/source", name, "--start", "0", "--duration", "2")
            site.wait_for_stream("p3", name)

        def is_showing(offset):
            names = [
                stream["name"] for stream in site.fetch_path("p3", path).parse_json()["streams"]
            ]
            return page.evaluate_script(LIST_SCRIPT) == names[offset : offset + PAGE_SIZE]

        path = "/api/catalog?kind=clip&limit=100"
        site.start_nodes()
        site.publish_clip("c", "/h/source", create_video("video.y4m", 2))
        for index in range(PAGE_SIZE + 1):
            cut_replay(f"/h/replay/{index}")
        page.call_method("goto", f"{site.get_url('p3')}/")
        require_condition(wait_until(lambda: is_showing(0)), "the first page is missing")
        offset = 0 if is_control else PAGE_SIZE
        if not is_control:
            page.click_element(".pager button:last-child")
        require_condition(wait_until(lambda: is_showing(offset)), "the page has not turned")
        cut_replay("/h/replay/new")
        if not wait_until(lambda: is_showing(offset), 20):
            return f"after a publication, the page lists {page.evaluate_script(LIST_SCRIPT)}"
        for index in range(3):
            site.check_cli("c", "withdraw", f"/h/replay/{index}")
        if not wait_until(lambda: is_showing(0), 20):
            return f"after three withdrawals, the page lists {page.evaluate_script(LIST_SCRIPT)}"


run_script(run_scenario)
