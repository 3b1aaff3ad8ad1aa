"""Small Debian packages for the fleet tests."""

import tempfile
from pathlib import Path

from programs import BIN, ROOT, run_program


def build_package(
    path: Path, version: str, script: str | None = None, architecture: str = "all"
) -> Path:
    """Writes a package with the unit and the built daemon, or with shell `script` in its place."""
    unit = (ROOT / "packaging/ridgecastd.service.in").read_text()
    files = {
        "DEBIAN/control": f"Package: ridgecastd\nVersion: {version}\nArchitecture: {architecture}\n"
        "Maintainer: test\nDescription: test\n",
        "lib/systemd/system/ridgecastd.service": unit.replace(
            "@CMAKE_INSTALL_FULL_BINDIR@", "/usr/bin"
        ),
        "usr/bin/ridgecastd": f"#!/bin/sh\n{script}\n",
    }
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory, "root")
        for name, text in files.items():
            (root / name).parent.mkdir(parents=True)
            (root / name).write_text(text)
        program = root / "usr/bin/ridgecastd"
        if script is None:
            run_program("strip", "-o", program, BIN / "ridgecastd")
        program.chmod(0o755)
        run_program("dpkg-deb", "-Zzstd", "--root-owner-group", "--build", root, path)
    return path
