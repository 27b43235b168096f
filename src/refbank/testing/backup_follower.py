"""Runs `refbank backup --follow` for a test."""

from __future__ import annotations

import contextlib
import subprocess
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path

from refbank.errors import UnavailableError


@contextlib.contextmanager
def run_backup_follower(
    directory: Path | str, config_path: Path, environment: Mapping[str, str] | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    """Enter once the follower is registered. Leaving kills it, so it copies nothing more."""
    command = [sys.executable, "-m", "refbank", "backup", str(directory), "--follow"]
    command += ["--config", str(config_path)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            if not process.stdout.readline().startswith(b"Following"):
                raise UnavailableError(f"the follower exited with status={process.wait()}")
            yield process
        finally:
            process.kill()
