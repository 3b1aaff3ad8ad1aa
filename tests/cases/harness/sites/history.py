"""A site whose commands give JSON results, for histories of operations under faults."""

import contextlib
import json
import shutil
import subprocess
import time

from ..case import require_condition, wait_until
from ..site import Site


class HistorySite(Site):
    """`links` may be text such as "c1-p1 p1-p2". The daemons' logs are kept in `log_directory`."""

    cli_options = ("--json",)
    cli_timeout_s = 100
    control_timeout_s = 15
    status_timeout_s = 3
    http_timeout_s = 60

    def __init__(self, checkout, links, settings=None, mbps=50, log_directory=None):
        if isinstance(links, str):
            links = [tuple(link.split("-")) for link in links.split()]
        nodes = dict.fromkeys(node for link in links for node in link)
        self.log_directory, self.should_log_commands = log_directory, not log_directory
        super().__init__(checkout, nodes, links, settings, mbps)

    def __exit__(self, *_):
        super().__exit__()
        for node in self.nodes if self.log_directory else ():
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(self.get_log_path(node), self.log_directory)

    def prepare_config(self, node):
        with open(self.get_log_path(node), "a") as log:
            print(f"--- start at monotonic time {time.monotonic():.1f}", file=log)
        return super().prepare_config(node)

    def take_daemon(self, node):
        """`daemons` has only the nodes that should be running, so an exit there is a crash."""
        return self.daemons.pop(node)

    def finish_cli(self, process, is_quiet=False, timeout_s=None):
        """Also sets `result`, the JSON output, and `has_timed_out`. A timeout kills `process`."""
        process.has_timed_out, process.result = False, {}
        try:
            super().finish_cli(process, is_quiet, timeout_s)
        except subprocess.TimeoutExpired:
            process.has_timed_out = True
            process.kill()
            super().finish_cli(process, is_quiet)
        with contextlib.suppress(ValueError):
            process.result = json.loads(process.output)
        self.processes.remove(process)
        return process

    def wait_for_routes(self, *nodes, timeout_s=40):
        """Waits for routes between `nodes`, by default all running poles and publishers."""
        nodes = nodes or [node for node in self.daemons if self.get_role(node) != "phone"]

        def has_all_routes():
            statuses = [self.get_status(node) for node in nodes]
            return all(status.get("is_ready") for status in statuses) and all(
                {other["id"] for other in statuses}
                <= {status["id"], *(route["destination"] for route in status["routes"])}
                for status in statuses
            )

        require_condition(
            wait_until(has_all_routes, timeout_s), f"routes between {nodes} are incomplete"
        )
