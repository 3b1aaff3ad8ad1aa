"""The manual's step that ends browsers' trust in a stolen pole's TLS certificate."""

import shutil
import subprocess
from pathlib import Path

from mesh import Site
from provisioned_site import TWO_POLES, provision_site, read_files


def is_trusted(certificate_path: Path, authority_path: Path) -> bool:
    command = ["openssl", "verify", "-purpose", "sslserver", "-CAfile", str(authority_path)]
    return subprocess.run([*command, str(certificate_path)], check=False).returncode == 0


def test_a_new_authority_vouches_for_every_pole_but_the_stolen_one(site: Site) -> None:
    provision_site(site, TWO_POLES)
    poles, authority_path = site.directory / "poles", site.key_directory / "authority.crt"
    stolen_directory = Path(shutil.move(poles / "barn", site.directory / "stolen"))
    assert is_trusted(stolen_directory / "tls.pem", authority_path)
    gate_key = (poles / "gate/pole.key").read_bytes()

    authority_path.unlink()
    provision_site(site, TWO_POLES)
    assert not is_trusted(stolen_directory / "tls.pem", authority_path)
    assert is_trusted(poles / "gate/tls.pem", authority_path)
    assert is_trusted(poles / "barn/tls.pem", authority_path)
    assert (poles / "gate/pole.key").read_bytes() == gate_key

    files = read_files(poles) | read_files(site.key_directory)
    provision_site(site, TWO_POLES)
    assert read_files(poles) | read_files(site.key_directory) == files
