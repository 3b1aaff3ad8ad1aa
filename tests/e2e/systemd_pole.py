"""Boots a pole from its provisioned files: systemd, in namespaces inside the Wi-Fi guest."""

import shutil
import subprocess
from collections.abc import Container
from pathlib import Path

from programs import ROOT, run_program

# Only the pole's own units are visible, so nothing else starts.
BOOT_SCRIPT = """
mount -t proc proc /proc
# Closing a netlink socket stops every radio whose owner has that port number, in any namespace.
# The numbers derive from process identifiers, so each pole gets a range of its own.
echo 4194304 >/proc/sys/kernel/pid_max
echo "$FIRST_PID" >/proc/sys/kernel/ns_last_pid
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount --bind run /run
mount --bind var /var
mount --bind etc /etc
# The unit's private /tmp and hidden /home may contain the build directory.
mkdir -p /opt && mount --bind "$RIDGECAST_BIN" /opt
mount --make-rshared /
systemctl --root / enable $(find /etc/ridgecast -name '*.service') ridgecastd
exec env container=test SYSTEMD_UNIT_PATH=/etc/systemd/system SYSTEMD_GENERATOR_PATH=/absent \
    /lib/systemd/systemd --unit=multi-user.target --log-target=console --show-status=no
"""
SYSTEM_FILES = {
    "etc/passwd": "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n",
    "etc/group": "root:x:0:\ndip:x:30:\n",
    "etc/machine-id": "1" * 32 + "\n",
    "etc/systemd/system/multi-user.target": "[Unit]\nAllowIsolate=yes\n",
    "etc/systemd/system/sysinit.target": "[Unit]\n",
    "etc/systemd/system/service.d/log.conf": "[Service]\nStandardOutput=append:/var/log/units\n",
    "etc/systemd/system/service.d/path.conf": "[Service]\nEnvironment=PATH=/opt:/usr/sbin:/bin\n",
    "etc/systemd/system/service.d/seed.conf": (
        "[Service]\nPassEnvironment=LD_PRELOAD RIDGECAST_TEST_SEED\n"
    ),
    "var/lib/misc/placeholder": "",
    "var/log/units": "",
    "var/www/index.html": "player",
}


def install_pole(root: Path, provisioned_directory: Path) -> None:
    """Creates the pole's /etc and /var under `root`."""
    shutil.copytree(provisioned_directory, root / "etc/ridgecast")
    unit = (ROOT / "packaging/ridgecastd.service.in").read_text()
    unit = unit.replace("@CMAKE_INSTALL_FULL_BINDIR@", "/opt").replace(
        "@CMAKE_INSTALL_FULL_DOCDIR@", "/opt"
    )
    for name, text in {**SYSTEM_FILES, "etc/systemd/system/ridgecastd.service": unit}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    (root / "var/tmp").mkdir()


def install_radios(
    root: Path, provisioned_directory: Path, interfaces: Container[str], has_daemon: bool = False
) -> None:
    """As install_pole(), with only the units of the radios whose default `interfaces` exist."""
    install_pole(root, provisioned_directory)
    is_needed_by_name = {
        "ridgecast-backbone.service": "wlbackbone" in interfaces,
        "ridgecast-backbone2.service": "wlsecond" in interfaces,
        "ridgecast-access.service": "wlaccess" in interfaces,
        "ridgecast-dhcp.service": False,
        "ridgecastd.toml": has_daemon,
    }
    for name, is_needed in is_needed_by_name.items():
        if not is_needed:
            (root / "etc/ridgecast" / name).unlink(missing_ok=True)


def boot_pole(root: Path, radios_by_interface: dict[str, int]) -> None:
    """Runs in the guest. The pole's network namespace gets the name of `root`."""
    run_program("ip", "netns", "add", root.name)
    (root / "run").mkdir()
    run_program("mount", "-t", "tmpfs", "tmpfs", root / "run")
    for interface, radio in radios_by_interface.items():
        run_program("ip", "link", "set", f"wlan{radio}", "name", interface)
        run_program("iw", "phy", f"phy{radio}", "set", "netns", "name", root.name)
    script = f"""mountpoint -q /sys/fs/cgroup || mount -t cgroup2 cgroup2 /sys/fs/cgroup
        mkdir /sys/fs/cgroup/{root.name} && echo $$ >/sys/fs/cgroup/{root.name}/cgroup.procs
        export FIRST_PID={100_000 * len(list(Path("/run/netns").iterdir()))}
        exec nsenter --net=/run/netns/{root.name} unshare --pid --fork --mount --cgroup sh -ec "$0"
        """
    subprocess.Popen(["sh", "-c", script, BOOT_SCRIPT], cwd=root)
