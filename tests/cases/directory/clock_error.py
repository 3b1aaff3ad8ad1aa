"""Starts processes with a wrong wall clock."""

import os
from pathlib import Path
from unittest import mock


def set_clock_error(error_s):
    """Returns a context in which new processes' wall clocks are `error_s` ahead."""
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": f"{error_s:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    return mock.patch.dict(os.environ, environment)
