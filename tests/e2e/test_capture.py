"""A provisioned pole overhears its neighbours' unicasts on Linux's real Wi-Fi stack."""

import shutil
from typing import Any

import pytest

import capture_scenario
from capture_scenario import (
    ADDRESSES,
    BURST_COUNT,
    BURST_FRAME_COUNT,
    FRAME_COUNT,
    OTHER_FIELDS,
    SELECTED_FIELDS,
)
from mesh import Site
from programs import ROOT
from provisioned_site import prepare_hwsim_options, provision_site
from systemd_pole import install_radios
from wifi_guest import GUEST_TEST_MARK, run_scenario

pytestmark = GUEST_TEST_MARK

SURVEY = "name,x,y\ngate,0,0\nbarn,50,0\ncamp,25,40\n"


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"
    provision_site(site, SURVEY, *prepare_hwsim_options(site))
    for label in ADDRESSES:
        install_radios(guest_directory / label, site.directory / "poles" / label, ["wlbackbone"])
    shutil.copy(ROOT / "packaging/60-ridgecast.conf", guest_directory)
    return run_scenario(guest_directory, capture_scenario, radio_count=3)


def format_frame(sender: str, addressee: str, fields: str = SELECTED_FIELDS) -> str:
    return f"{ADDRESSES[sender]} {ADDRESSES[addressee]} {fields} 1300"


def test_the_kernel_passes_only_the_unicasts_between_other_poles(observations: Any) -> None:
    expected_frames = [
        format_frame("gate", "barn"),
        format_frame("barn", "gate"),
        format_frame("gate", "barn", OTHER_FIELDS),
    ]
    assert observations["open_filter"]["frames"] == dict.fromkeys(expected_frames, FRAME_COUNT)
    assert observations["open_filter"]["counters"]["device.monitor_frames"] == 3 * FRAME_COUNT


@pytest.mark.parametrize("phase", ["largest_filter", "up", "retuned"])
def test_the_kernel_applies_the_filter(observations: Any, phase: str) -> None:
    assert observations[phase]["frames"] == {format_frame("gate", "barn"): FRAME_COUNT}
    assert observations[phase]["counters"]["device.monitor_frames"] == FRAME_COUNT


@pytest.mark.parametrize("phase", ["no_filter", "down", "deleted", "unprivileged"])
def test_a_pole_that_does_not_capture_still_transmits(observations: Any, phase: str) -> None:
    assert observations[phase]["frames"] == {}
    counters = observations[phase]["counters"]
    assert counters["device.acknowledged_frames"] == 2 * FRAME_COUNT
    assert counters.get("drop.capture_socket", 0) == (phase == "unprivileged")


def test_a_pole_that_falls_behind_captures_less_and_counts_the_rest(observations: Any) -> None:
    captured_count = observations["paused"]["frames"][format_frame("gate", "barn")]
    dropped_count = observations["paused"]["counters"]["drop.capture_overflow"]
    assert captured_count + dropped_count == BURST_COUNT * BURST_FRAME_COUNT
    assert captured_count > 400
