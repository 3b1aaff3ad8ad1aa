"""The files of `provision --country` work under systemd on Linux's real Wi-Fi stack."""

import re
import shutil
from itertools import pairwise
from typing import Any

import pytest

import roaming_scenario
from mesh import Site
from programs import ROOT
from provisioned_site import TWO_POLES, provision_site, read_access_edca
from roaming_scenario import BSSIDS, SSID
from systemd_pole import install_pole
from wifi_guest import GUEST_TEST_MARK, run_scenario
from wifi_scenario import CLIP

pytestmark = GUEST_TEST_MARK


@pytest.fixture(scope="module")
def observations(module_site: Site) -> Any:
    site, guest_directory = module_site, module_site.directory / "guest"
    template_path = site.directory / "template.toml"
    template = (ROOT / "packaging/ridgecastd.toml").read_text()
    template_path.write_text(template.replace("[gateway]", '[gateway]\nweb_root = "/var/www"'))
    provision_site(
        *(site, TWO_POLES, "--country", "GB", "--ssid", SSID, "--template", template_path),
        *("--backbone-radio", "wlbackbone", "--access-radio", "wlaccess"),
    )
    for label in BSSIDS:
        install_pole(guest_directory / label, site.directory / "poles" / label)

    # Only the gate has the clip, so the barn must fetch it over the mesh.
    publisher, gate, *_ = site.add_chain()
    gate.config["key"] = site.directory / "poles/gate/pole.key"
    site.start()
    publisher.publish_clip(CLIP)
    site.stop()
    shutil.copytree(gate.config["data_directory"], guest_directory / "gate/var/lib/ridgecast")

    return run_scenario(guest_directory, roaming_scenario, radio_count=5)


@pytest.mark.parametrize("label, access_channel", [("gate", "116 (5580"), ("barn", "132 (5660")])
def test_the_radios_follow_the_plan(observations: Any, label: str, access_channel: str) -> None:
    radios = observations[label]
    assert "channel 100 (5500 MHz), width: 80 MHz" in radios
    assert f"channel {access_channel} MHz), width: 20 MHz" in radios
    assert sorted(re.findall(r"RTS threshold: (\d+)", radios)) == ["3200", "9000"]
    for parameter in ("mesh_fwding = 0", "mesh_ttl = 1", "mesh_nolearn = 1"):
        assert parameter in radios.splitlines()
    assert "mesh_rssi_threshold = -73 dBm" in radios
    assert re.findall(r"txpower (\d+)", radios) == ["15", "8"]


def test_linux_raises_the_contention_parameters_to_the_etsi_minimums(observations: Any) -> None:
    minimums = [[1, 7, 15, 0], [3, 15, 63, 0], [7, 15, 1023, 0], [3, 15, 1023, 0]]
    expected = [
        [max(pair) for pair in zip(*queues)] for queues in zip(read_access_edca(), minimums)
    ]
    assert [*observations["pole_queues"], observations["phone_queues"][1]] == expected


def test_the_gateway_starts_with_the_initial_window_of_the_model(observations: Any) -> None:
    header = (ROOT / "src/link/access_tcp.hpp").read_text()
    assert observations["initial_windows"] == list(map(int, re.findall(r"= (\d+);", header)))


def test_probes_succeed_and_other_pages_lead_to_the_player(observations: Any) -> None:
    assert observations["probes"] == [
        [204, ""],
        [200, "<HTML><HEAD><TITLE>Success</TITLE></HEAD><BODY>Success</BODY></HTML>"],
        [302, "http://ridgecast.internal/\n"],
    ]


def test_a_roaming_phone_keeps_its_address_and_its_gateway(observations: Any) -> None:
    address = observations["leases"][1][1]
    assert observations["leases"] == [["deconfig"], ["bound", address], *3 * [["renew", address]]]
    assert observations["gateway_mac_addresses"] == 4 * ["02:52:43:00:00:01"]


def test_hls_has_no_gap_over_two_seconds(observations: Any) -> None:
    """The guest's clock is virtual, so the host's load does not affect the gaps."""
    downloads = observations["downloads"]
    times = [*(download["time"] for download in downloads), observations["end_time"]]
    assert max(later - earlier for earlier, later in pairwise(times)) <= 2
    distinct_bodies = {(download["url"], download["digest"]) for download in downloads}
    assert len(distinct_bodies) == len(dict(distinct_bodies)) == 5
