"""On Linux's real Wi-Fi stack, poles find a mesh that has moved, and hostapd obeys the daemon."""

import re
from typing import Any

import pytest

import retuning_scenario
from mesh import Site
from provisioned_site import (
    NARROW_BACKBONE_OPTIONS,
    prepare_hwsim_options,
    provision_site,
    read_access_edca,
)
from retuning_scenario import OLD_POLES, PASSWORD, PHONE_ADDRESS, RADIOS
from roaming_scenario import BSSIDS, SSID
from systemd_pole import install_radios
from wifi_guest import GUEST_TEST_MARK, run_scenario

pytestmark = GUEST_TEST_MARK

SURVEY = "name,x,y\n" + "".join(f"{label},{50 * index},0\n" for index, label in enumerate(RADIOS))


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"

    def install_poles(labels: list[str], *options: object) -> None:
        provision_site(site, SURVEY, *options)
        for label in labels:
            # A daemon slows the guest, and one suffices to notice that it is in a minority.
            has_daemon = label == OLD_POLES[0]
            directory = site.directory / "poles" / label
            install_radios(guest_directory / label, directory, RADIOS[label], has_daemon)

    install_poles(OLD_POLES, *prepare_hwsim_options(site))
    install_poles(
        [label for label in RADIOS if label not in OLD_POLES],
        *NARROW_BACKBONE_OPTIONS,
        *("--second-backbone-radio", "wlsecond", "--ssid", SSID, "--wifi-password", PASSWORD),
        *("--max-stations", 1),
    )
    return run_scenario(guest_directory, retuning_scenario, radio_count=11)


def test_two_poles_that_were_off_leave_their_own_mesh_for_that_of_the_site(
    observations: Any,
) -> None:
    assert 90 < observations["island_seconds"] < 200


def test_a_pole_that_rolled_back_alone_finds_the_mesh(observations: Any) -> None:
    assert observations["lone_seconds"] < 70


def test_the_second_backbone_radio_has_a_mesh_of_its_own(observations: Any) -> None:
    assert observations["second_mesh"] == [165, 20, 1]


def test_a_radio_that_lacks_a_capability_gets_a_clear_message(observations: Any) -> None:
    assert "radio phy4 has no 'mesh point' mode" in observations["errors"][0]
    assert "cannot detect radar, which channel 52/20 requires in US" in observations["errors"][1]
    assert "radio phy4 lacks channel 52" in observations["errors"][2]


@pytest.mark.parametrize(
    "feature",
    ["6.0* 9.0 12.0* 18.0 24.0*", "RX HT40 SGI", "short GI (80 MHz)", "HE capabilities", "BSS Load"]
    + ["Neighbor Report", "BSS Transition"],
)
def test_beacons_announce_what_the_planned_rates_and_steering_need(
    observations: Any, feature: str
) -> None:
    assert feature in observations["beacon"]


def test_a_full_pole_answers_no_probe_request(observations: Any) -> None:
    assert observations["probe_responders"] == [BSSIDS["barn"]]


def test_the_pole_and_the_phone_contend_as_in_the_radio_model(observations: Any) -> None:
    *pole_queues, phone_queue = read_access_edca()
    assert observations["pole_queues"] == pole_queues
    assert observations["phone_queues"][1] == phone_queue


def test_the_phone_joins_with_the_password(observations: Any) -> None:
    assert "key_mgmt=WPA2-PSK" in observations["phone"]


def test_the_phone_moves_to_the_candidate_that_is_in_range(observations: Any) -> None:
    assert observations["moved_barn"] == {
        "bssid": BSSIDS["barn"],
        "frequency": 5745,
        "station_count": 1,
        "events": [[PHONE_ADDRESS, True]],
        "failure_count": 0,
    }
    assert observations["move_seconds"] < 1.5
    assert observations["gate"]["failure_count"] == 0


def test_the_neighbor_report_lists_the_candidates(observations: Any) -> None:
    reported = re.findall(r"RRM-NEIGHBOR-REP-RECEIVED bssid=(\S+)", observations["phone_log"])
    assert {"02:52:43:01:00:08", BSSIDS["barn"], "02:52:43:01:00:09"} <= set(reported)


def test_a_disassociated_phone_no_longer_counts_as_a_station(observations: Any) -> None:
    assert observations["emptied_barn"]["events"][-1] == [PHONE_ADDRESS, False]
    assert observations["emptied_barn"]["station_count"] == 0
