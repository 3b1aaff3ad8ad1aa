"""The parts of the test runner that could hide a failure or cause one."""

import socket
import subprocess
import sys
from pathlib import Path

import pytest

from mesh import Site, parse_address
from programs import ROOT, run_program

FAILING_MODULE = """
import pytest

@pytest.fixture(scope="module")
def guest():
    assert False, "booting\\n" * 500 + "1 of 2 poles to go"

@pytest.fixture
def daemon():
    yield
    raise RuntimeError("the daemon has crashed")

def test_first_user(guest): pass
def test_second_user(guest): pass
def test_teardown(daemon): pass
def test_count(): assert len("abc") == 4
def test_correct(): pass
"""


def run_stage(directory: Path, *command: object) -> None:
    """Records `command` in `directory` as scripts/test does."""
    with (directory / "output.log").open("w") as log:
        status = subprocess.call(list(map(str, command)), stdout=log, stderr=log, cwd=directory)
    (directory / "result").write_text(f"{status} 1\n")


def run_ctest_stage(directory: Path, test_file: str) -> None:
    (directory / "CTestTestfile.cmake").write_text(test_file)
    run_stage(directory, "ctest", "--output-junit", directory / "ctest.xml")


def format_pytest_test(directory: Path, module: str, source: str) -> str:
    (directory / f"{module}.py").write_text(source)
    return f"add_test({module} {sys.executable} -m pytest -v --junitxml {module}.xml {module}.py)\n"


def get_failure_report(directory: Path) -> str:
    result = run_program(ROOT / "scripts/report_tests.py", directory, expected_status=1)
    return result.stdout.split("== failures")[1]


def test_each_failed_assertion_and_fixture_is_reported(tmp_path: Path) -> None:
    run_ctest_stage(
        tmp_path,
        format_pytest_test(tmp_path, "test_failing", FAILING_MODULE)
        + format_pytest_test(tmp_path, "test_import", "import absent_module")
        + format_pytest_test(tmp_path, "test_abort", "import os\ndef test_exit(): os._exit(3)"),
    )
    report = get_failure_report(tmp_path)
    for expected_text in [
        "test_failing::test_first_user",
        "test_failing::test_second_user",
        "test_failing::test_teardown",
        "RuntimeError: the daemon has crashed",
        "test_failing::test_count",
        "assert 3 == 4",
        "No module named 'absent_module'",
        "test_abort.py::test_exit",
    ]:
        assert expected_text in report
    assert report.count("\n    1 of 2 poles to go") == 1
    assert "test_correct" not in report and len(report.splitlines()) < 60


@pytest.mark.parametrize(
    "command, expected_text",
    [
        ('sh -c "echo a.cpp:7: Failure; echo Expected: 3; seq 99; exit 1"', "Expected: 3"),
        ('sh -c "kill -SEGV $$"', "SegFault"),
        ("absent-program", "Not Run"),
    ],
)
def test_a_failed_cpp_test_is_reported(tmp_path: Path, command: str, expected_text: str) -> None:
    run_ctest_stage(tmp_path, f"add_test(link.Frame.Parses {command})")
    report = get_failure_report(tmp_path)
    assert "link.Frame.Parses" in report and expected_text in report


def test_a_stage_passes_only_if_it_has_run_with_status_0(tmp_path: Path) -> None:
    assert "did not run" in get_failure_report(tmp_path)
    run_stage(tmp_path, "sh", "-c", "echo the last line; exit 3")
    assert "the last line" in get_failure_report(tmp_path)
    run_ctest_stage(tmp_path, "add_test(passing true)")
    assert "1 passed, 0 failed" in run_program(ROOT / "scripts/report_tests.py", tmp_path).stdout


@pytest.mark.parametrize("options", [[], ["--idle"]])
def test_a_session_passes_on_the_exit_status(options: list[str]) -> None:
    script = ROOT / "scripts/run-in-session"
    run_program(script, *options, "sh", "-c", "exit 7", expected_status=7)


def test_a_session_and_its_children_end_with_the_caller() -> None:
    # `; true` keeps each shell from replacing itself with its command.
    script = '"$0" sh -c \'tail -f "$0"; true\' "$0"; true'
    command = ["sh", "-c", script, str(ROOT / "scripts/run-in-session")]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as caller:
        assert caller.stdout and caller.stdout.readline()
        caller.kill()
        # The pipe ends once each process that inherited it has exited.
        caller.communicate(timeout=60)


@pytest.mark.parametrize("socket_type", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_a_site_holds_its_port_while_no_daemon_runs(site: Site, socket_type: int) -> None:
    with socket.socket(type=socket_type) as other, pytest.raises(OSError, match="in use"):
        other.bind(("0.0.0.0", site.port))
    with socket.socket(type=socket_type) as daemon_socket:
        daemon_socket.bind(parse_address(site.allocate_address()))
