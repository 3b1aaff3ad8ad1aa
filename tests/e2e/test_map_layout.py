"""The names and the details panel of the operator's page on a phone, on a mock of a pole's API."""

from pathlib import Path
from typing import Any

import pytest

from browser import PHONE
from test_large_map import create_pole, create_site, list_texts, open_map, select_pole

# Returns each pair of a name and another node's name or icon that overlap by more than 2 pixels.
LIST_COVERED_NAMES = """[...document.querySelectorAll(".name")].flatMap((name) =>
  [...document.querySelectorAll(".name, .camera-icon")].filter((other) => {
    const [a, b] = [name, other].map((element) => element.getBoundingClientRect());
    return name.parentNode !== other.parentNode &&
      Math.min(a.right, b.right) - Math.max(a.left, b.left) > 2 &&
      Math.min(a.bottom, b.bottom) - Math.max(a.top, b.top) > 2;
  }).map((other) => [name.textContent, other.parentNode.ariaLabel]))"""


def create_small_site(camera_positions: list[tuple[int, int]]) -> dict[str, Any]:
    """Returns 18 poles on a grid of 60 m, with a camera at each of `camera_positions`."""

    def create_node(index: int, label: str, x: int, y: int) -> dict[str, Any]:
        return create_pole(index) | {"label": label, "position": {"x": x, "y": y}}

    poles = [
        create_node(index, f"pole-{index}", 60 * (index % 6) + index % 5, 60 * (index // 6))
        for index in range(18)
    ]
    cameras = [
        create_node(100 + index, f"camera-{index}", x, y)
        for index, (x, y) in enumerate(camera_positions)
    ]
    return create_site() | {
        "poles": poles,
        "cameras": cameras,
        "alerts": [],
        "can_inject_faults": True,
    }


@pytest.mark.parametrize(
    "camera_positions", [[(20, 130), (60, -20), (70, -10)], [(150, 30), (150, 90), (140, 60)]]
)
def test_cameras_cover_no_name(camera_positions: list[tuple[int, int]], tmp_path: Path) -> None:
    with open_map(create_small_site(camera_positions), PHONE) as page:
        for zoom_index in range(3):
            page.wait_for_element(".name")
            page.save_screenshot(tmp_path / f"zoom_{zoom_index}.png")
            assert page.evaluate_script(LIST_COVERED_NAMES) == []
            assert {f"pole-{index}" for index in range(18)} <= set(list_texts(page, ".name"))
            page.click_element("[aria-label='Zoom in']")
        assert len(list_texts(page, ".name")) == 18 + len(camera_positions)


def test_selecting_a_pole_brings_its_name_into_view(tmp_path: Path) -> None:
    with open_map(create_small_site([]), PHONE) as page:
        select_pole(page, "pole-12", "pole-12")
        assert page.evaluate_script(
            "(aside => (aside.scrollTop = 9999, aside.scrollTop > 30))"
            "(document.querySelector('aside'))"
        )
        select_pole(page, "pole-13", "pole-13")
        page.save_screenshot(tmp_path / "details.png")
        assert page.evaluate_script(
            "document.querySelector('.details h2').getBoundingClientRect().top"
            " >= document.querySelector('aside').getBoundingClientRect().top"
        )
