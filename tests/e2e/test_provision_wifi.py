"""`ridgecast provision --country`, and what a phone gets from the gateway that it configures."""

import json
import re
import tomllib
from ipaddress import ip_address
from itertools import pairwise
from pathlib import Path

import pytest

from mesh import Site
from programs import run_program, run_ridgecast_json
from provisioned_site import (
    SERVICE_ADDRESS,
    TWO_POLES,
    fetch_as_station,
    provision_site,
    read_files,
    read_pole_config,
    start_provisioned_pole,
)


def create_certificate(directory: Path, name: str) -> tuple[Path, Path]:
    chain_path, key_path = directory / f"{name}.pem", directory / f"{name}.key"
    run_program(
        *"openssl req -x509 -newkey rsa:2048 -noenc -subj /O=Test".split(),
        *("-addext", f"subjectAltName=DNS:{name}", "-out", chain_path, "-keyout", key_path),
    )
    return chain_path, key_path


def test_a_later_run_remembers_the_plan_and_gives_a_new_pole_its_own_addresses(site: Site) -> None:
    ssid = 'Caf\u00e9 "@country@" $(id) #1'
    provision_site(site, TWO_POLES, "--country", "us", "--ssid", ssid)
    directory = site.directory / "poles"
    first_files = read_files(directory / "barn")
    result = provision_site(site, TWO_POLES.replace("gate", "camp,-60,0\ngate"))

    list_path = directory / "barn/pole-ids"
    assert read_files(directory / "barn") == {**first_files, list_path: list_path.read_bytes()}
    assert [pole["access_channel"] for pole in result["poles"]] == [52, 149, 157]
    assert f"\nap0_ssid_hex={ssid.encode().hex()}\n" in (directory / "camp/radio.conf").read_text()
    config = read_pole_config(site, "gate")
    assert config["wifi_ssid"] == ssid
    settings = "".join(path.read_text() for path in directory.glob("*/dnsmasq.conf"))
    ranges = sorted(
        (ip_address(first), ip_address(last))
        for first, last in re.findall(r"tag:gateway0,(.*?),(.*?),", settings)
    )
    assert [int(lower[1]) < int(upper[0]) for lower, upper in pairwise(ranges)] == [True, True]


def test_the_daemon_and_the_simulator_use_the_planned_rates(site: Site) -> None:
    options = ["--country", "GB", "--backbone-width", 40, "--access-width", 20]
    scenario_path = Path(provision_site(site, TWO_POLES, *options)["wifi"]["scenario_path"])
    assert tomllib.loads(scenario_path.read_text())["radio"] == {
        "backbone": dict(
            channels=1, unicast_mbps=184, broadcast_mbps=36, range_m=97, interference_range_m=137
        ),
        "access": dict(
            channels=6,
            channels_2ghz=0,
            etsi_minimums=True,
            unicast_mbps=72,
            broadcast_mbps=6,
            interference_range_m=608,
            max_stations=512,
        ),
    }
    summary = run_ridgecast_json(
        "simulate", scenario_path, "--client", "node", "-o", site.directory / "run"
    )
    assert summary["good_session_ratio"] == 1

    config = read_pole_config(site, "gate")
    pole = site.add_pole(**{key: value for key, value in config.items() if key.endswith("_mbps")})
    pole.config["interfaces"] = [{"name": "absent0"}, {"name": "absent1", "link": "access"}]
    pole.start()
    links = [face["properties"] for face in pole.get_status()["faces"]]
    assert [(link["unicast_mbps"], link["broadcast_mbps"]) for link in links] == [
        (184, 36),
        (72, 6),
    ]


