"""Named crash points for fault tests."""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

FAILPOINT_DIRECTORY_VARIABLE = "REFBANK_FAILPOINT_DIRECTORY"
# While a test holds it, the called node stores an upload even if the machine's load makes it slow.
FORWARDING_FAILPOINT = "slow-node-forwarding"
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


def is_failpoint_held(name: str) -> bool:
    return _DIRECTORY is not None and os.path.exists(Path(_DIRECTORY, f"{name}.wait"))


async def wait_at_failpoint(name: str) -> None:
    """Suspend only the calling task, for as long as a test holds `name`."""
    while is_failpoint_held(name):
        await asyncio.sleep(0.1)


@contextlib.contextmanager
def hold_failpoint(directory: Path, name: str) -> Iterator[None]:
    """For a test: suspend the tasks that reach `name` in processes that use `directory`."""
    (path := directory / f"{name}.wait").touch()
    try:
        yield
    finally:
        path.unlink()
