"""`refbank contributions`: the ledger, traceability and retraction."""

from __future__ import annotations

import operator
import sys
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import asdict
from typing import Annotated, Literal

import msgspec
import typer

from refbank.cli.lost_uploads import LostUploads
from refbank.cli.near_copies import warn_of_near_copies
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    VersionOption,
    open_client,
)
from refbank.cli.output import (
    create_progress,
    format_time,
    print_backup_state,
    print_fields,
    print_json,
    print_records,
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
from refbank.cli.undated_uploads import warn_of_undated_uploads
from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError, NotFoundError, RefbankError, UnavailableError
from refbank.protocol.decision_replies import RetractionReply
from refbank.protocol.ledger import ContributionRecord, Receipt, UnmatchedRetraction
from refbank.protocol.limits import validate_name
from refbank.protocol.selection import Selection

_SEARCH_SECONDS = 2.0  # for an ID in each other part type

application = typer.Typer()

ContributionArgument = Annotated[str, typer.Argument(help="ID from a receipt, `list` or `trace`.")]


def _print_record(record: ContributionRecord, as_json: bool) -> None:
    if as_json:
        print_json(record)
        return
    fields = msgspec.structs.asdict(record.receipt) | {
        "acknowledged_at": format_time(record.receipt.acknowledged_at),
        "version": record.version,
        "first_vector_id": record.first_vector_id,
        "residual_radius": record.residual_radius,
    }
    if record.novelty is not None:
        fields |= msgspec.structs.asdict(record.novelty)
    if record.retraction is not None:
        fields |= msgspec.structs.asdict(record.retraction) | {
            "retracted_at": format_time(record.retraction.retracted_at),
            "retracted_version": record.retracted_version,
        }
    if record.withdrawals:
        fields["withdrawn_row_count"] = len({i for w in record.withdrawals for i in w.row_indices})
        fields["withdrawn_version"] = record.withdrawn_version
    if record.origin is not None:
        approved_at = record.origin.approved_at
        fields |= msgspec.structs.asdict(record.origin)
        fields["approved_at"] = approved_at and format_time(approved_at)
    print_fields(fields)


def _get_novelty_key(record: ContributionRecord) -> tuple[bool, float]:
    has_rows = not record.retraction and len(record.withdrawn_vector_ids) < record.receipt.row_count
    return has_rows, record.novelty.max_distance if record.novelty else -1.0


@application.command("list")
def list_contributions(
    part_type: PartTypeArgument,
    version: VersionOption = None,
    station_id: Annotated[str | None, typer.Option(help="Only this station's.")] = None,
    since: SinceOption = None,
    sort: Annotated[
        Literal["ledger", "novelty"],
        typer.Option(help="Ledger order, or the largest distance first and retracted ones last."),
    ] = "ledger",
    limit: Annotated[int | None, typer.Option(min=1, help="Show only the first ones.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List a version's contributions, each with its distances to the bank that it joined."""
    if station_id is not None:
        validate_name(station_id, "station_id")
    with open_client(config) as client:
        records = client.list_contributions(
            part_type,
            version,
            station_id=station_id,
            since=parse_selection(None, since, None).since,
            limit=limit if sort == "ledger" else None,
        )
    if sort == "novelty":
        records.sort(key=_get_novelty_key, reverse=True)
    if as_json:
        print_json(records[:limit])
        return
    print_records(
        {
            "Contribution": lambda r: r.receipt.contribution_id,
            "Station": lambda r: r.receipt.station_id,
            "Acknowledged": lambda r: format_time(r.receipt.acknowledged_at),
            "Rows": lambda r: r.receipt.row_count,
            "Version": lambda r: r.version,
            "Median": lambda r: r.novelty and r.novelty.median_distance,
            "Max": lambda r: r.novelty and r.novelty.max_distance,
            "Uncovered": lambda r: r.novelty and f"{r.novelty.uncovered_fraction:.1%}",
            "Retracted": lambda r: r.retraction is not None,
            "Withdrawn": lambda r: len(r.withdrawn_vector_ids),
        },
        records[:limit],
    )


@application.command("show")
def show_contribution(
    part_type: PartTypeArgument,
    contribution_id: ContributionArgument,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Show one contribution, published or not."""
    with open_client(config) as client:
        _print_record(client.get_contribution(part_type, contribution_id), as_json)


@application.command("parts")
def list_parts(
    part_type: PartTypeArgument,
    contribution_id: ContributionArgument,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List the approved parts behind a contribution or a held upload, with their image links."""
    with open_client(config) as client:
        held = {item.contribution_id: item for item in client.list_held_contributions(part_type)}
        approvals = client.list_approvals(
            held.get(contribution_id) or client.get_contribution(part_type, contribution_id).receipt
        )
    if as_json:
        print_json(approvals)
        return
    print_records(
        {
            "Batch": lambda a: a.batch_id,
            "Part": lambda a: a.part_id,
            "Approved": lambda a: a.approved_at and format_time(a.approved_at),
            "Operator": lambda a: a.operator,
            "Image": lambda a: a.image_url,
        },
        approvals,
    )


@application.command("trace")
def trace_vector(
    part_type: PartTypeArgument,
    vector_id: Annotated[int, typer.Argument(min=0, help="A nearest row from `refbank score`.")],
    from_quorum: Annotated[
        bool, typer.Option(help="Without a quorum, a recent retraction may be missing.")
    ] = True,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Show the contribution, station, approval batch, part and patch behind a bank row."""
    with open_client(config) as client:
        try:
            record = client.trace_vector(part_type, vector_id, from_quorum=from_quorum)
        except UnavailableError as error:
            if not from_quorum:
                raise
            raise UnavailableError(f"{error}; --no-from-quorum reads one node's record") from error
    _print_record(record, as_json)


def _print_selected(records: Sequence[ContributionRecord], as_json: bool) -> None:
    """Print one line for each part type and station."""
    if as_json:
        print_json(records)
        return
    groups: dict[tuple[str, str], list[Receipt]] = {}
    for receipt in (record.receipt for record in records):
        groups.setdefault((receipt.part_type, receipt.station_id), []).append(receipt)
    print_records(
        {
            "Part type": lambda g: g[0].part_type,
            "Station": lambda g: g[0].station_id,
            "Contributions": len,
            "Rows": lambda g: sum(receipt.row_count for receipt in g),
            "First": lambda g: format_time(min(receipt.acknowledged_at for receipt in g)),
            "Last": lambda g: format_time(max(receipt.acknowledged_at for receipt in g)),
        },
        [groups[key] for key in sorted(groups)],
    )


def _find_selected(
    client: Client, names: Sequence[str], selection: Selection, lost: LostUploads
) -> list[ContributionRecord]:
    """Return the matching contributions whose vectors the head or the tail still has."""
    options = asdict(selection)
    records = [record for name in names for record in client.find_contributions(name, **options)]
    if held_count := sum(len(client.list_held_contributions(name, **options)) for name in names):
        print(
            f"note: {held_count} matching uploads are held, and stay so; see `refbank review`",
            file=sys.stderr,
        )
    warn_of_undated_uploads(client, names, selection)
    lost.print_notes()
    if not records and not lost.names:
        raise NotFoundError("no acknowledged contribution matches the station and time range")
    return [record for record in records if record.retracted_version is None]


def _read_reply(
    client: Client, part_type: str, contribution_id: str, is_backed_up: bool | None
) -> RetractionReply:
    record = client.get_contribution(part_type, contribution_id)
    return RetractionReply(**msgspec.structs.asdict(record), is_backed_up=is_backed_up)


def _wait_until_retracted(
    client: Client, records: Sequence[RetractionReply]
) -> list[RetractionReply]:
    ids_by_part_type = defaultdict(list)
    for receipt in (record.receipt for record in records):
        ids_by_part_type[receipt.part_type].append(receipt.contribution_id)
    with create_progress() as progress:
        task = progress.add_task("Merging", total=len(records))
        for part_type, ids in ids_by_part_type.items():
            client.wait_until_retracted(
                part_type, ids, on_progress=lambda *_: progress.advance(task)
            )
    warn_of_near_copies(client, ids_by_part_type)
    return [
        _read_reply(client, r.receipt.part_type, r.receipt.contribution_id, r.is_backed_up)
        for r in records
    ]


def _check_unmatched_id(client: Client, part_type: str, contribution_id: str) -> None:
    """Refuse an ID that is evidently not a lost contribution's, but a mistake.

    IDs are hashes, so two of them agree in half of their digits only if one is mistyped.
    """
    known_ids = [record.receipt.contribution_id for record in client.find_contributions(part_type)]
    prefix = f"nothing is retracted: part_type={part_type!r} has no contribution {contribution_id}"
    for key in known_ids:
        if key != contribution_id and 2 * sum(map(operator.eq, key, contribution_id)) >= len(key):
            raise NotFoundError(f"{prefix}; did you mean {key}?")
    for name in list_part_type_names(client, None):
        try:
            if name != part_type:
                client.get_contribution(name, contribution_id, timeout_seconds=_SEARCH_SECONDS)
                break
        except RefbankError:
            continue
    else:
        return
    raise NotFoundError(f"{prefix}, but part_type={name!r} has")


def _print_unmatched(unmatched: UnmatchedRetraction, as_json: bool) -> None:
    if as_json:
        print_json(unmatched)
        return
    print(
        f"The retraction is unmatched: {unmatched.part_type} has no contribution "
        f"{unmatched.retraction.contribution_id}, so check the ID. If a restore or a recovery has "
        "lost that contribution, it is retracted as soon as its station resends it."
    )


@application.command("retract")
def retract_contributions(
    reason: Annotated[str, typer.Option(help="Recorded in the ledger with your name.")],
    part_type: OptionalPartTypeArgument = None,
    contribution_id: Annotated[
        str | None, typer.Argument(help="ID from a receipt, `list` or `trace`.")
    ] = None,
    station_id: StationOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    yes: YesOption = False,
    wait: Annotated[bool, typer.Option(help="Wait for the version without the vectors.")] = True,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Remove vectors from all later versions. This cannot be undone.

    Name one contribution, or select all of a station or a time range, published or not.
    """
    selection = parse_selection(station_id, since, until)
    if (contribution_id is None) == (selection == Selection()):
        raise InvalidInputError(
            "select the contributions in one way: a part type and a contribution ID; or "
            "--station-id, --since and --until"
        )
    with open_client(config) as client:
        if part_type is not None and contribution_id is not None:
            result = client.retract_contribution(part_type, contribution_id, reason=reason)
            if isinstance(result, UnmatchedRetraction):
                _check_unmatched_id(client, part_type, contribution_id)
            print_backup_state([result.is_backed_up])
            if isinstance(result, UnmatchedRetraction):
                _print_unmatched(result, as_json)
            else:
                _print_record(
                    _wait_until_retracted(client, [result])[0] if wait else result, as_json
                )
            return
        names, ids_by_part_type = list_part_type_names(client, part_type), defaultdict(list)
        lost = LostUploads(client, names, selection)
        selected = _find_selected(client, names, selection, lost)
        if (selected or lost.names) and not yes:
            print_preview(_print_selected, selected, as_json)
            confirm_action(f"retract these {len(selected)} contributions")
        receipts = (record.receipt for record in (*selected, *lost.retract_uploads(reason)))
        for receipt in dict.fromkeys(receipts):
            ids_by_part_type[receipt.part_type].append(receipt.contribution_id)
        records = [
            record
            for name, contribution_ids in ids_by_part_type.items()
            for record in client.retract_contributions(name, contribution_ids, reason=reason)
            if isinstance(record, ContributionRecord)
        ]
        states = [client.wait_until_backed_up(n) for n in lost.names if n not in ids_by_part_type]
        print_backup_state([*states, *(record.is_backed_up for record in records)])
        if lost.names and not ids_by_part_type:
            lost.check_station_pattern()
        if wait:
            records = _wait_until_retracted(client, records)
    if as_json:
        print_json(records)
    elif records:
        if yes:
            _print_selected(records, as_json)
        print(f"\nRetracted {len(records)} contributions.")
    elif lost.names:
        print("The ledger has no matching contribution that is still to be retracted.")
    else:
        print("Every matching contribution is already retracted.")


@application.command("withdraw")
def withdraw_approval(
    part_type: PartTypeArgument,
    vector_id: Annotated[int, typer.Argument(min=0, help="Any bank row of the approved part.")],
    reason: Annotated[str, typer.Option(help="Recorded in the ledger with your name.")],
    yes: YesOption = False,
    wait: Annotated[bool, typer.Option(help="Wait for the version without the rows.")] = True,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Remove the rows of one approval batch from all later versions. This cannot be undone."""
    with open_client(config) as client:
        found = client.find_approval(part_type, vector_id)
        if not found.contributions:
            raise NotFoundError(f"every contribution with the batch of {vector_id=} is retracted")
        subject = f"{found.row_count} rows that station {found.station_id} sent"
        if (approval := found.approval) is not None:
            subject += f" from batch {approval.batch_id}"
            subject += f" (part {approval.part_id!r})" if approval.part_id else ""
        if not yes:
            confirm_action(f"withdraw the {subject}")
        contribution_ids = client.withdraw_approval(part_type, vector_id, reason=reason)
        print_backup_state([is_backed_up := contribution_ids.is_backed_up])
        records = [_read_reply(client, part_type, key, is_backed_up) for key in contribution_ids]
        if wait:
            records = _wait_until_retracted(client, records)
    if approval is None:
        print(
            "note: the upload does not name its batches, so only this row is withdrawn. A Station "
            "withdraws the rest of the batch in its next sync.",
            file=sys.stderr,
        )
    elif approval.identity is None:
        print(
            "note: the upload names only the batch's number, so only its rows in this contribution "
            "are withdrawn. Its Station withdraws any others in its next sync.",
            file=sys.stderr,
        )
    if as_json:
        print_json(records)
    else:
        print(f"Withdrew {subject}, in {len(records)} contributions.")


@application.command("unmatched")
def list_unmatched_retractions(
    part_type: PartTypeArgument, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """List the retractions of contributions that a restore lost, and that nobody has resent."""
    with open_client(config) as client:
        unmatched = client.list_unmatched_retractions(part_type)
    if as_json:
        print_json(unmatched)
        return
    print_records(
        {
            "Contribution": lambda r: r.contribution_id,
            "Retracted": lambda r: format_time(r.retracted_at),
            "By": lambda r: r.retracted_by,
            "Reason": lambda r: r.reason,
        },
        [item.retraction for item in unmatched],
    )


@application.command("stations")
def list_stations(
    part_type: PartTypeArgument, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """Show when each station last contributed."""
    with open_client(config) as client:
        stations = client.list_stations(part_type)
    if as_json:
        print_json(stations)
        return
    print_records(
        {
            "Station": lambda s: s.station_id,
            "Contributions": lambda s: s.contribution_count,
            "Last sequence": lambda s: s.last_sequence,
            "Last acknowledged": lambda s: format_time(s.last_acknowledged_at),
        },
        stations,
    )
