"""Runs a command on Debian's kernel with mac80211_hwsim radios, in QEMU without KVM or a network.

The kernel package is unpacked into .cache/ and never installed, so the host needs no privileges.
"""

import fcntl
import json
import re
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from types import ModuleType
from typing import Any

from programs import BIN, ROOT, run_program
from wifi_scenario import RESULT_PREFIX

KERNEL_CACHE = ROOT / ".cache/wifi-kernel"
# The guest mounts these read-only, at their own paths.
SHARED_DIRECTORIES = [
    Path("/usr"),
    Path("/etc/alternatives"),
    BIN.parent,
    ROOT / "tests/e2e",
    KERNEL_CACHE,
]
SUCCESS_MARKER = "guest command succeeded"

INIT_SCRIPT = """#!/busybox sh
set -e
/busybox mkdir -p /proc /sys /dev /run /tmp /var /etc
/busybox mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t debugfs debugfs /sys/kernel/debug
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod $module; done
index=0
for path in {shared_paths}; do
  mkdir -p "$path"
  mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 share$index "$path"
  index=$((index + 1))
done
ln -s usr/bin usr/sbin usr/lib usr/lib64 /
ln -s /run /var
echo '#!/bin/sh
exec /usr/sbin/modprobe --dirname "{kernel_path}" "$@"' >/modprobe
chmod +x /modprobe
echo /modprobe >/proc/sys/kernel/modprobe
/modprobe mac80211_hwsim radios={radio_count}
echo root:x:0:0::/:/bin/sh >/etc/passwd
echo root:x:0: >/etc/group
export PATH=/usr/sbin:/usr/bin RIDGECAST_BIN={bin_path} PYTHONUNBUFFERED=1
cd {directory}
/usr/bin/env {command} && echo {success_marker}
poweroff -f
"""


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


def copy_modules(release: str, modules: Sequence[str], destination: Path) -> None:
    """Copies `modules` and their dependencies, under names that sort in loading order."""
    options = ["--dirname", KERNEL_CACHE, "--set-version", release, "--show-depends", "--all"]
    listing = run_program("/sbin/modprobe", *options, *modules).stdout
    destination.mkdir(parents=True)
    for index, path in enumerate(dict.fromkeys(re.findall(r"insmod (.*\.ko)", listing))):
        shutil.copy(path, destination / f"{index:02}-{Path(path).name}")


def run_guest(directory: Path, command: Sequence[object], radio_count: int) -> str:
    """Runs `command` as root in a copy of `directory`, checks its status and returns its output.

    Radio N is phyN, with interface wlanN and address 02:00:00:00:0N:00. Modules load on demand.
    """
    release = prepare_kernel()
    with tempfile.TemporaryDirectory() as image_directory:
        root, initramfs = Path(image_directory, "root"), Path(image_directory, "initramfs")
        copy_modules(release, ["virtio_pci", "9pnet_virtio", "9p"], root / "modules")
        shutil.copy("/bin/busybox", root)
        run_program("cp", "--recursive", "--parents", directory, root)
        script = INIT_SCRIPT.format(
            radio_count=radio_count,
            shared_paths=shlex.join(map(str, SHARED_DIRECTORIES)),
            kernel_path=KERNEL_CACHE,
            bin_path=shlex.quote(str(BIN)),
            directory=shlex.quote(str(directory)),
            command=shlex.join(map(str, command)),
            success_marker=SUCCESS_MARKER,
        )
        (root / "init").write_text(script)
        (root / "init").chmod(0o755)
        archive_command = ["sh", "-c", "find . | busybox cpio -o -H newc -R 0:0"]
        initramfs.write_bytes(subprocess.check_output(archive_command, cwd=root))
        output = boot_kernel(KERNEL_CACHE / f"boot/vmlinuz-{release}", initramfs)
    assert SUCCESS_MARKER in output, output
    return output


def run_scenario(directory: Path, scenario: ModuleType, radio_count: int) -> Any:
    """Runs the script `scenario` in a guest, and returns the observations that it printed."""
    output = run_guest(directory, ["python3", scenario.__file__], radio_count)
    print(output)
    return json.loads(output.split(RESULT_PREFIX)[1].splitlines()[0])


def boot_kernel(kernel: Path, initramfs: Path) -> str:
    """Returns the console's output."""
    options = "-accel tcg -nic none -nodefaults -display none -serial stdio -no-reboot -m 1024"
    # A busy guest's clock counts instructions, so a slow host causes no timeouts in it.
    arguments = [*options.split(), "-cpu", "Westmere", "-icount", "shift=0"]
    for index, path in enumerate(SHARED_DIRECTORIES):
        share = f"local,path={path},mount_tag=share{index},security_model=none,readonly=on"
        arguments += ["-virtfs", f"{share},multidevs=remap"]
    # QEMU caches translated code by virtual address, so randomised addresses defeat the cache.
    parameters = "console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests norandmaps"
    arguments += ["-append", parameters]
    return run_program(
        "qemu-system-x86_64", *arguments, "-kernel", kernel, "-initrd", initramfs, timeout=540
    ).stdout
