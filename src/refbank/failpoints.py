"""Named crash points for fault tests."""

from __future__ import annotations

import os
import signal
from pathlib import Path

FAILPOINT_DIRECTORY_VARIABLE = "REFBANK_FAILPOINT_DIRECTORY"
_DIRECTORY = os.environ.get(FAILPOINT_DIRECTORY_VARIABLE)


def trigger_failpoint(name: str) -> None:
    """Signal this process if a test has armed `name`; do nothing outside fault tests.

    A test arms a failpoint by creating the file `<name>.kill` or `<name>.stop` in the directory
    that the environment variable names. The first process to reach the failpoint renames the
    file to `<name>.<pid>.triggered` and sends itself SIGKILL or SIGSTOP.
    """
    if _DIRECTORY is None:
        return
    for action, signal_number in (("kill", signal.SIGKILL), ("stop", signal.SIGSTOP)):
        try:
            armed_path = Path(_DIRECTORY, f"{name}.{action}")
            armed_path.rename(armed_path.with_suffix(f".{os.getpid()}.triggered"))
        except FileNotFoundError:
            continue
        os.kill(os.getpid(), signal_number)
