"""The operator's page in a browser, on a mock of the API of a pole among 400."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from browser import DESKTOP, PHONE, WEB_ROOT, Page, open_page

AREAS = ["Camping South", "Main Stage", "Café <b>Field</b>", "Camping North"]
DEAD, FLAT, CUT_OFF, LOW_BATTERY, CROWDED, UNREPORTED = 378, 379, 399, 45, 170, 260


def create_counts(session_count: int, bad_count: int) -> dict[str, int]:
    return {
        "session_count": session_count,
        "good_count": session_count - bad_count,
        "refused_count": bad_count // 2,
        "slow_start_count": bad_count // 2,
        "frozen_count": bad_count - bad_count // 2,
        "startup_deciseconds": 12 * session_count,
        "viewer_count": session_count // 2,
        "total_kbps": 550 * (session_count // 2),
    }


def create_pole(index: int) -> dict[str, Any]:
    neighbors = [index - 20, *([index - 1] if index % 20 else [])]
    report = {
        "audience": [{"counts": create_counts(50, 30 if index == CROWDED else 0)}],
        "battery_percent": {FLAT: 2, LOW_BATTERY: 8}.get(index, 80),
        "backbone_busy_percent": 30,
        "access_busy_percent": index % 70,
        "loss_percent": 12,
        "viewer_count": 25,
        "min_layer_count": 2,
        "max_layer_count": 3,
        **{f"{store}_used_bytes": 2**30 for store in ("cache", "custody")},
        **{f"{store}_limit_bytes": 2**32 for store in ("cache", "custody")},
        "links": [{"neighbor": str(neighbor), "loss_percent": 12} for neighbor in neighbors],
        "release": {"version": "1.0"},
    }
    is_silent = index in (DEAD, FLAT, CUT_OFF)
    return {
        "id": str(index),
        "label": f"{AREAS[index // 100]} {index % 100}",
        "position": {"x": 50 * (index % 20) + index % 7, "y": 50 * (index // 20) + index % 3},
        "is_local": index == 0,
        "is_silent": is_silent,
        "is_stale": is_silent,
        "is_dead": index in (DEAD, FLAT),
        "is_cut_off": index == CUT_OFF,
        "feeds": [],
        "report": None if index == UNREPORTED else report,
        "report_age": 3,
    }


def create_site() -> dict[str, Any]:
    causes = {
        DEAD: "dead_pole",
        FLAT: "flat_battery",
        LOW_BATTERY: "battery",
        CROWDED: "bad_sessions",
    }
    stages = {"main": (9000, 250), "river": (7000, 20), "pitch": (4000, 1)}
    return {
        "poles": [create_pole(index) for index in range(400)],
        "cameras": [],
        "audience": {
            "total": create_counts(20000, 271),
            "stages": [
                {"name": f"/live/{name}", "title": "", "counts": create_counts(*counts)}
                for name, counts in stages.items()
            ],
        },
        "alerts": [
            {"pole": str(index), "cause": cause, "is_critical": index != CROWDED, "message": cause}
            for index, cause in causes.items()
        ],
    }


@contextmanager
def open_map(site: dict[str, Any], viewport: dict[str, int] = DESKTOP) -> Iterator[Page]:
    class Handler(SimpleHTTPRequestHandler):
        def do_GET(self) -> None:
            if not self.path.startswith("/api/operator/site"):
                return super().do_GET()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(site).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), partial(Handler, directory=WEB_ROOT)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            with open_page(viewport=viewport) as page:
                page.load_url(f"http://127.0.0.1:{server.server_port}/operator.html#token=token")
                page.wait_for_element(".pole")
                yield page
        finally:
            server.shutdown()


def get_marker_center(page: Page, name: str) -> tuple[float, float]:
    box = page.evaluate_script(
        f"document.querySelector('[aria-label=\"{name}\"] .selection')"
        ".getBoundingClientRect().toJSON()"
    )
    return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2


def list_texts(page: Page, selector: str) -> Any:
    return page.evaluate_script(
        f"[...document.querySelectorAll({json.dumps(selector)})].map(node => node.textContent)"
    )


def select_pole(page: Page, query: str, expected_name: str) -> None:
    page.call_method("type", "[type=search]", query)
    page.call_method("keyboard.press", "Enter")
    page.wait_for_text(f"{expected_name} · version")


@pytest.mark.parametrize("viewport", [DESKTOP, PHONE], ids=["desktop", "phone"])
def test_a_pole_is_found_by_name(viewport: dict[str, int], tmp_path: Path) -> None:
    with open_map(create_site(), viewport) as page:
        page.save_screenshot(tmp_path / "overview.png")
        page.click_element("[type=search]")
        page.wait_for_element("[role=option]:nth-child(400)")
        page.call_method("keyboard.type", "dead")
        assert list_texts(page, "[role=option] strong") == ["Camping North 78", "Camping North 79"]
        page.click_element("[role=option]")
        page.wait_for_text("Silent. Last readings")
        page.save_screenshot(tmp_path / "dead.png")

        select_pole(page, "CAFE 7", "Café <b>Field</b> 7")
        for area in ("South", "North"):
            name = f"Camping {area} 12"
            select_pole(page, f"{area}12", name)
            x, y = get_marker_center(page, name)
            marker = f"document.elementFromPoint({x}, {y}).closest('.pole')"
            assert page.evaluate_script(f"{marker}.querySelector('.name').textContent") == name
        page.click_element("[type=search]")
        page.save_screenshot(tmp_path / "list.png")


def test_dragging_pans_and_only_a_click_selects() -> None:
    with open_map(create_site()) as page:
        select_pole(page, "main 90", "Main Stage 90")
        x, y = map(int, get_marker_center(page, "Main Stage 91"))
        page.call_method("mouse.move", x, y)
        page.call_method("mouse.down")
        page.call_method("mouse.move", x - 120, y + 70, {"steps": 5})
        page.call_method("mouse.up")
        assert get_marker_center(page, "Main Stage 91") == pytest.approx((x - 120, y + 70), abs=1.5)
        assert list_texts(page, ".details h2") == ["Main Stage 90 · version 1.0"]
        page.evaluate_script("new Promise(resolve => setTimeout(resolve))")
        page.call_method("mouse.click", x - 120, y + 70)
        page.wait_for_text("Main Stage 91 · version")


def test_each_state_has_its_own_symbol_in_the_legend() -> None:
    with open_map(create_site()) as page:
        for index, expected_text in {
            1: "Working (394)",
            DEAD: "Dead (1)",
            FLAT: "Battery flat (1)",
            CUT_OFF: "Cut off (1)",
            LOW_BATTERY: "Battery low (1)",
            CROWDED: "Has an alert (1)",
            UNREPORTED: "No report yet (1)",
        }.items():
            selector = f"[aria-label=\"{create_pole(index)['label']}\"] .symbol"
            assert (
                page.evaluate_script(
                    f"""[...document.querySelectorAll('.legend .symbol')]
                .filter(icon => icon.innerHTML == document.querySelector('{selector}').innerHTML)
                .map(icon => icon.closest('li').textContent)"""
                )
                == [expected_text]
            )


def test_the_audience_is_shown_for_the_site_a_stage_and_a_pole(tmp_path: Path) -> None:
    with open_map(create_site(), PHONE) as page:
        page.click_element("::-p-text(Audience)")
        page.wait_for_text("98.6% good sessions of 20,000 in the last 5 minutes, without 1 of")
        expected_row = "pitch|2,000|99.9%|0.1%|0%|0%|1.2 s|550 kbps"
        assert "|".join(list_texts(page, "tbody tr:last-child > *")) == expected_row
        page.save_screenshot(tmp_path / "audience.png")
        table_width = page.evaluate_script("document.querySelector('table').offsetWidth")
        assert table_width <= page.evaluate_script(
            "document.querySelector('table').parentElement.clientWidth"
        )
        select_pole(page, "main 70", "Main Stage 70")
        assert list_texts(page, ".reading-row")[:2] == ["Good sessions 40%", "Froze 30%"]


def test_the_map_reports_no_problem_only_once_all_poles_have_reported() -> None:
    poles = [create_pole(0), create_pole(UNREPORTED)]
    with open_map(create_site() | {"alerts": [], "poles": poles}) as page:
        expected_text = "Still checking: no current report from 1 of 2 poles."
        assert list_texts(page, ".alerts p") == [expected_text]
        poles[1]["report"] = poles[0]["report"]
        page.wait_for_text("No pole reports a problem")
