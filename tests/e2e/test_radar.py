"""The files of `provision --country GB` obey the radar rules on Linux's real Wi-Fi stack."""

from typing import Any

import pytest

import radar_scenario
from mesh import Site
from provisioned_site import provision_site
from radar_scenario import RADIOS
from systemd_pole import install_radios
from wifi_guest import GUEST_TEST_MARK, run_scenario

pytestmark = GUEST_TEST_MARK

SURVEY = "name,x,y,channel\ngate,0,0,116\nbarn,50,0,132\nmast,100,0,124\nshed,150,0,6\n"
BACKBONE, GATE, BARN, SHED = 5500, 5580, 5660, 2437


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"
    options = "--country GB --access-width 20 --backbone-radio wlbackbone --access-radio wlaccess"
    provision_site(site, SURVEY, *options.split(), "--weather-radar-channels")
    for label, radios in RADIOS.items():
        install_radios(guest_directory / label, site.directory / "poles" / label, radios)
    return run_scenario(guest_directory, radar_scenario, radio_count=6)


def list_frequencies(frames: Any) -> set[int]:
    return {frame["frequency"] for frame in frames}


def test_access_beacons_use_the_lowest_rate(observations: Any) -> None:
    rates = {
        frame["frequency"]: frame["mbps"] for frame in observations["before"] if frame["is_beacon"]
    }
    assert rates == {BACKBONE: 54, GATE: 6, BARN: 6, SHED: 6}


def test_no_pole_follows_a_channel_switch_to_an_indoor_channel(observations: Any) -> None:
    assert list_frequencies(observations["after_switch"]) == {BACKBONE, GATE, BARN, SHED}
    assert "refuses to follow" in observations["barn_log"]
    assert "ESTAB" in observations["peers_after_switch"]


@pytest.mark.parametrize("frequency", [BACKBONE, GATE])
def test_radar_clears_a_channel_within_a_second(observations: Any, frequency: int) -> None:
    frames = observations["after_switch"] + observations["after_radar"]
    last_time = max(frame["last_time"] for frame in frames if frame["frequency"] == frequency)
    assert last_time - observations["radar_time"] < 1


def test_after_radar_only_the_access_radio_moves_and_its_device_knows_where(
    observations: Any,
) -> None:
    new_frequency = observations["access_frequency"]
    assert new_frequency in (BARN, 5680, 5700)
    frequencies = list_frequencies(observations["after_radar"])
    assert frequencies - {BACKBONE, GATE} == {BARN, SHED, new_frequency}


def test_the_check_of_a_weather_radar_channel_outlasts_the_first_minute(observations: Any) -> None:
    assert "5620 MHz: CAC was aborted" in observations["mast_events"]
    for phase in ("before", "after_switch", "after_radar"):
        assert 5620 not in list_frequencies(observations[phase])
