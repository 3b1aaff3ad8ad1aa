"""`ridgecast fleet` on poles that run the installed package under systemd."""

import os
import shutil
from pathlib import Path

from fleet_packages import build_package
from mesh import Site
from systemd_pole import install_pole
from wifi_guest import GUEST_TEST_MARK, run_guest

pytestmark = GUEST_TEST_MARK

# It passes the check, hangs at its first start, and fails as on a bad configuration at the others.
BAD_DAEMON = """
[ "$1" = --check ] && exit 0
mkdir /var/lib/ridgecast/started && exec sleep 9999
exit 2
"""
# It passes the trial, because it fails only on pole-0.
PARTLY_BAD_DAEMON = """
[ "$1" = --config ] && grep -q pole-0 "$2" && exit 1
exec /usr/bin/ridgecastd "$@"
"""


def test_installed_package_switches_and_rolls_back_under_systemd(site: Site) -> None:
    """$RIDGECAST_PACKAGE names a package from scripts/package to use instead of a small one."""
    directory = site.directory / "guest"
    directory.mkdir()
    package = os.environ.get("RIDGECAST_PACKAGE") or build_package(site.directory / "a.deb", "9.0")
    shutil.copy(package, directory / "good.deb")
    build_package(directory / "bad.deb", "9.1", BAD_DAEMON)
    build_package(directory / "partly-bad.deb", "9.2", PARTLY_BAD_DAEMON)
    shutil.copytree(site.key_directory, directory / "keys")
    for label in ["pole-0", "pole-1", "pole-2"]:
        files = site.directory / label
        files.mkdir()
        key = site.issue_key("pole", label)
        shutil.copy(key, files / "pole.key")
        shutil.copy(key.with_suffix(".cert"), files / "pole.cert")
        shutil.copy(site.key_directory / "site.cert", files)
        (files / "ridgecastd.toml").write_text(
            'site_certificate = "site.cert"\nkey = "pole.key"\ninterfaces = [{name = "mesh0"}]\n'
            'data_directory = "/var/lib/ridgecast"\ncontrol_socket = "/var/lib/ridgecast/socket"\n'
            f"# {label}\n"
        )
        install_pole(directory / label, files)

    scenario = Path(__file__).with_name("fleet_scenario.py")
    print(run_guest(directory, ["python3", scenario], radio_count=0))
