"""A camera records out of range while its key is revoked or expires. Its daemon restarts in range
with a new key, and Ctrl-C follows. In the control the old key stays valid.
"""
import os
import signal
import time

from harness.case import log_event, require_condition, wait_until
from harness.credentials import shorten_certificate
from harness.sites.directory import DirectorySite

NAME = "/h/live/main"


def run_renewal(checkout, is_control, should_revoke):
    with DirectorySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        if not should_revoke:
            shorten_certificate("camera")
        site.start_nodes()
        publisher = site.start_feed("camera", NAME)
        old_name = site.wait_for_acknowledgements("camera", NAME, 3)["stream"]["versioned_name"]
        site.partition_nodes("camera")
        if not is_control:
            revocation = ("revoke", "keys/camera.cert", "--keep-before", "now")
            site.run_checked("p1", *(revocation if should_revoke else ("set-time",)))
        time.sleep(24)
        recorded_count = site.get_publication("camera", NAME)["segment_count"]
        site.run_checked(None, "key", "publisher", "camera-2", "/h", is_quiet=True)
        site.stop_nodes("camera", signal_number=signal.SIGTERM)
        for suffix in ("key", "cert"):
            os.replace(f"keys/camera-2.{suffix}", f"keys/camera.{suffix}")
        site.heal_partitions()
        site.start_nodes("camera")
        require_condition(
            wait_until(lambda: len(site.list_states("p1")) == 2 or publisher.poll() is not None),
            "no new version",
        )
        time.sleep(12)
        publisher.send_signal(signal.SIGINT)
        has_exited = wait_until(lambda: publisher.poll() is not None, 40)
        if not has_exited:
            publisher.kill()
        exit_status = site.finish_cli(publisher).returncode
        log_event([{**item, "stream": None} for item in site.get_status("camera")["publications"]])
        counts = {
            name: site.get_reply("p1", "resolve_name", name=name, timeout=3)["result"][
                "segment_count"
            ]
            for name in site.list_states("p1")
        }
        unserved = site.list_unserved_segments("p1", old_name, recorded_count)
        log_event("recorded before the restart:", recorded_count, "listed:", counts)
        if not has_exited:
            return [f"publish still waits 40 s after Ctrl-C, for segments {unserved}"]
        if exit_status == 0 and unserved:
            return [f"publish exited with 0; segments {unserved} of {old_name} are not served"]
        return []
