"""Runs each case script; see README.md. The scripts in open_bugs.toml are expected to fail."""

import contextlib
import os
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

CASE_DIRECTORY = Path(__file__).parent
CHECKOUT = CASE_DIRECTORY.parents[1]
TOOL_NAMES = ("record_history.py", "record_core_history.py", "check_history.py")
OPEN_BUGS = tomllib.loads((CASE_DIRECTORY / "open_bugs.toml").read_text())
FAULT_STATUS = 1
SCRIPT_TIMEOUT_S = 900


class FaultShown(Exception):
    """The script exited with FAULT_STATUS. Any other failure is never an expected one."""


def list_cases():
    scripts = {
        f"{path.parent.name}/{path.stem}": path
        for path in sorted(CASE_DIRECTORY.glob("*/*.py"))
        if os.access(path, os.X_OK) and path.name not in TOOL_NAMES
    }
    marks = {}
    for group, options in {
        "failing": {"strict": True},
        "intermittent": {"strict": False},
        "manual": {"run": False},
    }.items():
        for name in OPEN_BUGS[group]:
            assert name in scripts, f"open_bugs.toml lists {name}, which is not a script"
            marks[name] = pytest.mark.xfail(
                reason=f"open bug: {name}", raises=FaultShown, **options
            )
    return [
        pytest.param(path, id=name, marks=marks.get(name, ())) for name, path in scripts.items()
    ]


@pytest.mark.timeout(SCRIPT_TIMEOUT_S + 30)
@pytest.mark.parametrize("script", list_cases())
def test_case(script):
    process = subprocess.Popen(
        [script, CHECKOUT],
        stdin=subprocess.DEVNULL,
        env={**os.environ, "PATH": f"/usr/bin:{os.environ['PATH']}"},
        start_new_session=True,
    )
    try:
        status = process.wait(SCRIPT_TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    if status == FAULT_STATUS:
        raise FaultShown(script.name)
    assert status == 0, "the script's set-up failed"
