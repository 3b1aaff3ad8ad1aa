"""Collects the kernel and the root file system of a QEMU guest from the host's Debian packages.

The kernel package is unpacked into .cache/ and never installed, so the host needs no privileges.
"""

import fcntl
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

from programs import BIN, ROOT, run_program

KERNEL_CACHE = ROOT / ".cache/wifi-kernel"
ENTROPY_LIBRARY = "/usr/lib/libseeded_entropy.so"
# The guest has the programs of these packages, and the libraries that they load.
PACKAGES = """coreutils dash diffutils dnsmasq-base dpkg findutils grep hostapd iproute2 iw kmod
    libc-bin mount procps python3-minimal sed systemd tar util-linux wpasupplicant""".split()
DATA_PATTERNS = [
    "usr/lib/firmware/regulatory.db*",
    "usr/lib/python3.11/**/*",
    "usr/libexec/coreutils/*",
    "usr/share/dpkg/*",
    "usr/share/zoneinfo/UTC",
]
MODULES = ["mac80211_hwsim", "bridge", "macvlan", "veth"]
# The kernel loads these by the name of an algorithm.
MODULE_DIRECTORIES = ["crypto", "arch/x86/crypto"]


def prepare_kernel() -> str:
    """Unpacks Debian's current kernel into KERNEL_CACHE, once. Returns its release."""
    KERNEL_CACHE.mkdir(parents=True, exist_ok=True)
    with (KERNEL_CACHE / "release").open("a+") as release_file:
        fcntl.flock(release_file, fcntl.LOCK_EX)
        release_file.seek(0)
        if release := release_file.read():
            return release
        dependencies = run_program("apt-cache", "depends", "linux-image-amd64").stdout
        release = str(re.findall(r"Depends: linux-image-(\S+)", dependencies)[0])
        with tempfile.TemporaryDirectory() as download_directory:
            download = ["apt-get", "download", f"linux-image-{release}"]
            run_program("env", "--chdir", download_directory, *download)
            run_program("dpkg-deb", "-x", *Path(download_directory).iterdir(), KERNEL_CACHE)
        run_program("/sbin/depmod", "--basedir", KERNEL_CACHE, release)
        release_file.write(release)
        return release


def list_module_files(release: str) -> list[Path]:
    directory = KERNEL_CACHE / "lib/modules" / release
    names = [
        path.stem
        for name in MODULE_DIRECTORIES
        for path in (directory / "kernel" / name).glob("*.ko")
    ]
    options = ["--dirname", KERNEL_CACHE, "--set-version", release, "--show-depends", "--all"]
    listing = run_program("/sbin/modprobe", *options, *MODULES, *names).stdout
    return [*map(Path, re.findall(r"insmod (.*\.ko)", listing)), *directory.glob("modules.*")]


def list_system_files(built_programs: list[Path]) -> list[Path]:
    listing = run_program("dpkg-query", "--listfiles", *PACKAGES).stdout
    programs = re.findall(r"^(?:/usr)?/(?:s?bin|lib/systemd)/[^/\n]+$", listing, re.MULTILINE)
    paths = [
        *map(Path, programs),
        *(path for name in DATA_PATTERNS for path in Path("/").glob(name)),
    ]
    binaries = [*programs, *(path for path in paths if path.suffix == ".so"), *built_programs]
    # ldd fails for the scripts among them.
    libraries = run_program("ldd", *binaries, expected_status=None).stdout
    return paths + list(map(Path, re.findall(r"(/\S+) \(0x", libraries)))


def copy_files(paths: Iterable[Path], root: Path) -> None:
    """Keeps the modification times, which Python compares with those in its bytecode files."""
    for path in filter(Path.is_file, set(paths)):
        destination = root / path.relative_to("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(path, destination)


def write_initramfs(path: Path, release: str, directory: Path, init_script: str) -> None:
    """`directory`, tests/e2e and the built programs have the same paths in it as on the host."""
    with tempfile.TemporaryDirectory() as root_name:
        root = Path(root_name, "root")
        for name in ("bin", "sbin", "lib", "lib64"):
            (root / "usr" / name).mkdir(parents=True)
            (root / name).symlink_to(f"usr/{name}")
        built_programs = [*BIN.iterdir(), *BIN.parent.glob("test-bin/*_probe")]
        for program in built_programs:
            destination = root / program.relative_to("/")
            destination.parent.mkdir(parents=True, exist_ok=True)
            run_program("strip", "-o", destination, program)
        scripts = (ROOT / "tests/e2e").glob("*.py")
        copy_files(
            [*list_system_files(built_programs), *list_module_files(release), *scripts], root
        )
        shutil.copy(BIN.parent / "test-bin/libseeded_entropy.so", f"{root}{ENTROPY_LIBRARY}")
        shutil.copy("/bin/busybox", root)
        run_program("cp", "--recursive", "--parents", directory, root)
        (root / "init").write_text(init_script)
        (root / "init").chmod(0o755)
        with path.open("wb") as archive:
            command = "find . | sort | busybox cpio -o -H newc -R 0:0"
            subprocess.run(["sh", "-c", command], cwd=root, stdout=archive, check=True)
