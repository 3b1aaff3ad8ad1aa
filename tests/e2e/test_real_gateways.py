"""Checks `emulate --real-gateways`, on one host and on several."""

import json
import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

import pytest
from mesh import Site
from programs import BIN, SAMPLE_VIDEO, run_program, run_ridgecast, wait_until

POLES = "relays.grid = { columns = 4, rows = 2, spacing_m = 40, jitter_m = 0 }\n"
# The pages walk from the first column of poles to the last.
SITE = f"""
{POLES}
[[cameras]]
name = "/site/live"
position = [0, 20]
input = "{SAMPLE_VIDEO}"
preset = "light"

[[audience]]
name = "walking"
count = 8
area = {{ center = [0, 20], radius_m = 15 }}
speed_mps = 10
move_to = {{ at_s = 9, center = [120, 20], radius_m = 15 }}
watch = ["/site/live"]
start_s = [3, 4]

[[audience]]
name = "app"
count = 1
client = "node"
area = {{ center = [120, 20], radius_m = 10 }}
watch = ["/site/live"]
start_s = [3, 4]
"""
POWER_LOSS = '[[faults]]\naction = "kill"\ntarget.poles = ["pole-2"]\nat_s = 6\nfor_s = 3\n'
# Sends 500 kB from the address of pole 0 to that of a phone, and prints the seconds that it takes.
TRANSFER_SCRIPT = """
import socket, threading, time
server = socket.create_server(("10.0.0.1", 81))
client = socket.create_connection(("10.0.0.1", 81), source_address=("10.255.0.1", 0))
sender = server.accept()[0]
start = time.monotonic()
threading.Thread(target=sender.sendall, args=[bytes(500_000)]).start()
assert len(client.makefile("rb").read(500_000)) == 500_000
print(time.monotonic() - start)
"""


