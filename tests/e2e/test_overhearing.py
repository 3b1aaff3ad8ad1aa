"""Under their systemd units on Linux's real Wi-Fi stack, poles get a live feed by overhearing."""

import re
import shutil
from typing import Any

import pytest

import overhearing_scenario
from mesh import SITE_PREFIX, Site
from overhearing_scenario import CAMERA, PHASE_SEGMENT_COUNT, POLES
from provisioned_site import prepare_hwsim_options, provision_site
from systemd_pole import install_radios
from wifi_guest import GUEST_TEST_MARK, run_scenario

pytestmark = GUEST_TEST_MARK

SURVEY = "name,x,y\nstage,0,0\ngate,50,0\nbarn,0,50\ncamp,50,50\n"


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"
    provision_site(site, SURVEY, *prepare_hwsim_options(site))
    key_path = site.issue_key("publisher", "camera", SITE_PREFIX)
    for suffix in (".key", ".cert"):
        shutil.copy(key_path.with_suffix(suffix), site.directory / f"poles/{CAMERA}/pole{suffix}")
    for label in [CAMERA, *POLES]:
        directory = site.directory / "poles" / label
        install_radios(guest_directory / label, directory, ["wlbackbone"], has_daemon=True)
    return run_scenario(guest_directory, overhearing_scenario, radio_count=4)


def test_a_pole_plays_more_video_than_was_addressed_to_it(observations: Any) -> None:
    poles = observations["capturing"].values()
    listener = min(poles, key=lambda pole: float(pole["received_bytes"] / pole["video_bytes"]))
    # With its headers, a pole's own copy gives 1.16. The share of repair depends on the tree.
    assert listener["received_bytes"] < 0.8 * listener["video_bytes"]
    assert listener["capture_rate"] > 0
    assert not [name for pole in poles for name in pole["drops"] if "capture" in name]


def test_status_shows_the_capture_rate(observations: Any) -> None:
    [rate] = re.findall(r"CAPTURED/S\n.* ([\d.]+)\n", observations["status"])
    assert float(rate) > 0


def test_poles_whose_monitor_interfaces_disappear_get_their_own_copies(observations: Any) -> None:
    for pole in observations["without_monitors"].values():
        assert pole["capture_rate"] == 0
        assert pole["received_bytes"] > 0.7 * pole["video_bytes"]


@pytest.mark.parametrize("label", POLES)
def test_each_viewer_gets_every_segment(observations: Any, label: str) -> None:
    numbers = [number for number, _ in observations["segments"][label]]
    assert len(numbers) >= 4 * PHASE_SEGMENT_COUNT
    assert numbers == list(range(numbers[0], numbers[-1] + 1))
