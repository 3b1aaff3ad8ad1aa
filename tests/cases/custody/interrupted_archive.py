"""Leaves a FILE.partial in the directory `archive`, and runs `export --all` on it again."""
import glob
import json
import time

from harness.case import require_condition, wait_until

EXPORT_ARGUMENTS = ("export", "--all", "-o", "archive")


def format_current_time():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def interrupt_export(site, segment_count, *arguments):
    """Kills an export on p1 when its spool has `segment_count` segments and no file exists."""
    exporter = site.spawn_cli("p1", *EXPORT_ARGUMENTS, *arguments)
    pattern = "archive/*.partial/*.segment"
    has_segments = wait_until(lambda: len(glob.glob(pattern)) >= segment_count, 20, 0.001)
    exporter.kill()
    exporter.wait()
    require_condition(has_segments and not glob.glob("archive/*.mkv"), "an interrupted export")


def export_archive(site, *arguments):
    """Returns the exit status and the JSON result of an export on p1."""
    process = site.run_cli("p1", *EXPORT_ARGUMENTS, *arguments, "--json")
    return process.returncode, json.loads(process.output)


def wait_for_state(site, state):
    def has_state():
        return f" {state} " in site.run_cli("p1", "ls", "--all", is_quiet=True).output

    require_condition(wait_until(has_state, 60), f"a version in the state {state}")
