"""`refbank verdicts`: counts and lists the verdicts of a part type's stations."""

from __future__ import annotations

import contextlib
import enum
import sys
from collections.abc import Callable, Iterable
from typing import Annotated, Any

import msgspec
import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    open_client,
)
from refbank.cli.output import format_time, format_value, print_json, print_records
from refbank.cli.selection import SinceOption, StationOption, UntilOption, parse_selection
from refbank.errors import InvalidInputError
from refbank.protocol.csv_records import encode_csv
from refbank.protocol.limits import validate_name
from refbank.protocol.verdicts import (
    DEFAULT_QUERY_SECONDS,
    GROUP_KEYS,
    CountRow,
    FleetVerdict,
    Outcome,
)

application = typer.Typer()

CsvOption = Annotated[bool, typer.Option("--csv", help="Print CSV for spreadsheets.")]
OutcomeOption = Annotated[Outcome | None, typer.Option(help="Only this outcome.")]
PartIdOption = Annotated[str | None, typer.Option(help="Only this part.")]
VersionFilterOption = Annotated[int | None, typer.Option(min=1, help="Only this version.")]
_Key = enum.StrEnum("_Key", GROUP_KEYS)  # type: ignore[misc]

_PARTIAL_WARNING = (
    "warning: no majority of the part type's storage nodes has answered, so the result may be "
    "INCOMPLETE, and may not name every station"
)

VERDICT_COLUMNS: dict[str, Callable[[Any], object]] = {
    "Inspected": lambda verdict: format_time(verdict.inspected_at),
    "Part": lambda verdict: verdict.part_id,
    "Outcome": lambda verdict: verdict.outcome,
    "Version": lambda verdict: verdict.version,
    "Score": lambda verdict: verdict.score,
    "Threshold": lambda verdict: verdict.threshold,
    "Reason": lambda verdict: verdict.reason,
}
_KEY_COLUMNS: dict[str, tuple[str, Callable[[CountRow], object]]] = {
    "hour": ("Hour", lambda row: format_time(row.hour)),
    "version": ("Version", lambda row: row.version),
    "site": ("Plant", lambda row: row.site),
    "station_id": ("Station", lambda row: row.station_id),
}


def check_formats(as_json: bool, as_csv: bool) -> None:
    if as_json and as_csv:
        raise InvalidInputError("pass either --json or --csv")


def print_csv(record_type: type[msgspec.Struct], records: Iterable[msgspec.Struct]) -> None:
    sys.stdout.flush()
    sys.stdout.buffer.write(encode_csv(record_type, records))
    sys.stdout.buffer.flush()


@application.command("counts")
def print_counts(
    part_type: PartTypeArgument,
    by: Annotated[
        list[_Key] | None,
        typer.Option(help="Group by this; repeat it for several.", show_default="version"),
    ] = None,
    since: SinceOption = None,
    until: UntilOption = None,
    version: VersionFilterOption = None,
    site: Annotated[str | None, typer.Option(help="Only this plant.")] = None,
    station_id: Annotated[str | None, typer.Option(help="Only this station.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
    as_csv: CsvOption = False,
) -> None:
    """Show the passes and rejects that the stations have reported in the last 90 days."""
    check_formats(as_json, as_csv)
    selection = parse_selection(None, since, until)
    keys = [key for key in GROUP_KEYS if key in (by or [_Key("version")])]
    with open_client(config) as client:
        counts = client.count_verdicts(
            part_type,
            group_by=keys,
            since=selection.since,
            until=selection.until,
            version=version,
            site=site,
            station_id=station_id and validate_name(station_id, "station_id"),
        )
    if as_json:
        print_json(counts)
    elif as_csv:
        print_csv(CountRow, counts.rows)
    else:
        columns = dict(_KEY_COLUMNS[key] for key in keys) | {
            "Passed": lambda row: row.pass_count,
            "Failed": lambda row: row.fail_count,
            "Not inspected": lambda row: row.not_inspected_count,
            "Reject rate": lambda row: None if (r := row.reject_rate) is None else f"{r:.2%}",
        }
        print_records(columns, counts.rows)
    if counts.details_since is not None:
        print(
            f"warning: hours before {format_time(counts.details_since)} are missing; they have "
            "only totals by plant, and by version",
            file=sys.stderr,
        )
    if counts.restored_at is not None:
        print(
            f"warning: counts from before the restore at {format_time(counts.restored_at)} may be "
            "missing, since a backup has none; pass a later --since, or use `verdicts list`",
            file=sys.stderr,
        )
    for key, error in counts.station_errors.items():
        print(format_value(f"warning: the counts of {key} may be short: {error}"), file=sys.stderr)
    if counts.is_partial:
        print(_PARTIAL_WARNING, file=sys.stderr)
    if counts.is_partial or counts.details_since is not None or counts.restored_at is not None:
        raise typer.Exit(1)


@application.command("list")
def list_verdicts(
    part_type: PartTypeArgument,
    version: VersionFilterOption = None,
    outcome: OutcomeOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    part_id: PartIdOption = None,
    station_pattern: StationOption = None,
    timeout_seconds: Annotated[
        float, typer.Option(help="Longest wait for the stations.")
    ] = DEFAULT_QUERY_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
    as_csv: CsvOption = False,
) -> None:
    """Ask the stations for their stored verdicts, and name those that do not answer in full.

    The exit status is 1 if the list may be incomplete, or if no station matches.
    """
    check_formats(as_json, as_csv)
    selection = parse_selection(station_pattern, since, until)
    with open_client(config) as client:
        if sys.stderr.isatty():
            print("The stations answer after their next report, within a minute.", file=sys.stderr)
        listing = client.list_verdicts(
            part_type,
            version=version,
            outcome=outcome,
            since=selection.since,
            until=selection.until,
            part_id=part_id,
            station_pattern=station_pattern or "*",
            timeout_seconds=timeout_seconds,
        )
    if as_json:
        print_json(listing)
    elif as_csv:
        print_csv(FleetVerdict, listing.verdicts)
    else:
        columns = {"Station": lambda verdict: verdict.station_id} | VERDICT_COLUMNS
        print_records(columns, listing.verdicts)
        print()
    with contextlib.redirect_stdout(sys.stderr if as_json or as_csv else sys.stdout):
        count, missing_count = len(listing.stations), len(listing.missing_station_ids)
        print(
            f"{len(listing.verdicts)} verdicts. {count - missing_count} of {count} stations have "
            f"answered in full{', so the list may be INCOMPLETE:' if missing_count else '.'}"
        )
        for item in listing.stations:
            if item.error is not None:
                counts = f"{item.verdict_count} listed, {item.reported_count} reported"
                print(format_value(f"  {item.station_id} ({counts}): {item.error}"))
        if listing.restored_at is not None:
            print(
                "A station that the backup does not list, and that has been closed since the "
                f"restore of {format_time(listing.restored_at)}, is not named. Ask it on its PC."
            )
    if listing.is_partial:
        print(_PARTIAL_WARNING, file=sys.stderr)
    elif not listing.stations:
        message = f"error: no station of {part_type} matches {station_pattern or '*'!r}"
        print(message, file=sys.stderr)
    if listing.missing_station_ids or listing.is_partial or not listing.stations:
        raise typer.Exit(1)
