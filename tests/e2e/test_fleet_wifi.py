"""`fleet send --wifi` retunes provisioned poles on Linux's real Wi-Fi stack."""

import shutil
from typing import Any

import pytest

import fleet_wifi_scenario
from fleet_wifi_scenario import RADIOS
from mesh import Site
from provisioned_site import NARROW_BACKBONE_OPTIONS, prepare_hwsim_options, provision_site
from systemd_pole import install_radios
from wifi_guest import GUEST_TEST_MARK, run_scenario

pytestmark = GUEST_TEST_MARK

SURVEY = "name,x,y\ngate,0,0\nbarn,50,0\ncamp,100,0\n"


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"
    provision_site(site, SURVEY, *prepare_hwsim_options(site), "--ssid", "Friday")
    for label, radios in RADIOS.items():
        directory = site.directory / "poles" / label
        install_radios(guest_directory / label, directory, radios, has_daemon=True)
    provision_site(site, SURVEY, *NARROW_BACKBONE_OPTIONS, "--ssid", "Saturday")
    shutil.copytree(site.directory / "poles", guest_directory / "poles")
    shutil.copytree(site.key_directory, guest_directory / "keys")
    return run_scenario(guest_directory, fleet_wifi_scenario, radio_count=4)


def test_staging_changes_no_radio(observations: Any) -> None:
    site = observations["staged"]
    assert site["states"] == {"barn": "staged", "gate": "staged"}
    assert site["meshes"] == [[36, 80, 1]] * 2
    assert "ssid Friday" in site["access_radio"]


def test_a_failed_trial_restores_the_previous_channel(observations: Any) -> None:
    assert "mesh0 is on channel 40/20" in observations["failed_trial_log"]
    site = observations["failed_trial"]
    assert site["states"] == {"barn": "rolled_back", "gate": "staged"}
    assert site["meshes"] == [[36, 80, 1]] * 2


def test_a_switch_changes_the_backbone_and_the_access_network(observations: Any) -> None:
    site = observations["switched"]
    assert site["states"] == {"barn": "current", "gate": "current"}
    assert site["meshes"] == [[40, 20, 1]] * 2
    assert "ssid Saturday" in site["access_radio"]


def test_a_pole_that_was_off_finds_the_mesh_and_gets_its_settings(observations: Any) -> None:
    assert observations["converged"]["meshes"] == [[40, 20, 2]] * 3
    assert "mesh0_channel=40/20\n" in observations["camp_settings"]
