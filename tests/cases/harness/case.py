"""The command line, isolation, exit statuses and waiting functions of a case script."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

EXIT_CORRECT, EXIT_FAULT, EXIT_SETUP_FAILURE = 0, 1, 2
ROOT_VARIABLE = "RIDGECAST_CASE_DIRECTORY"
PRINTED_LOG_COUNT, PRINTED_LOG_LINE_COUNT = 12, 8
START_TIME = time.monotonic()


class SetupError(Exception):
    """A precondition failed, so the run says nothing about the fault."""


def log_event(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def require_condition(value, description):
    """Returns `value`, or raises SetupError with `description` if it is false."""
    if not value:
        raise SetupError(description)
    return value


def wait_until(predicate, timeout_s=20, interval_s=0.2):
    """Returns the first true result of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if (remaining_s := deadline - time.monotonic()) <= 0:
            return None
        time.sleep(min(interval_s, remaining_s))
    return result


def wait_for_condition(predicate, timeout_s=30, description="the condition", interval_s=0.1):
    """Returns the first true result of `predicate`, or raises SetupError after `timeout_s`."""
    return require_condition(
        wait_until(predicate, timeout_s, interval_s),
        f"timeout_s={timeout_s} elapsed while waiting for {description}",
    )


def read_lines(path):
    return Path(path).read_text().splitlines()


def get_previous_checkout():
    path = require_condition(os.environ.get("PREVIOUS_CHECKOUT"), "PREVIOUS_CHECKOUT is not set")
    return Path(path).resolve()


def enter_namespaces():
    """Runs this program again in its own network, mount and PID namespaces, and returns only there.

    No other program can take a port in them. The program's processes, mounts, firewall rules and
    temporary files end with it.
    """
    if ROOT_VARIABLE in os.environ:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    command = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid"]
    command += ["--kill-child", "--mount-proc", *(["--map-root-user"] if os.geteuid() else [])]
    # The status 1 of a failed `unshare` would be taken for EXIT_FAULT.
    subprocess.run([*command, "true"], check=True)
    # The shell is process 1, and reaps orphans.
    command += ["sh", "-c", '"$@"; exit', "sh", sys.executable, "-B", *sys.argv]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="rc-", ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o1777)
        variables = {ROOT_VARIABLE: directory, "TMPDIR": directory}
        variables["PATH"] = os.environ["PATH"] + ":/usr/sbin:/sbin"
        status = subprocess.run(command, env=os.environ | variables).returncode
    require_condition(
        status in (EXIT_CORRECT, EXIT_FAULT, EXIT_SETUP_FAILURE), f"the script exited with {status}"
    )
    os._exit(status)


def print_daemon_logs():
    """Prints the end of the logs that were written last."""
    if root := os.environ.get(ROOT_VARIABLE):
        paths = [*Path(root).glob("*/*.log"), *Path(root).glob("*/hosts/*/log")]
        for path in sorted(sorted(paths, key=os.path.getmtime)[-PRINTED_LOG_COUNT:]):
            lines = path.read_text(errors="replace").splitlines()[-PRINTED_LOG_LINE_COUNT:]
            print(f"--- {path.relative_to(root)}", *(line[:240] for line in lines), sep="\n")


def format_fault(fault):
    if isinstance(fault, list):
        return "; ".join(map(str, fault))
    if isinstance(fault, str):
        return fault
    return " ".join(sys.modules["__main__"].__doc__.split("\n\n")[0].split())


def run_case(detect_fault, checkout_count=1):
    """Runs `detect_fault(checkout, is_control)` and exits. The last line of output is the reason.

    A false result means correct behaviour. A fault is a description, a list of descriptions, or
    True for the fault that the script's docstring describes. Any exception is a set-up failure.
    """
    status, reason = EXIT_SETUP_FAILURE, ""
    try:
        paths = [argument for argument in sys.argv[1:] if argument != "--control"]
        require_condition(
            len(paths) == checkout_count,
            f"usage: {sys.argv[0]} {'CHECKOUT ' * checkout_count}[--control]",
        )
        enter_namespaces()
        sys.stdout.reconfigure(line_buffering=True)
        checkout = Path(paths[-1]).resolve()
        os.chdir(os.environ[ROOT_VARIABLE])
        if fault := detect_fault(checkout, "--control" in sys.argv):
            status, reason = EXIT_FAULT, f"FAULT: {format_fault(fault)}"
        else:
            status, reason = EXIT_CORRECT, "OK"
    except BaseException as error:
        traceback.print_exc()
        reason = f"SET-UP FAILED: {type(error).__name__}: {error}"
    try:
        if status != EXIT_CORRECT:
            print_daemon_logs()
    finally:
        print(" ".join(reason.split()), flush=True)
        # A normal exit would wait for the threads of clients that are still blocked.
        os._exit(status)
