"""Checks a saved history: `python -m refbank.testing.history DIRECTORY`."""

from pathlib import Path

import msgspec
import typer

from refbank.testing.history.checker import PUBLICATION_LIMIT_SECONDS, check_history
from refbank.testing.history.events import read_history


def check_directory(
    history_directory: Path, publication_limit_seconds: float = PUBLICATION_LIMIT_SECONDS
) -> None:
    """Check the history files in a directory; exit with status 1 on a violation."""
    report = check_history(read_history(history_directory), publication_limit_seconds)
    print(msgspec.json.format(msgspec.json.encode(report)).decode())
    raise typer.Exit(1 if report.violations else 0)


if __name__ == "__main__":
    typer.run(check_directory)
