"""Runs in the guest of test_fleet_systemd.py: installs the package, and operates three poles."""

import shutil
import time
from pathlib import Path
from typing import Any

from programs import run_program, run_ridgecast_json, wait_until
from systemd_pole import boot_pole

LABELS = ["pole-0", "pole-1", "pole-2"]
REJOIN_TIMEOUT = 8
INSTALL_SCRIPT = """
mkdir -p /var/lib/dpkg/info /var/lib/dpkg/updates /var/log
dpkg --force-depends --install good.deb
ip link add mesh up type bridge mcast_snooping 0
"""


def run_command(*arguments: object, label: str = LABELS[0], status: int | None = 0) -> Any:
    socket = f"{label}/var/lib/private/ridgecast/socket"
    return run_ridgecast_json(*arguments, "--socket", socket, expected_status=status)


def deploy_release(*arguments: object, status: int) -> Any:
    """Returns the poles as `fleet switch` reports them."""
    run_command("fleet", "send", *arguments)
    options = ["--rejoin-timeout", REJOIN_TIMEOUT, "--trial-pole", *LABELS[1:]]
    result = run_command("fleet", "switch", *options, status=status)
    print(arguments, result)
    return result["poles"]


def get_process_id(label: str) -> int:
    cgroup = Path(f"/sys/fs/cgroup/{label}/system.slice/ridgecastd.service")
    return int((cgroup / "cgroup.procs").read_text())


def expect_first_release() -> None:
    """Checks that each unit's process is the program of release 1, with its configuration."""
    for label in LABELS:
        program = Path(f"/proc/{get_process_id(label)}/exe").readlink()
        assert program.match("/var/lib/private/ridgecast/releases/1*/usr/bin/ridgecastd"), program
        assert "seeded_entropy" in Path(f"/proc/{get_process_id(label)}/maps").read_text()
        assert run_command("status", label=label)["cache_limit_bytes"] == 33 << 20


def main() -> None:
    print(run_program("sh", "-ec", INSTALL_SCRIPT).stdout)
    for label in LABELS:
        # As systemd 257 mounts the state directory.
        run_program("mount", "-o", "bind,noexec", f"{label}/var", f"{label}/var")
        shutil.copy("/lib/systemd/system/ridgecastd.service", f"{label}/etc/systemd/system")
        boot_pole(Path(label), {})
        veth = f"link add {label} up master mesh type veth peer name mesh0 netns {label}"
        run_program("ip", *veth.split())
        run_program("ip", "-netns", label, "link", "set", "mesh0", "up")
    wait_until(lambda: len(run_command("status", status=None).get("routes", [])) == 2, "routes")

    Path("fleet.toml").write_text("cache_mb = 33")
    poles = deploy_release("--package", "good.deb", "--config", "fleet.toml", status=0)
    assert [pole["state"] for pole in poles] == ["current"] * 3
    expect_first_release()

    poles = deploy_release("--package", "bad.deb", status=1)
    assert [pole["state"] for pole in poles] == ["staged", "rolled_back", "rolled_back"]
    assert "crashed, hung" in poles[2]["error"]
    expect_first_release()

    Path("fleet.toml").write_text('interfaces = [{name = "absent0"}]')
    process_id = get_process_id(LABELS[2])
    poles = deploy_release("--config", "fleet.toml", status=1)
    assert [pole["state"] for pole in poles] == ["staged", "rolled_back", "rolled_back"]
    assert "did not rejoin" in poles[2]["error"]
    time.sleep(REJOIN_TIMEOUT + 1)  # The attempt's watchdog would have expired by now.
    assert get_process_id(LABELS[2]) == process_id
    expect_first_release()

    poles = deploy_release("--package", "partly-bad.deb", status=1)
    states = [(pole["state"], pole["running_release"]) for pole in poles]
    assert states == [("rolled_back", 1), ("current", 4), ("current", 4)]


if __name__ == "__main__":
    main()
