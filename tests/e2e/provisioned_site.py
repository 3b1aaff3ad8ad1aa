"""Runs `ridgecast provision`, and the daemon of a pole that it has configured."""

import re
import tomllib
from pathlib import Path
from typing import Any

from browser import WEB_ROOT
from mesh import Node, Site
from namespaces import Network, run_ip
from programs import BIN, ROOT, run_program, run_ridgecast_json

SERVICE_ADDRESS = "198.18.0.1"
TWO_POLES = "name,x,y\ngate,0,0\nbarn,50,0\n"
RADAR_CHANNELS = ",".join(map(str, [*range(52, 68, 4), *range(100, 144, 4)]))
# Moves the backbone of prepare_hwsim_options() from channel 36/80 to 40/20.
NARROW_BACKBONE_OPTIONS = ["--backbone-width", "20", "--exclude-channels", f"36,{RADAR_CHANNELS}"]


def provision_site(site: Site, survey: str, *options: object, expected_status: int = 0) -> Any:
    survey_path = site.directory / "poles.csv"
    survey_path.write_text(survey)
    return run_ridgecast_json(
        *("provision", survey_path, "-o", site.directory / "poles", "--keys", site.key_directory),
        *options,
        expected_status=expected_status,
    )


def prepare_hwsim_options(site: Site) -> list[object]:
    """Returns options for a plan with no radar check, and a template whose daemon ignores ap0."""
    template_path = site.directory / "template.toml"
    template = (ROOT / "packaging/ridgecastd.toml").read_text()
    template_path.write_text(template[: template.index('[[interfaces]]\nname = "ap0"')])
    return [
        *("--country", "US", "--exclude-channels", RADAR_CHANNELS, "--template", template_path),
        *("--backbone-radio", "wlbackbone", "--access-radio", "wlaccess"),
    ]


def read_pole_config(site: Site, label: str) -> Any:
    return tomllib.loads((site.directory / "poles" / label / "ridgecastd.toml").read_text())


def read_access_edca() -> list[list[int]]:
    """Returns AIFSN, CWmin, CWmax and the TXOP limit of the pole's three queues and of a phone."""
    header = (ROOT / "src/link/access_edca.hpp").read_text().partition("apply_etsi_minimums")[0]
    return [[*map(int, queue), 0] for queue in re.findall(r"{(\d+), (\d+), (\d+)}", header)]


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def create_access_namespace(site: Site, pole: Node) -> None:
    """Gives `pole` a network namespace of its own, in which it has SERVICE_ADDRESS."""
    pole.command_prefix = Network(site).switch_prefix
    run_ip(pole.command_prefix, "link set lo up")
    run_ip(pole.command_prefix, f"address add {SERVICE_ADDRESS}/32 dev lo")


def start_provisioned_pole(site: Site, *options: object) -> Node:
    pole = site.add_pole()
    template_path = site.directory / "template.toml"
    template_path.write_text(
        f"""site_certificate = "site.cert"
        key = "pole.key"
        data_directory = "data"
        control_socket = "{pole.socket}"
        gateway = {{ listen = "[::]:80", web_root = "{WEB_ROOT}" }}"""
    )
    provision_site(site, TWO_POLES, "--template", template_path, *options)
    create_access_namespace(site, pole)
    pole.start(BIN / "ridgecastd", "--config", site.directory / "poles/gate/ridgecastd.toml")
    return pole


def fetch_as_station(pole: Node, url: str, *options: object) -> tuple[str, str]:
    """Returns "STATUS REDIRECT_URL" and the body. Every host name resolves to SERVICE_ADDRESS."""
    result = run_program(
        *(*pole.command_prefix, "curl", "--silent", "--noproxy", "*", url, *options),
        *("--connect-to", f"::{SERVICE_ADDRESS}:"),
        *("--write-out", "%{stderr}%{http_code} %{redirect_url}"),
        expected_status=None,
    )
    return result.stderr.strip(), result.stdout
