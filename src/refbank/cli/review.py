"""`refbank review`: lists, approves and rejects the uploads that screening has held."""

from __future__ import annotations

import functools
import itertools
import sys
from collections.abc import Callable, Iterable, Sequence
from dataclasses import asdict
from typing import Annotated, TypeVar

import typer

from refbank.cli.near_copies import keep_near_copies, list_near_copies, warn_of_near_copies
from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, ReasonOption, open_client
from refbank.cli.output import (
    create_progress,
    format_time,
    print_backup_state,
    print_json,
    print_records,
    print_table,
)
from refbank.cli.selection import (
    OptionalPartTypeArgument,
    SinceOption,
    StationOption,
    UntilOption,
    YesOption,
    confirm_action,
    list_part_type_names,
    parse_selection,
    print_preview,
)
from refbank.client.calls.ledger import PUBLICATION_TIMEOUT_SECONDS
from refbank.client.sync_client import Client
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.decision_replies import RejectionReply
from refbank.protocol.ledger import Receipt
from refbank.protocol.reviews import HeldContribution
from refbank.protocol.selection import Selection

Outcome = TypeVar("Outcome", Receipt, RejectionReply)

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


def _format_ranges(numbers: Sequence[int]) -> str | None:
    """Format the ascending 1, 2, 3, 7 as 1-3,7."""
    groups = itertools.groupby(enumerate(numbers), lambda item: item[1] - item[0])
    runs = [[number for _, number in group] for _, group in groups]
    return ",".join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in runs) or None


def _list_recent_ids(reviews: Iterable[HeldContribution]) -> list[tuple[str, str, str]]:
    """Return the part type, station ID and contribution ID of each recent accepted upload."""
    return list(
        dict.fromkeys(
            (review.part_type, review.station_id, contribution_id)
            for review in reviews
            for contribution_id in review.recent_contribution_ids
        )
    )


def _print_recent(reviews: Sequence[HeldContribution]) -> None:
    if recent := _list_recent_ids(reviews):
        print("\nThe same stations' recent accepted uploads, which may have the same fault:")
        print_table(["Part type", "Station", "Contribution"], recent)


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
                "Batches": lambda h: _format_ranges(h.batch_ids),
                "Recently accepted": lambda h: len(h.recent_contribution_ids),
                "Reason": lambda h: h.reason,
            },
            held,
        )
        _print_recent(held)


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
) -> list[Outcome]:
    """Call `decide` for each (part type, contribution ID); print and return what was decided.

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
    return outcomes


def _offer_retraction(rejected: Sequence[HeldContribution], may_ask: bool) -> bool:
    """Return whether the user at a terminal wants the recent accepted uploads retracted."""
    count = len(_list_recent_ids(rejected))
    question = f"\nRetract these {count} accepted uploads too? This cannot be undone"
    if may_ask and sys.stdin.isatty() and typer.confirm(question, err=True):
        return True
    print(f"note: {count} recent uploads stay in the bank. To retract them, run:", file=sys.stderr)
    # A station's oldest held upload names the recent uploads of all its others.
    oldest = {(r.part_type, r.station_id): r for r in sorted(rejected, key=lambda r: -r.held_at)}
    for review in oldest.values():
        if review.recent_contribution_ids:
            arguments = f"{review.part_type} {review.contribution_id} --retract-recent"
            print(f"  refbank review reject {arguments}", file=sys.stderr)
    return False


def _retract_recent(
    client: Client, rejected: Sequence[HeldContribution], given_reason: str | None = None
) -> None:
    retracted_keys, states = set[tuple[str, str]](), list[bool | None]()
    for review in rejected:
        name, rejection = review.part_type, review.rejection
        ids = [i for i in review.recent_contribution_ids if (name, i) not in retracted_keys]
        reason = given_reason or f"the station's upload {review.contribution_id} was rejected"
        reason = (rejection and rejection.reason) or reason
        states += (r.is_backed_up for r in client.retract_contributions(name, ids, reason=reason))
        retracted_keys.update((name, contribution_id) for contribution_id in ids)
    print_backup_state(states)
    for name, contribution_id in retracted_keys:
        client.wait_until_retracted(name, contribution_id)
    print(f"Retracted {len(retracted_keys)} accepted uploads.", file=sys.stderr)
    warn_of_near_copies(client, (name for name, _ in retracted_keys))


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
    reason: ReasonOption = None,
    _yes: Annotated[bool, typer.Option("--yes", help="An approval never asks.")] = False,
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
        approve = functools.partial(
            client.approve_contribution, reason=reason, timeout_seconds=timeout_seconds
        )
        if len(_decide_uploads(uploads, approve, "Approved", as_json)) < len(uploads):
            raise typer.Exit(1)


@application.command("reject")
def reject_contributions(
    part_type: OptionalPartTypeArgument = None,
    contribution_ids: IdsArgument = None,
    station_id: StationOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    select_all: AllOption = False,
    reason: Annotated[str | None, typer.Option(help="Reported to the station.")] = None,
    retract_recent: Annotated[
        bool | None,
        typer.Option(
            "--retract-recent/--keep-recent",
            help="Also retract the stations' accepted uploads of the 24 hours before the hold.",
            show_default="ask at a terminal without --yes, otherwise keep",
        ),
    ] = None,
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
            if retract_recent and not held:
                raise NotFoundError(
                    "no held upload matches, so --retract-recent retracts nothing; name the "
                    "rejected upload's part type and ID, or use `refbank contributions retract`"
                )
            if held and not yes:
                print_preview(_print_held, held, as_json)
                confirm_action(f"reject these {len(held)} uploads")
            if retract_recent and _list_recent_ids(held):
                # First, since a repeated command would no longer select the rejected uploads.
                if not as_json:
                    _print_recent(held)
                _retract_recent(client, held, reason)
                retract_recent = False
        reject = functools.partial(client.reject_contribution, reason=reason)
        rejected = _decide_uploads(uploads, reject, "Rejected", as_json)
        print_backup_state(reply.is_backed_up for reply in rejected)
        if _list_recent_ids(rejected) and retract_recent is not False:
            if not as_json:
                _print_recent(rejected)
            if retract_recent or _offer_retraction(rejected, may_ask=not (yes or as_json)):
                _retract_recent(client, rejected)
    if len(rejected) < len(uploads):
        raise typer.Exit(1)


application.command("copies")(list_near_copies)
application.command("keep")(keep_near_copies)