def test_a_second_backbone_radio_and_a_password_can_be_added_and_removed(site: Site) -> None:
    directory, settings_path = site.directory / "poles/gate", site.directory / "poles/wifi.json"
    provision_site(site, TWO_POLES, "--country", "US", "--ssid", "IEEE")
    first_files = read_files(directory)
    options = ["--second-backbone-radio", "phy2", "--wifi-password", "password"]
    scenario_path = Path(provision_site(site, TWO_POLES, *options)["wifi"]["scenario_path"])

    assert tomllib.loads(scenario_path.read_text())["radio"]["backbone"]["channels"] == 2
    settings = (directory / "radio.conf").read_text()
    assert re.findall(r"mesh\d_channel=(.*)", settings) == ["36/80", "149/80"]
    assert re.findall(r"mesh\d_rts_threshold=(.*)", settings) == ["3200", "3200"]
    # The test vector of IEEE 802.11, annex J.4.
    assert (
        "ap0_key_hex=f42c6fc52df0ebef9ebb4b90b38a5f902e83fe1b135a70e23aed762e9710a12e" in settings
    )
    assert read_pole_config(site, "gate")["wifi_password"] == "password"

    saved_settings = json.loads(settings_path.read_text())
    for key in ("second_backbone_radio", "password", "access_channels_by_label"):
        del saved_settings[key]
    settings_path.write_text(json.dumps(saved_settings))
    provision_site(site, TWO_POLES)
    assert read_files(directory) == first_files


@pytest.mark.parametrize(
    "options, expected_message",
    [
        ("--country UK", '"UK" is not in the regulatory database'),
        ("--ssid Festival", "need --country"),
        (
            "--country GB --backbone-width 80 --access-width 40 --exclude-channels 120,128",
            '"gate" and "barn" would share one 50 m apart',
        ),
        ("--country GB --wifi-password short", "8 to 63"),
        ("--country GB --second-backbone-radio phy1", "already in use"),
        ("--country GB --backbone-width 80 --exclude-channels 104,140", "does not fit"),
        ("--country GB --ssid a\nwpa=2", "no control character"),
        ("--country GB --access-radio $(id)", "--access-radio"),
        ("--country GB --host-name http://a.org/", "--host-name"),
    ],
)
def test_a_refused_plan_writes_nothing(site: Site, options: str, expected_message: str) -> None:
    result = provision_site(site, TWO_POLES, *options.split(" "), expected_status=2)
    assert expected_message in result["error"]["message"]
    assert not (site.directory / "poles").exists()


def test_a_wrong_certificate_is_refused(site: Site) -> None:
    chain_path, key_path = create_certificate(site.directory, "*.example.org")
    cases: list[tuple[list[object], str]] = [
        ([create_certificate(site.directory, "other.org")[1]], "does not start with"),
        ([chain_path], "no unencrypted private key"),
        ([key_path], "pass --host-name"),
        ([key_path, "--host-name", "watch.example.com"], "does not cover"),
    ]
    for options, expected_message in cases:
        common_options = ["--country", "US", "--certificate", chain_path, "--certificate-key"]
        result = provision_site(site, TWO_POLES, *common_options, *options, expected_status=2)
        assert expected_message in result["error"]["message"]


def test_an_undone_certificate_leaves_no_private_key_in_the_poles(site: Site) -> None:
    chain_path, key_path = create_certificate(site.directory, "watch.example.org")
    options = ["--country", "US", "--certificate", chain_path, "--certificate-key", key_path]
    provision_site(site, TWO_POLES, *options)
    assert len(list(site.directory.glob("**/public.pem"))) == 2
    provision_site(site, TWO_POLES, "--certificate", "")
    assert not list(site.directory.glob("**/public.pem"))


def test_with_a_certificate_every_page_leads_to_the_player_on_https(site: Site) -> None:
    url = "https://watch.example.org/"
    chain_path, key_path = create_certificate(site.directory, "watch.example.org")
    pole = start_provisioned_pole(
        site, "--country", "US", "--certificate", chain_path, "--certificate-key", key_path
    )

    def fetch_json(path: str) -> object:
        return json.loads(fetch_as_station(pole, url + path, "--cacert", chain_path)[1])

    assert fetch_json("api/site") == {"player_url": url, "wifi_ssid": "Ridgecast"}
    assert fetch_json("api/captive-portal") == {"captive": False, "venue-info-url": url}
    for request_url, expected_status in {
        "http://www.google.com/gen_204": "204",
        "http://captive.apple.com/any/path": "200",
        "http://news.example.com/today": f"302 {url}",
        "http://watch.example.org/poster": f"302 {url}poster",
        f"http://{SERVICE_ADDRESS}/": "200",
        "https://news.example.com/": "000",
    }.items():
        assert fetch_as_station(pole, request_url, "--insecure")[0] == expected_status
    authority_options = ["--cacert", site.key_directory / "authority.crt"]
    assert fetch_as_station(pole, "https://ridgecast.internal/", *authority_options)[0] == "200"
