"""Runs a command on Debian's kernel with mac80211_hwsim radios, in QEMU without KVM or a network.

The guest's clock counts its instructions, and skips to the next timer when it is idle. All its
files are in its memory, so it never waits for the host, and the host's load cannot change a result.
"""

import json
import os
import re
import shlex
import tempfile
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from guest_image import ENTROPY_LIBRARY, KERNEL_CACHE, prepare_kernel, write_initramfs
from programs import BIN, run_program
from wifi_scenario import RESULT_PREFIX

SUCCESS_MARKER = "guest command succeeded"
LOG_MARKER = "logs of the guest's poles"
# On the guest's clock. The interrupt makes Python print where it was waiting.
COMMAND_TIMEOUT_SECONDS = 600
# The longest guest needs about 150 s of the host's CPU time, however loaded the host is.
CPU_LIMIT_SECONDS = 600
WALL_TIMEOUT_SECONDS = 3600
GUEST_TEST_MARK = pytest.mark.timeout(WALL_TIMEOUT_SECONDS)

INIT_SCRIPT = """#!/busybox sh
set -e
/busybox mkdir -p /proc /sys /dev /run /tmp /var /etc
/busybox mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t debugfs debugfs /sys/kernel/debug
mount -t devtmpfs devtmpfs /dev
ln -s /run /var
echo '#!/bin/sh
exec /usr/sbin/modprobe --dirname "{kernel_path}" "$@"' >/modprobe
chmod +x /modprobe
echo /modprobe >/proc/sys/kernel/modprobe
/modprobe mac80211_hwsim radios={radio_count}
echo root:x:0:0::/:/bin/sh >/etc/passwd
echo root:x:0: >/etc/group
export PATH=/usr/sbin:/usr/bin RIDGECAST_BIN={bin_path} PYTHONUNBUFFERED=1 PYTHONHASHSEED=0
export LD_PRELOAD={entropy_library} RIDGECAST_TEST_SEED={seed}
cd {directory}
/usr/bin/timeout --foreground --signal INT {timeout} {command} && echo {success_marker}
echo "{log_marker}"
/usr/bin/tail --verbose --lines 200 */var/log/units 2>/dev/null || true
poweroff -f
"""


def run_guest(directory: Path, command: Sequence[object], radio_count: int) -> str:
    """Runs `command` as root in a copy of `directory`, checks its status and returns its output.

    Radio N is phyN, with interface wlanN and address 02:00:00:00:0N:00. Modules load on demand.
    """
    release = prepare_kernel()
    script = INIT_SCRIPT.format(
        radio_count=radio_count,
        kernel_path=KERNEL_CACHE,
        bin_path=shlex.quote(str(BIN)),
        entropy_library=ENTROPY_LIBRARY,
        seed=int(os.environ.get("RIDGECAST_TEST_SEED", 0)),
        directory=shlex.quote(str(directory)),
        timeout=COMMAND_TIMEOUT_SECONDS,
        command=shlex.join(map(str, command)),
        success_marker=SUCCESS_MARKER,
        log_marker=LOG_MARKER,
    )
    with tempfile.NamedTemporaryFile() as initramfs:
        write_initramfs(Path(initramfs.name), release, directory, script)
        output = boot_kernel(KERNEL_CACHE / f"boot/vmlinuz-{release}", Path(initramfs.name))
    if SUCCESS_MARKER not in output:
        raise AssertionError(describe_failure(output))
    return output


def describe_failure(output: str) -> str:
    """Returns the guest's exception, its poles' logs, and last its output with the traceback."""
    text = "\n".join(line for line, _ in groupby(filter(None, output.splitlines())))
    console, _, logs = text.partition(LOG_MARKER)
    exceptions = re.findall(r"^(?:\w+\.)*\w*(?:Error|Expired|Interrupt)\b.*", console, re.MULTILINE)
    summary = exceptions[-1] if exceptions else "it printed no exception"
    return f"the guest failed: {summary}{logs}\n==> console <==\n{console}"


def run_scenario(directory: Path, scenario: ModuleType, radio_count: int) -> Any:
    """Runs the script `scenario` in a guest, and returns the observations that it printed."""
    output = run_guest(directory, ["python3", scenario.__file__], radio_count)
    print(output)
    return json.loads(output.split(RESULT_PREFIX)[1].splitlines()[0])


def boot_kernel(kernel: Path, initramfs: Path) -> str:
    """Returns the console's output, and QEMU's own messages and exit status."""
    options = "-accel tcg -nic none -nodefaults -display none -serial stdio -no-reboot -m 2048"
    clock_options = "-icount shift=0,sleep=off -rtc clock=vm"
    # QEMU caches translated code by virtual address, so randomised addresses defeat the cache.
    parameters = "console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests norandmaps nokaslr"
    result = run_program(
        *("prlimit", f"--cpu={CPU_LIMIT_SECONDS}", "qemu-system-x86_64", "-cpu", "Westmere"),
        *(*options.split(), *clock_options.split()),
        *("-append", parameters, "-kernel", kernel, "-initrd", initramfs),
        expected_status=None,
        timeout=WALL_TIMEOUT_SECONDS,
    )
    return f"{result.stdout}{result.stderr}QEMU exited with {result.returncode}"
