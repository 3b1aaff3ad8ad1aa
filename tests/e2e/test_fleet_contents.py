"""What a release holds, and how it gets onto a pole's disk, on real processes."""

import os
import shutil
from pathlib import Path

from fleet_commands import list_states, run_fleet, send_config
from mesh import Node, Site
from programs import wait_until

SWITCH = ["switch", "--rejoin-timeout", 8]


def write_wifi_plan(directory: Path, pole: Node, channel: int) -> None:
    """Writes those files of a provisioned pole that `fleet send --wifi` reads."""
    directory /= pole.label
    directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(pole.config["site_certificate"], directory)
    shutil.copy(pole.config["key"].with_suffix(".cert"), directory / "pole.cert")
    (directory / "radio.conf").write_text(f"ap0_channel={channel}\n")
    (directory / "ridgecastd.toml").write_text(f"cache_mb = 1\naccess_mbps = {channel}\n")


def read_radio_settings(pole: Node) -> str | None:
    path = pole.config["data_directory"] / "radio.conf"
    return path.read_text() if path.exists() else None


def test_overrides_and_wifi_settings_are_shown_kept_rolled_back_and_repaired(site: Site) -> None:
    operator, *poles = site.add_chain(2)
    poles[1].config["interfaces"].append({"name": "absent0", "link": "access"})
    site.start()
    plan = site.directory / "poles"
    write_wifi_plan(plan, poles[0], 100)
    error = run_fleet(operator, "send", "--wifi", plan, expected_status=2)["error"]
    assert f"no radio.conf for {poles[1].label}" in error["message"]
    write_wifi_plan(plan, poles[1], 104)
    assert send_config(poles[0], "cache_mb = 99\n", "--wifi", plan)["changes"] == [
        "cache_mb: each pole's own -> 99",
        "Wi-Fi: new settings on 2 of the poles (pole-1, pole-2)",
    ]
    assert [read_radio_settings(pole) for pole in poles] == [None, None]
    run_fleet(poles[0], *SWITCH)
    first_settings = ["ap0_channel=100\n", "ap0_channel=104\n"]
    assert [read_radio_settings(pole) for pole in poles] == first_settings
    assert poles[1].get_status()["faces"][0]["properties"]["unicast_mbps"] == 104

    # The operator's node has not sent this release, so it fetches the configuration.
    status = operator.run_json("fleet", "status")
    assert status["active_config"] == "cache_mb = 99\n"
    assert status["active_wifi_poles"] == ["pole-1", "pole-2"]
    write_wifi_plan(plan, poles[1], 108)
    assert run_fleet(operator, "send", "--wifi", plan)["changes"] == [
        "Wi-Fi: new settings on 1 of the poles (pole-2)"
    ]
    assert send_config(operator, "tunnels = []")["changes"] == [
        "cache_mb: 99 -> each pole's own",
        "tunnels: each pole's own -> []",
    ]

    send_config(operator, "tunnels = []", "--wifi", plan)
    key_options = ["--key", site.key_directory / "site.key"]
    switch = operator.start_command("fleet", *SWITCH, "--trial-pole", "pole-2", *key_options)
    wait_until(lambda: read_radio_settings(poles[1]) == "ap0_channel=108\n", "the trial's settings")
    assert switch.wait(timeout=120) == 1
    assert [read_radio_settings(pole) for pole in poles] == first_settings

    poles[1].kill()
    (path,) = poles[1].config["data_directory"].glob("releases/1*/fleet.toml")
    path.write_text(path.read_text().replace("cache_mb = 99", "cache_mb = 98"))
    poles[1].start()
    assert poles[1].get_status()["cache_limit_bytes"] == 128 << 20
    assert read_radio_settings(poles[1]) is None
    wait_until(lambda: read_radio_settings(poles[1]) == first_settings[1], "the restaged release")
    wait_until(poles[1].is_listening, "the restarted pole")
    assert poles[1].get_status()["cache_limit_bytes"] == 99 << 20


def test_a_full_pole_evicts_withdrawn_video_for_a_release_but_never_custody(site: Site) -> None:
    publisher, *poles = site.add_chain()
    pole, disk = poles[-1], poles[-1].config["data_directory"]
    disk.mkdir()
    script = 'mount -t tmpfs -o size=64M tmpfs "$0" && exec "$@"'
    pole.command_prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(disk)]
    site.start()
    kept_digests = publisher.publish_clip("/hartwell/kept", "--duration", "2s")
    publisher.publish_clip("/hartwell/ended")
    publisher.wait_for_custody("/hartwell/ended")
    assert pole.process
    mount_point = Path(f"/proc/{pole.process.pid}/root{disk}")
    # The store refuses large writes that leave less than 25 MiB of this disk.
    (mount_point / "filler").write_bytes(bytes(shutil.disk_usage(mount_point).free - (25 << 20)))

    text = f"# {os.urandom(15_000).hex()}"
    refused = send_config(publisher, text, expected_status=1)
    assert "is full" in refused["poles"][-1]["error"]
    publisher.run_command("withdraw", "/hartwell/ended", "--key", site.key_directory / "site.key")
    wait_until(
        lambda: list_states(publisher.run_json("fleet", "status")) == [("staged", 0)] * 3,
        "the full pole to stage the release",
    )
    for node in [publisher, *poles[:-1]]:
        node.kill()
    assert pole.fetch_digests("/hartwell/kept") == kept_digests
