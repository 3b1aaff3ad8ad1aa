"""Runs each case script; see README.md. The scripts in open_bugs.toml are expected to fail."""

import contextlib
import os
import re
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

CASE_DIRECTORY = Path(__file__).parent
CHECKOUT = CASE_DIRECTORY.parents[1]
TOOL_NAMES = (
    "record_history.py",
    "record_core_history.py",
    "record_radio_history.py",
    "check_history.py",
)
OPEN_BUGS = tomllib.loads((CASE_DIRECTORY / "open_bugs.toml").read_text())
FAULT_STATUS = 1
SCRIPT_TIMEOUT_S = 900
REPORTED_LINE_COUNT = 12
NAME_FILTER = os.environ.get("RIDGECAST_TEST_FILTER", "")
DURATIONS_S = {
    name: int(seconds)
    for seconds, name in re.findall(
        r"^(\d+) (.*)", (CHECKOUT / "tests/durations.txt").read_text(), re.MULTILINE
    )
}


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
    names = [name for name in scripts if re.search(NAME_FILTER, name)]
    names.sort(key=lambda name: -DURATIONS_S.get(name, 0))
    return [pytest.param(scripts[name], id=name, marks=marks.get(name, ())) for name in names]


@pytest.mark.timeout(SCRIPT_TIMEOUT_S + 30)
@pytest.mark.parametrize("script", list_cases())
def test_case(script, capfd):
    process = subprocess.Popen(
        [script, CHECKOUT],
        stdin=subprocess.DEVNULL,
        stderr=subprocess.STDOUT,
        env={**os.environ, "PATH": f"/usr/bin:{os.environ['PATH']}"},
        start_new_session=True,
    )
    try:
        status = process.wait(SCRIPT_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        status = None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    output = capfd.readouterr().out
    print(output)
    last_lines = "\n".join(output.splitlines()[-REPORTED_LINE_COUNT:])
    if status == FAULT_STATUS:
        raise FaultShown(last_lines)
    if status != 0:
        cause = f"no exit in {SCRIPT_TIMEOUT_S} s" if status is None else f"exit status {status}"
        pytest.fail(f"{cause}\n{last_lines}", pytrace=False)
