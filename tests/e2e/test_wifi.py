"""ridgecastd on Linux's Wi-Fi stack gets each signal that the testbed's kernel model offers."""

import math
from typing import Any

import pytest

import wifi_scenario
from mesh import Site
from wifi_guest import GUEST_TEST_MARK, run_scenario
from wifi_scenario import CLIP, PHONE, POLE, CUSTODIAN

pytestmark = GUEST_TEST_MARK

DTIM_PERIOD = 0.2048


@pytest.fixture(scope="module")
def published_digests(module_site: Site) -> str:
    """Publishes on the host, because the guest would encode slowly."""
    publisher = module_site.add_chain()[0]
    module_site.start()
    digests = publisher.publish_clip(CLIP, "--duration", "4s")
    module_site.stop()
    return digests


@pytest.fixture(scope="module")
def observations(module_site: Site, published_digests: str) -> Any:
    module_site.nodes[1].config.update(tunnels=[], interfaces=[{"name": "mesh0"}])
    module_site.add_pole(
        custody_mb=0, interfaces=[{"name": "mesh0"}, {"name": "wlan2", "link": "access"}]
    )
    module_site.add_phone(interfaces=[{"name": "wlan3"}])
    for node in module_site.nodes:
        node.write_config()
    return run_scenario(module_site.directory, wifi_scenario, radio_count=5)


def test_clip_crosses_the_mesh_and_reaches_a_sleeping_phone(
    observations: Any, published_digests: str
) -> None:
    assert len(published_digests.splitlines()) == 8
    assert observations["digests"] == published_digests


@pytest.mark.parametrize("node", [CUSTODIAN, POLE, PHONE])
def test_unicasts_have_transmit_status_and_station_counters(observations: Any, node: str) -> None:
    status = observations[node]
    acknowledged_count = status["counters"]["device.acknowledged_frames"]
    assert 0 < acknowledged_count <= sum(face["attempt_count"] for face in status["faces"])
    for face in status["faces"]:
        assert 1 <= face["min_link_mbps"] <= 300
        assert face["properties"]["has_access_categories"]
        assert face["properties"]["rts_threshold"] == (
            500 if face["properties"]["is_backbone"] else 0
        )


def test_access_categories_reach_the_air(observations: Any) -> None:
    assert observations["user_priorities"] == {"0": 5, "1": 0, "2": 1}
    assert set(observations["access_priorities"]) == {5, 0}
    assert set(observations["backbone_priorities"]) == {0, 1}


def test_power_save_is_reported_only_while_the_phone_sleeps(observations: Any) -> None:
    periods = [
        observations[f"{state}_face"]["dtim_period"] for state in ("awake", "sleeping", "woken")
    ]
    assert periods == [None, DTIM_PERIOD, None]


def test_detected_phase_is_that_of_the_dtim_beacon(observations: Any) -> None:
    detected_time = observations["sleeping_face"]["last_beacon_time"] + observations["clock_offset"]
    lags = [
        math.remainder(detected_time - time, DTIM_PERIOD) for time in observations["beacon_times"]
    ]
    # A busy guest sends some beacons late, so the earliest beacon gives the true phase.
    assert max(lags) == pytest.approx(0, abs=0.01)


def test_phone_moves_on_request_and_its_daemon_sees_the_reassociation(observations: Any) -> None:
    assert "device.association_changes" not in observations[PHONE]["counters"]
    assert observations["moved_phone"]["counters"]["device.association_changes"] in (1, 2)
