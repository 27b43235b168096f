"""The near copies of removed rows: `refbank review copies` and `keep`, and a removal's note."""

from __future__ import annotations

import sys
from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec
import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    RequiredReasonOption,
    open_client,
)
from refbank.cli.output import print_json, print_records
from refbank.cli.selection import OptionalPartTypeArgument, YesOption, confirm_action, print_preview
from refbank.client.sync_client import Client
from refbank.errors import RefbankError
from refbank.protocol.reviews import NearCopy

_NOTE_TIMEOUT_SECONDS = 30.0


def _print_copies(copies: Sequence[tuple[str, NearCopy]], as_json: bool) -> None:
    """Each copy comes with its part type."""
    if as_json:
        print_json([{"part_type": name, **msgspec.structs.asdict(copy)} for name, copy in copies])
    elif not copies:
        print("No near copy awaits a review.")
    else:
        print_records(
            {
                "Part type": lambda item: item[0],
                "Contribution": lambda item: item[1].contribution_id,
                "Station": lambda item: item[1].station_id,
                "Vector ID": lambda item: str(item[1].vector_id),
                "Removed vector ID": lambda item: str(item[1].removed_vector_id),
                "Its station": lambda item: item[1].removed_station_id,
                "Distance": lambda item: item[1].distance,
            },
            copies,
        )


def _list_active_names(client: Client) -> list[str]:
    part_types = client.list_part_types(from_quorum=True)
    if retired := [item.name for item in part_types if item.is_retired]:
        print(f"note: retired part types are not searched: {', '.join(retired)}", file=sys.stderr)
    return [item.name for item in part_types if not item.is_retired]


def list_near_copies(
    part_type: OptionalPartTypeArgument = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List earlier near copies of removed rows, which may be the same defect."""
    with open_client(config) as client:
        names = [part_type] if part_type is not None else _list_active_names(client)
        copies = [(name, copy) for name in names for copy in client.list_near_copies(name)]
    _print_copies(copies, as_json)


def keep_near_copies(
    part_type: PartTypeArgument,
    contribution_id: Annotated[str, typer.Argument(help="ID from `refbank review copies`.")],
    reason: RequiredReasonOption,
    vector_ids: Annotated[
        list[int] | None,
        typer.Argument(
            help="The rows that you have reviewed.", show_default="all, unless the list has grown"
        ),
    ] = None,
    yes: YesOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Record that a contribution's near copies are normal. Parts may then pass on them."""
    with open_client(config) as client:
        if not vector_ids and not yes and sys.stdin.isatty():
            listed = client.list_near_copies(part_type)  # The client then names these.
            if own := [(part_type, c) for c in listed if c.contribution_id == contribution_id]:
                print_preview(_print_copies, own, as_json)
                confirm_action(f"keep these {len(own)} rows")
        copies = client.keep_near_copies(
            part_type, contribution_id, reason=reason, vector_ids=vector_ids or None
        )
    _print_copies([(part_type, copy) for copy in copies], as_json)


def warn_of_near_copies(client: Client, part_types: Iterable[str]) -> None:
    """Call it after a removal is published. A failed search does not fail that removal."""
    for name in sorted(set(part_types)):
        advice = f"see `refbank review copies {name}`"
        try:
            copies = client.list_near_copies(name, timeout_seconds=_NOTE_TIMEOUT_SECONDS)
        except RefbankError as error:
            print(f"note: near copies were not searched for ({error}); {advice}", file=sys.stderr)
            continue
        if station_ids := sorted({copy.station_id for copy in copies}):
            print(
                f"warning: {name} has near copies of removed rows, which await a review. "
                f"They come from {', '.join(station_ids)}; {advice}",
                file=sys.stderr,
            )
