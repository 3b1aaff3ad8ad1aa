"""`ridgecast provision`, and the gateway of a pole that it has configured."""

import hashlib
from pathlib import Path

import pytest

from browser import WEB_ROOT
from gateway_site import OPERATOR_TOKEN, OPERATOR_TOKEN_DIGEST
from mesh import Site
from programs import ROOT, run_program
from provisioned_site import (
    SERVICE_ADDRESS,
    TWO_POLES,
    create_access_namespace,
    fetch_as_station,
    provision_site,
    read_files,
    read_pole_config,
    start_provisioned_pole,
)


def test_only_the_pole_lists_of_400_poles_change_when_one_is_added(site: Site) -> None:
    rows = ["name,x,y", *(f"P{index},{index % 20 * 50},{index // 20 * 50}" for index in range(401))]
    provision_site(site, "\n".join(rows[:-1]))
    first_files = read_files(site.directory / "poles")
    poles = provision_site(site, "\n".join(rows))["poles"]

    changes = first_files.items() - read_files(site.directory / "poles").items()
    assert [Path(path).name for path, _ in changes] == ["pole-ids"] * 400
    pole_ids = {pole["id"] for pole in poles}
    assert len(pole_ids) == 401
    assert set((site.directory / "poles/P0/pole-ids").read_text().split()) == pole_ids
    assert [pole["label"] for pole in poles if not pole["is_updated"]] == ["P400"]
    repeated_poles = provision_site(site, "\n".join(rows))["poles"]
    assert not any(pole["is_new"] or pole["is_updated"] for pole in repeated_poles)
    config = read_pole_config(site, "P21")
    token = (site.key_directory / "operator.token").read_bytes().strip()
    assert config["position"] == [50, 50]
    assert config["operator_token_sha256"] == hashlib.sha256(token).hexdigest()


def test_a_label_that_is_a_path_is_refused(site: Site) -> None:
    result = provision_site(site, "name,x,y\ngate,0,0\n../outside,50,0\n", expected_status=2)
    assert "../outside" in result["error"]["message"]
    assert {path.name for path in site.directory.iterdir()} == {"keys", "poles.csv"}


def test_a_pole_added_in_the_south_west_does_not_move_the_origin(site: Site) -> None:
    survey = "name,lat,lon\ngate,45,-2\nbarn,45.001,-1.999\n"
    provision_site(site, survey)
    provision_site(site, survey + "camp,44.999,-2.001\n")
    positions = [read_pole_config(site, label)["position"] for label in ("gate", "barn", "camp")]
    assert positions == [[0, 0], [78.8, 111.1], pytest.approx([-78.85, -111.15], abs=0.1)]


def test_a_template_updates_existing_poles_and_keeps_their_keys(site: Site) -> None:
    provision_site(site, TWO_POLES)
    directory, template_path = site.directory / "poles/barn", site.directory / "template.toml"
    first_files = read_files(directory)
    default_template = (ROOT / "packaging/ridgecastd.toml").read_text()

    template_path.write_text("\ncache_mb = 0\n" + default_template)
    result = provision_site(site, TWO_POLES, "--template", template_path, expected_status=2)
    assert "template.toml: line 2: 'cache_mb'" in result["error"]["message"]
    assert read_files(directory) == first_files

    template_path.write_text("cache_mb = 99\nposition = [7, 7]\n" + default_template)
    provision_site(site, TWO_POLES, "--template", template_path)
    provision_site(site, TWO_POLES + "camp,100,0\n")
    assert read_pole_config(site, "camp")["cache_mb"] == 99
    config = read_pole_config(site, "barn")
    assert (config["cache_mb"], config["position"]) == (99, [50, 0])
    del first_files[directory / "pole-ids"]
    previous_config = first_files.pop(directory / "ridgecastd.toml")
    assert (directory / "ridgecastd.toml.previous").read_bytes() == previous_config
    assert first_files.items() <= read_files(directory).items()


def test_a_directory_without_tls_gains_it_and_keeps_its_edits(site: Site) -> None:
    first_id = provision_site(site, TWO_POLES)["poles"][0]["id"]
    directory = site.directory / "poles/gate"
    (directory / "tls.pem").unlink()
    body = '# Edited.\nsite_certificate = "site.cert"\nkey = "pole.key"\ndata_directory = "/data"\n'
    header = f'position = [0.0, 0.0]\noperator_token_sha256 = "{OPERATOR_TOKEN_DIGEST}"\n\n'
    (directory / "ridgecastd.toml").write_text(header + body)

    assert provision_site(site, TWO_POLES)["poles"][0]["id"] == first_id
    assert (directory / "ridgecastd.toml").read_text().endswith(body)
    assert read_pole_config(site, "gate")["tls_certificates"] == ["tls.pem"]
    assert (directory / "tls.pem").stat().st_mode & 0o777 == 0o600


def test_the_operator_token_needs_tls_under_the_site_authority(site: Site) -> None:
    pole = start_provisioned_pole(site)
    token = (site.key_directory / "operator.token").read_text().strip()
    options = ["--oauth2-bearer", token, "--cacert", site.key_directory / "authority.crt"]
    for host in ("ridgecast.internal", SERVICE_ADDRESS):
        for path in ("/api/operator/site", "/metrics"):
            status, body = fetch_as_station(pole, f"http://{host}{path}", *options)
            assert status == "403" and "only over HTTPS" in body
            assert fetch_as_station(pole, f"https://{host}{path}", *options)[0] == "200"
            assert fetch_as_station(pole, f"https://{host}{path}", *options[2:])[0] == "403"
        for path in ("/operator", "/operator.html"):
            assert (
                fetch_as_station(pole, f"http://{host}{path}")[0] == f"302 https://{host}/operator"
            )
            assert fetch_as_station(pole, f"https://{host}{path}", *options)[0] == "200"


def test_a_pole_without_a_certificate_neither_requests_nor_accepts_the_token(site: Site) -> None:
    pole = site.add_pole(
        gateway={"listen": "[::]:80", "web_root": WEB_ROOT},
        operator_token_sha256=OPERATOR_TOKEN_DIGEST,
    )
    create_access_namespace(site, pole)
    pole.start()
    for path in ("/operator", "/operator.html", "/api/operator/site", "/metrics"):
        status, body = fetch_as_station(
            pole, f"http://pole{path}", "--oauth2-bearer", OPERATOR_TOKEN
        )
        assert status == "403" and "HTTPS" in body
    assert fetch_as_station(pole, "http://pole/")[0] == "200"


def test_the_connection_limit_of_one_address_is_configurable(site: Site) -> None:
    pole = site.add_pole(gateway={"listen": "[::]:80", "max_connections_per_address": 40})
    create_access_namespace(site, pole)
    site.start()
    script = f"""if True:
        import socket
        clients = [socket.create_connection(("{SERVICE_ADDRESS}", 80)) for _ in range(43)]
        clients[-1].recv(1)"""
    run_program(*pole.command_prefix, "python3", "-c", script)
    assert pole.get_status()["drops"]["gateway_address_limit"] == 3
