#!/usr/bin/python3
"""Summarises a run of scripts/test, and exits with status 1 unless each stage has passed."""

import argparse
import re
import sys
import textwrap
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

DURATION_PATH = Path(__file__).parents[1] / "tests/durations.txt"
DURATION_HEADER = (
    "# Seconds and name of each long test, from scripts/report_tests.py --durations.\n"
)
MIN_LISTED_DURATION_S = 10
MAX_EXCERPT_LINES = 16
MAX_LINE_LENGTH = 400
# The first line of a report by GoogleTest, a sanitizer, a compiler or clang-tidy.
ERROR_PATTERN = re.compile(r"^.*(: Failure$|ERROR: \w+Sanitizer|\berror: )", re.MULTILINE)
COLOR_PATTERN = re.compile(r"\x1b\[[0-9;]*m")


@dataclass
class TestResult:
    name: str
    duration_s: float
    outcome: str
    message: str = ""


def shorten_text(text: str) -> str:
    """Keeps the first and the last lines of `text`, and the start of each."""
    lines = [line[:MAX_LINE_LENGTH] for line in text.splitlines() if line.strip()]
    if len(lines) > MAX_EXCERPT_LINES:
        lines[MAX_EXCERPT_LINES // 2 : -MAX_EXCERPT_LINES // 2] = ["..."]
    return "\n".join(lines)


def extract_error(output: str) -> str:
    """Returns the first error report in `output`, or else its last lines."""
    output = COLOR_PATTERN.sub("", output)
    if match := ERROR_PATTERN.search(output):
        lines = output[match.start() :].split("\n[  FAILED  ]")[0].splitlines()[:MAX_EXCERPT_LINES]
    else:
        lines = output.splitlines()[-MAX_EXCERPT_LINES:]
    return shorten_text("\n".join(lines))


def parse_pytest_case(case: ElementTree.Element) -> TestResult:
    name = f"{case.attrib['classname'].split('.')[-1]}::{case.attrib['name']}"
    messages = []
    # An <error> comes from the collection, or from a fixture's setup or teardown.
    for problem in [*case.findall("failure"), *case.findall("error")]:
        traceback = problem.text or ""
        assertion = re.findall(r"^(?:>|E(?= )) *(.*)", traceback, re.MULTILINE)
        locations = re.findall(r"^(\S+\.py:\d+):", traceback, re.MULTILINE)
        messages.append(
            shorten_text("\n".join(assertion) or traceback or problem.attrib["message"])
        )
        if locations:
            messages.append(f"{problem.tag} at {' > '.join(locations)}")
    outcome = "failed" if messages else "passed" if case.find("skipped") is None else "skipped"
    return TestResult(name, float(case.attrib["time"]), outcome, "\n".join(messages))


def parse_ctest_case(case: ElementTree.Element, log: str) -> TestResult:
    result = TestResult(case.attrib["name"], float(case.attrib["time"]), "passed")
    if case.attrib["status"] == "run":
        return result
    # CTest also uses <skipped> for a test whose program is missing.
    is_skipped = case.attrib["status"] == "disabled" or "SKIP_" in case[0].get("message", "")
    result.outcome = "skipped" if is_skipped else "failed"
    # Only the log tells a timeout, a crash and an open bug's test that has passed from a failure.
    reason = re.search(rf"#\d+: {re.escape(result.name)} \.*(.*?)( +[\d.]+ sec)?$", log, re.M)
    error = extract_error(case.findtext("system-out", ""))
    result.message = f"{reason[1].replace('***', ' ').strip()}\n{error}" if reason else error
    return result


def read_report(path: Path) -> list[TestResult]:
    cases = ElementTree.parse(path).iter("testcase")
    if path.name != "ctest.xml":
        return list(map(parse_pytest_case, cases))
    log = path.with_name("output.log").read_text(errors="replace")
    return [parse_ctest_case(case, log) for case in cases]


def read_test_results(stage_directory: Path) -> list[TestResult]:
    """Replaces a CTest test that is a pytest module by its tests, if they explain its result."""
    reports = {path.stem: read_report(path) for path in stage_directory.glob("*.xml")}
    results = [result for name in reports.keys() - {"ctest"} for result in reports[name]]
    for result in reports.get("ctest", []):
        outcomes = {test.outcome for test in reports.get(result.name, [])}
        if not outcomes or (result.outcome == "failed" and "failed" not in outcomes):
            results.append(result)
    return sorted(results, key=lambda result: result.name)


def print_summary(stage_directories: list[Path]) -> bool:
    """Returns whether each stage has passed."""
    outcome_counts: Counter[str] = Counter()
    names_by_message = defaultdict(list)
    print("== summary")
    for directory in stage_directories:
        stage, result_path = directory.name, directory / "result"
        if not result_path.exists():
            print(f"{stage}: NOT RUN")
            names_by_message["The stage did not run."].append(stage)
            continue
        exit_status, duration_s = map(int, result_path.read_text().split())
        results = read_test_results(directory)
        outcome_counts.update(result.outcome for result in results)
        failures = [result for result in results if result.outcome == "failed"]
        for failure in failures:
            names_by_message[failure.message].append(f"{stage}: {failure.name}")
        if exit_status != 0 and not failures:
            output = (directory / "output.log").read_text(errors="replace")
            names_by_message[extract_error(output)].append(f"{stage}: exit status {exit_status}")
        print(f"{stage}: {'FAILED' if exit_status or failures else 'passed'} in {duration_s} s")
    if outcome_counts:
        print(", ".join(f"{outcome_counts[key]} {key}" for key in ("passed", "failed", "skipped")))
    if names_by_message:
        print(f"== failures (full logs: {stage_directories[0].parent})")
    for message, names in names_by_message.items():
        print(*(f"FAILED {name}" for name in names), textwrap.indent(message, "    "), sep="\n")
    return not names_by_message


def write_durations(stage_directories: list[Path]) -> None:
    """Updates the tests that CTest or pytest-xdist has scheduled. The longer of two runs counts."""
    durations: dict[str, int] = defaultdict(int)
    for directory in stage_directories:
        for path in [*directory.glob("ctest.xml"), *directory.glob("cases.xml")]:
            for result in read_report(path):
                name = re.sub(r"^test_cases::test_case\[(.*)]$", r"\1", result.name)
                durations[name] = max(durations[name], round(result.duration_s))
    for seconds, name in re.findall(r"^(\d+) (.*)", DURATION_PATH.read_text(), re.MULTILINE):
        durations.setdefault(name, int(seconds))
    lines = [
        f"{seconds} {name}\n"
        for name, seconds in sorted(durations.items())
        # A name with a space ends with a parameter's bytes, which differ between runs.
        if seconds >= MIN_LISTED_DURATION_S and " " not in name
    ]
    DURATION_PATH.write_text(DURATION_HEADER + "".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stage_directories", nargs="+", type=Path, help="out/test-logs/STAGE")
    parser.add_argument("--durations", action="store_true", help="update tests/durations.txt")
    arguments = parser.parse_args()
    if arguments.durations:
        write_durations(arguments.stage_directories)
    elif not print_summary(arguments.stage_directories):
        sys.exit(1)


if __name__ == "__main__":
    main()
