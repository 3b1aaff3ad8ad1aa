"""A provisioned pole's radios go off and come back on Linux's real Wi-Fi stack."""

import shutil
from typing import Any

import pytest

import night_scenario
from mesh import Site
from night_scenario import RADIOS
from provisioned_site import TWO_POLES, prepare_hwsim_options, provision_site
from systemd_pole import install_radios
from wifi_guest import GUEST_TEST_MARK, run_scenario

pytestmark = GUEST_TEST_MARK


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"
    provision_site(site, TWO_POLES, *prepare_hwsim_options(site))
    for label, radios in RADIOS.items():
        directory = site.directory / "poles" / label
        install_radios(guest_directory / label, directory, radios, has_daemon=True)
    config_path = guest_directory / "barn/etc/ridgecast/ridgecastd.toml"
    config_path.write_text('battery_path = "/etc/battery"\n' + config_path.read_text())
    (guest_directory / "barn/etc/battery").write_text("40")
    shutil.copytree(site.key_directory, guest_directory / "keys")
    return run_scenario(guest_directory, night_scenario, radio_count=3)


def test_a_sleeping_pole_has_no_radio_interface_up(observations: Any) -> None:
    before, asleep = observations["before"], observations["asleep"]
    assert "mesh0" in before["interfaces"] and len(before["frequencies"]) == 2
    assert not any(line.startswith(("mesh0", "ap0")) for line in asleep["interfaces"].splitlines())
    assert before["frequencies"][1] not in asleep["frequencies"] and asleep["route_count"] == 0


@pytest.mark.parametrize("phase", ["awake", "restarted"])
def test_its_timer_or_a_crash_of_its_daemon_wakes_it(observations: Any, phase: str) -> None:
    assert observations["before"]["frequencies"][1] in observations[phase]["frequencies"]
    assert observations[phase]["route_count"] == 1