def start_hosts(
    site: Site, directory: Path, scenario_text: str, host_count: int, last_seed: int = 1
) -> list[subprocess.Popen[Any]]:
    """Starts the command once for each host, whose output directory is `directory`/INDEX."""
    scenario = directory / "scenario.toml"
    scenario.write_text(scenario_text)
    addresses = ",".join(site.allocate_address() for _ in range(host_count))
    hosts = []
    for index in range(host_count):
        command = ["unshare", "--map-root-user", BIN / "ridgecast", "emulate", scenario]
        command += ["--real-gateways", "--output", directory / str(index)]
        command += ["--seed", str(last_seed if index == host_count - 1 else 1)]
        if host_count > 1:
            command += ["--hosts", addresses, "--host-index", str(index)]
        hosts.append(
            site.start_process(
                *command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
        )
    return hosts


def wait_for_run_start(output_directory: Path) -> None:
    history = output_directory / "history/events.jsonl"
    wait_until(lambda: history.exists() and history.stat().st_size, "the run to start", 300)


@pytest.mark.parametrize("host_count", [1, 3])
def test_pages_get_the_published_bytes_at_each_end_of_their_walk(
    host_count: int, site: Site, tmp_path: Path
) -> None:
    hosts = start_hosts(site, tmp_path, f"duration_s = 30\n{SITE}{POWER_LOSS}", host_count)
    outputs = [host.communicate(timeout=400)[0] for host in hosts]
    assert (tmp_path / "0/report.html").exists(), outputs
    assert all(host.returncode == 0 for host in hosts[1:]), outputs
    summary = json.loads((tmp_path / "0/summary.json").read_text())
    # The poles, the camera and the app have daemons, and the pages share at most one for each host.
    assert 10 < summary["process_count"] <= 12
    assert summary["host_drop_count"] == 0
    assert summary["violations"]["integrity"] == summary["violations"]["layer_order"] == 0

    lines = (tmp_path / "0/history/events.jsonl").read_text().splitlines()
    events = sorted(map(json.loads, lines), key=itemgetter("time"))
    published_digests = {
        digest
        for event in events
        if event["type"] == "segment_published"
        for digest in (event["digests"][0], event.get("thinned_digest"))
    }
    current_poles = {}
    serving_columns = defaultdict(set)
    for event in events:
        if event["type"] == "pole_selected":
            current_poles[event["node"]] = event["pole"]
        elif event["type"] == "segment_received":
            assert event["digests"][0] in published_digests
            serving_columns[event["node"]].add(current_poles[event["node"]] % 4)
    *page_columns, app_columns = (serving_columns[node] for node in sorted(current_poles))
    assert len(page_columns) == 8 and all({0, 3} <= columns for columns in page_columns)
    assert app_columns
    assert sum(event["type"] == "node_started" and event["node"] == 2 for event in events) == 2
    if host_count > 1:
        assert (tmp_path / "1/nodes/pole-0").exists() and (tmp_path / "2/nodes/pole-3").exists()


def test_access_link_is_no_faster_than_its_radio(site: Site, tmp_path: Path) -> None:
    scenario_text = "duration_s = 600\nradio.access.unicast_mbps = 2\n"
    start_hosts(site, tmp_path, scenario_text + POLES, 1)
    wait_for_run_start(tmp_path / "0")
    process_id = (tmp_path / "0/nodes/pole-0/ridgecastd.pid").read_text().strip()
    prefix = ["nsenter", "--user", "--net", "--preserve-credentials", "--target", process_id]
    seconds = float(run_program(*prefix, sys.executable, "-c", TRANSFER_SCRIPT).stdout)
    assert seconds > 500_000 * 8 / 2e6


def test_stalled_crowd_process_makes_the_run_invalid(site: Site, tmp_path: Path) -> None:
    [host] = start_hosts(site, tmp_path, f"duration_s = 6\n{SITE}", 1)
    wait_for_run_start(tmp_path / "0")
    process_id = int((tmp_path / "0/nodes/.crowds/0/ridgecast.pid").read_text())
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(1)
    os.kill(process_id, signal.SIGCONT)
    assert "NOT VALID" in host.communicate(timeout=300)[0]
    assert json.loads((tmp_path / "0/summary.json").read_text())["longest_stall_ms"] > 500


def test_host_that_leaves_ends_the_run_on_the_others(site: Site, tmp_path: Path) -> None:
    hosts = start_hosts(site, tmp_path, "duration_s = 600\n" + POLES, 3)
    wait_for_run_start(tmp_path / "0")
    hosts[2].kill()
    assert "host 2 has left the run" in hosts[0].communicate(timeout=60)[0]
    assert "host 0 has left the run" in hosts[1].communicate(timeout=60)[0]
    assert hosts[0].returncode == hosts[1].returncode == 1


def test_hosts_with_different_seeds_refuse_to_start(site: Site, tmp_path: Path) -> None:
    for host in start_hosts(site, tmp_path, POLES, 2, last_seed=2):
        assert "has another scenario, seed or option" in host.communicate(timeout=60)[0]
        assert host.returncode == 2


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("", "/site/live has no 'input'"),
        ("--gateway pole-0=127.0.0.1:0", "--gateway cannot be combined"),
        ("--strategy cdn", "no real gateway"),
        ("--hosts 127.0.0.1:1 --host-index 0", "at least two addresses"),
        ("--hosts 127.0.0.1:1,127.0.0.1:2 --host-index 2", "--hosts has 2 addresses"),
        (f"--hosts 127.0.0.1,127.0.0.2 --host-index 0 --footage {SAMPLE_VIDEO}", "HOST:PORT"),
    ],
)
def test_bad_arguments_name_their_cause(arguments: str, cause: str, tmp_path: Path) -> None:
    scenario = tmp_path / "scenario.toml"
    camera = 'cameras = [{ name = "/site/live", position = [0, 20] }]'
    scenario.write_text(f"duration_s = 2\n{camera}\n{POLES}")
    command = ["emulate", scenario, "-o", tmp_path / "out", "--real-gateways", *arguments.split()]
    assert cause in run_ridgecast(*command, expected_status=2).stderr
