#!/usr/bin/python3 -B
"""DIR6, DIR10: after "--erase destroys every copy", a pole's files no longer have the video.

Trigger: the files are read 15 s after the erasure and a clean stop. Control: the files are those
of a pole that took no custody, which shows that matches are not chance.
"""
import glob
import pathlib
import signal
import time
from harness.case import require_condition, run_case
from harness.sites.directory import DirectorySite

NAME = "/h/replay/incident"


def detect_fault(checkout, is_control):
    with DirectorySite(
        checkout, ["crew", "p1", "p2", "p3", "p4"], settings={"p4": "custody_mb=0"}
    ) as site:
        site.start_nodes()
        site.publish_clip("crew", NAME, duration_s=10)
        site.run_checked("p1", "get", NAME, "--raw", "layers")
        layers = [path.read_bytes() for path in pathlib.Path("layers").glob("*.layer*")]
        samples = require_condition(
            [
                layer[offset : offset + 32]
                for layer in layers
                for offset in range(2000, len(layer) - 100, 9000)
            ],
            "the layers are too short",
        )
        site.run_checked("p1", "withdraw", NAME, "--erase", "--yes")
        time.sleep(15)
        pole = "p4" if is_control else "p1"
        site.stop_nodes(pole, signal_number=signal.SIGTERM)
        contents = b"".join(
            pathlib.Path(path).read_bytes() for path in glob.glob(f"{pole}/store.db*")
        )
        match_count = sum(sample in contents for sample in samples)
        return (
            [f"{pole}/store.db has {match_count} of {len(samples)} samples of the erased clip"]
            if match_count
            else []
        )


run_case(detect_fault)
