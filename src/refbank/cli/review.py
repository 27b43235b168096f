"""`refbank review`: lists, approves and rejects the uploads that screening has held."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable, Sequence
from dataclasses import asdict
from typing import Annotated, TypeVar

import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import create_progress, format_time, print_json, print_records
from refbank.cli.selection import (
    OptionalPartTypeArgument,
    SinceOption,
    StationOption,
    UntilOption,
    YesOption,
    confirm_action,
    list_part_type_names,
    parse_selection,
)
from refbank.client.calls.ledger import PUBLICATION_TIMEOUT_SECONDS
from refbank.client.selection import Selection
from refbank.client.sync_client import Client
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.ledger import Receipt
from refbank.protocol.reviews import HeldContribution

Outcome = TypeVar("Outcome", Receipt, HeldContribution)

application = typer.Typer()

IdsArgument = Annotated[list[str] | None, typer.Argument(help="IDs from `refbank review list`.")]
AllOption = Annotated[bool, typer.Option("--all", help="Select every held upload.")]


def _list_held(
    client: Client, part_type: str | None, selection: Selection
) -> list[HeldContribution]:
    return [
        held
        for name in list_part_type_names(client, part_type)
        for held in client.list_held_contributions(name, **asdict(selection))
    ]


def _print_held(held: Sequence[HeldContribution], as_json: bool) -> None:
    if as_json:
        print_json(held)
    elif not held:
        print("No held upload matches.")
    else:
        print_records(
            {
                "Part type": lambda h: h.part_type,
                "Contribution": lambda h: h.contribution_id,
                "Station": lambda h: h.station_id,
                "Held": lambda h: format_time(h.held_at),
                "Rows": lambda h: h.row_count,
                "Reason": lambda h: h.reason,
            },
            held,
        )


def _check_selection(
    contribution_ids: Sequence[str] | None, selection: Selection, select_all: bool
) -> None:
    if [bool(contribution_ids), selection != Selection(), select_all].count(True) != 1:
        raise InvalidInputError(
            "select the uploads in one way: a part type and contribution IDs; --station-id, "
            "--since and --until; or --all"
        )


def _decide_uploads(
    uploads: Sequence[tuple[str, str]],
    decide: Callable[[str, str], Outcome],
    verb: str,
    as_json: bool,
) -> None:
    """Call `decide` for each (part type, contribution ID), and print what was decided.

    An upload that is decided otherwise, or too costly to merge, does not stop the others.
    """
    outcomes: list[Outcome] = []
    try:
        with create_progress() as progress:
            for part_type, contribution_id in progress.track(uploads, description=verb):
                try:
                    outcomes.append(decide(part_type, contribution_id))
                except (ConflictError, InvalidInputError, NotFoundError) as error:
                    if len(uploads) == 1:
                        raise
                    print(f"error: {error}", file=sys.stderr)
    finally:
        if as_json and (outcomes or not uploads):
            print_json(outcomes)
        elif outcomes:
            print_records(
                {
                    "Part type": lambda o: o.part_type,
                    verb: lambda o: o.contribution_id,
                    "Station": lambda o: o.station_id,
                    "Rows": lambda o: o.row_count,
                },
                outcomes,
            )
        elif not uploads:
            print("No held upload matches.")
    if len(outcomes) < len(uploads):
        raise typer.Exit(1)


@application.command("list")
def list_held_contributions(
    part_type: OptionalPartTypeArgument = None,
    station_id: StationOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List the uploads that await a review, each with the reason why it was held."""
    selection = parse_selection(station_id, since, until)
    with open_client(config) as client:
        _print_held(_list_held(client, part_type, selection), as_json)


@application.command("approve")
def approve_contributions(
    part_type: OptionalPartTypeArgument = None,
    contribution_ids: IdsArgument = None,
    station_id: StationOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    select_all: AllOption = False,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="Limit for each approval, which waits for a full backlog.")
    ] = PUBLICATION_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Acknowledge held uploads, so that the next version lists them."""
    selection = parse_selection(station_id, since, until)
    _check_selection(contribution_ids, selection, select_all)
    with open_client(config) as client:
        if part_type is not None and contribution_ids:
            uploads = [(part_type, contribution_id) for contribution_id in contribution_ids]
        else:
            held = _list_held(client, part_type, selection)
            uploads = [(item.part_type, item.contribution_id) for item in held]
        approve = functools.partial(client.approve_contribution, timeout_seconds=timeout_seconds)
        _decide_uploads(uploads, approve, "Approved", as_json)


@application.command("reject")
def reject_contributions(
    part_type: OptionalPartTypeArgument = None,
    contribution_ids: IdsArgument = None,
    station_id: StationOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    select_all: AllOption = False,
    reason: Annotated[str | None, typer.Option(help="Reported to the station.")] = None,
    yes: YesOption = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Delete held uploads. Their stations quarantine the patches. This cannot be undone."""
    selection = parse_selection(station_id, since, until)
    _check_selection(contribution_ids, selection, select_all)
    with open_client(config) as client:
        if part_type is not None and contribution_ids:
            uploads = [(part_type, contribution_id) for contribution_id in contribution_ids]
        else:
            held = _list_held(client, part_type, selection)
            uploads = [(item.part_type, item.contribution_id) for item in held]
            if held and not yes:
                _print_held(held, as_json)
                confirm_action(f"reject these {len(held)} uploads")
        reject = functools.partial(client.reject_contribution, reason=reason)
        _decide_uploads(uploads, reject, "Rejected", as_json)
