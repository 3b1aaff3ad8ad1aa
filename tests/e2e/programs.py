"""Runs the built programs, which are in $RIDGECAST_BIN or build/bin."""

import hashlib
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("RIDGECAST_BIN", ROOT / "build/bin"))
# 8 s of 720p video with sound, from Debian's forensics-samples-files.
SAMPLE_VIDEO = Path("/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4")

Value = TypeVar("Value")


def run_program(
    *arguments: object, expected_status: int | None = 0, timeout: float = 300
) -> subprocess.CompletedProcess[str]:
    """Runs a command and, unless `expected_status` is None, checks its exit status."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout
    )
    message = f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    assert expected_status in (None, result.returncode), message
    return result


def run_ridgecast(
    *arguments: object, expected_status: int | None = 0, timeout: float = 300
) -> subprocess.CompletedProcess[str]:
    return run_program(
        BIN / "ridgecast", *arguments, expected_status=expected_status, timeout=timeout
    )


def run_ridgecast_json(*arguments: object, expected_status: int | None = 0) -> Any:
    return json.loads(run_ridgecast(*arguments, "--json", expected_status=expected_status).stdout)


def wait_until(get_value: Callable[[], Value], description: str, timeout: float = 60) -> Value:
    """Returns the first true result of `get_value`, or fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting for {description}"
        time.sleep(0.1)
    return value


def read_daemon_state(node_directory: Path) -> str:
    """Returns "starting", "running", "stopped" or "ended" for a node of `ridgecast emulate`.

    Concurrent tests reuse a process identifier within seconds, so a process whose working directory
    is not `node_directory` counts as another one. A zombie has no working directory.
    """
    try:
        if not (process_id := (node_directory / "ridgecastd.pid").read_text().strip()):
            return "starting"
        if Path(f"/proc/{process_id}/cwd").readlink() != node_directory.resolve():
            return "ended"
        code = Path(f"/proc/{process_id}/stat").read_text().split()[2]
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return "ended"
    return "stopped" if code == "T" else "running"


def list_layer_digests(directory: Path) -> str:
    """Returns the SHA-256 listing of the files that `ridgecast get --raw` wrote to `directory`."""
    return "".join(
        f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.name}\n"
        for path in sorted(directory.glob("*.layer?"))
    )


def count_video_frames(path: Path) -> int:
    """Decodes `path` with stock FFmpeg, which must report no error."""
    options = (
        "-v error -select_streams v -count_frames -show_entries stream=nb_read_frames -of json"
    )
    result = run_program("ffprobe", *options.split(), path)
    assert result.stderr == ""
    return int(json.loads(result.stdout)["streams"][0]["nb_read_frames"])
