"""Results go to standard output and progress to standard error. No text is parsed as markup."""

from __future__ import annotations

import contextlib
import json
import os
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar

import msgspec
from rich import progress
from rich.console import Console

from refbank.protocol.decision_replies import combine_backup_states

T = TypeVar("T")


def format_value(value: object) -> str:
    """Format one table cell. Control characters are escaped, so a terminal never runs them."""
    if value is None:
        return "-"
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, float):
        return f"{value:.6g}"
    if isinstance(value, list | tuple):
        return ", ".join(map(format_value, value)) or "-"
    return "".join(c if c.isprintable() else ascii(c)[1:-1] for c in str(value))


def format_time(unix_seconds: float | None) -> str | None:
    if unix_seconds is None:
        return None
    try:
        return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    except (ValueError, OverflowError, OSError):  # A station may have sent any number.
        return f"{unix_seconds!r} (not a time in Unix seconds)"


def print_json(value: object) -> None:
    """Print `value` on one line. NaN becomes null."""
    try:
        encoded = msgspec.json.encode(value)
    except UnicodeEncodeError:  # A path that is not UTF-8 has surrogates, which `json` escapes.
        encoded = json.dumps(msgspec.to_builtins(value)).encode()
    sys.stdout.flush()
    sys.stdout.buffer.write(encoded + b"\n")
    sys.stdout.buffer.flush()


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. Cells are never truncated or wrapped, so that IDs can be copied."""
    lines = [list(columns), *([format_value(value) for value in row] for row in rows)]
    widths = [max(map(len, cells)) for cells in zip(*lines, strict=True)]
    for cells in lines:
        print("  ".join(map(str.ljust, cells, widths)).rstrip())


def print_records(columns: Mapping[str, Callable[[T], object]], records: Iterable[T]) -> None:
    """Print a table with one row for each record; `columns` maps headings to getters."""
    print_table(list(columns), ([get(record) for get in columns.values()] for record in records))


def print_fields(fields: Mapping[str, object]) -> None:
    width = max(map(len, fields))
    for name, value in fields.items():
        print(f"{name:{width}}  {format_value(value)}")


def print_backup_state(states: Iterable[bool | None]) -> None:
    """Say whether a backup has a command's decisions, unless the cluster has never had one."""
    if (is_backed_up := combine_backup_states(states)) is not None:
        warning = (
            "warning: this decision applies, but it is not backed up, so a restore would undo it; "
            "run `refbank backup`, and see `refbank status`"
        )
        print("This decision is backed up." if is_backed_up else warning, file=sys.stderr)


def redirect_summary(*output_paths: Path | None) -> contextlib.AbstractContextManager[object]:
    """Print to standard error if one of `output_paths` is the file or pipe of standard output."""
    for path in filter(None, output_paths):
        with contextlib.suppress(OSError):  # Standard output may have no descriptor.
            is_same_file = os.path.samestat(path.stat(), os.fstat(sys.stdout.fileno()))
            if is_same_file and not path.is_char_device():
                return contextlib.redirect_stdout(sys.stderr)
    return contextlib.nullcontext()


def create_progress() -> progress.Progress:
    """Return transient progress bars, shown only if standard error is a terminal."""
    return progress.Progress(
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        progress.TaskProgressColumn(),
        progress.TimeElapsedColumn(),
        console=Console(stderr=True, markup=False, highlight=False),
        transient=True,
        redirect_stdout=sys.stdout.isatty(),
        disable=not sys.stderr.isatty(),
    )
