"""Options that select contributions by station and time, and the confirmation of a selection."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable
from datetime import datetime
from typing import Annotated, TypeVar

import typer

from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError
from refbank.protocol.selection import Selection

T = TypeVar("T")

OptionalPartTypeArgument = Annotated[
    str | None, typer.Argument(help="Name of the part type.", show_default="all part types")
]
StationOption = Annotated[
    str | None,
    typer.Option("--station-id", help="Station ID, or a quoted pattern such as 'p07-*'."),
]
SinceOption = Annotated[
    str | None, typer.Option(help="Start of the time range, such as 2027-01-08T06:00Z.")
]
UntilOption = Annotated[str | None, typer.Option(help="End of the time range, exclusive.")]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]


def _parse_time(text: str | None, option: str) -> float | None:
    """A time without a zone is refused, because a guess would select other contributions."""
    if text is None:
        return None
    try:
        moment: datetime | None = datetime.fromisoformat(text)
    except ValueError:
        moment = None
    if moment is None or moment.tzinfo is None:
        raise InvalidInputError(
            f"{option}={text!r:.80}; expected a date and time with its zone, such as "
            "2027-01-08T06:00Z or 2027-01-08T07:00+01:00"
        )
    return moment.timestamp()


def parse_selection(station_pattern: str | None, since: str | None, until: str | None) -> Selection:
    return Selection(station_pattern, _parse_time(since, "--since"), _parse_time(until, "--until"))


def list_part_type_names(client: Client, part_type: str | None) -> list[str]:
    if part_type is not None:
        return [part_type]
    return [item.name for item in client.list_part_types(from_quorum=True)]


def print_preview(print_items: Callable[[T, bool], None], items: T, as_json: bool) -> None:
    """With `as_json`, a result may follow at a terminal, and must be the only output."""
    if as_json and sys.stdin.isatty():
        with contextlib.redirect_stdout(sys.stderr):
            print_items(items, False)
    else:
        print_items(items, as_json)


def confirm_action(action: str) -> None:
    """Return if the user at a terminal confirms `action`, which the caller has previewed."""
    if not sys.stdin.isatty():
        raise InvalidInputError(f"nothing was changed; pass --yes to {action}")
    if not typer.confirm(f"\n{action[0].upper()}{action[1:]}? This cannot be undone", err=True):
        raise InvalidInputError("nothing was changed")
