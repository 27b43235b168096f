"""`refbank station`."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from refbank.cli import verdicts
from refbank.cli.options import JsonOption
from refbank.cli.output import (
    format_time,
    format_value,
    print_fields,
    print_json,
    print_records,
    redirect_summary,
)
from refbank.cli.selection import SinceOption, UntilOption, parse_selection
from refbank.client.calls.base import create_message
from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError, NotFoundError
from refbank.protocol.verdicts import VerdictFilter
from refbank.server.logs import configure_logging
from refbank.station.audit.explanation import CoveringPart, Explanation, explain_verdict
from refbank.station.audit.listing import (
    count_records,
    describe_page_gap,
    read_page,
    read_stored_extent,
)
from refbank.station.audit.records import VerdictRecord, validate_part_id
from refbank.station.audit.store import AUDIT_FILE_NAME, read_part_type, read_records
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.database import DATABASE_FILE_NAME, read_stored_properties
from refbank.station.inspection.calibration_export import export_to_file
from refbank.station.service.config import OTHER_PART_TYPES_DIRECTORY_NAME, read_service_config
from refbank.station.service.main import open_station, run_service
from refbank.system.files import check_file_owner, check_suffix

application = typer.Typer()

DEFAULT_STATION_CONFIG = Path("station.toml")
StationConfigOption = Annotated[
    Path,
    typer.Option("--config", "-c", envvar="REFBANK_STATION_CONFIG", help="The station.toml file."),
]
StateDirectoryOption = Annotated[
    Path | None, typer.Option(help="A Station's state directory, in place of --config.")
]
PartTypeOption = Annotated[
    str | None, typer.Option(help="Required if the station has other_part_types.")
]


def _select_directory(directories: dict[str, Path], part_type: str | None) -> Path:
    """As in the service's requests, none of several part types is the default."""
    if part_type is None and len(directories) == 1:
        return next(iter(directories.values()))
    if part_type is None or part_type not in directories:
        raise InvalidInputError(
            f"part_type={part_type!r:.200}; pass --part-type with one of {sorted(directories)}"
        )
    return directories[part_type]


def _find_directory(config: Path, state_directory: Path | None, part_type: str | None) -> Path:
    if state_directory is None:
        return _select_directory(read_service_config(config).list_state_directories(), part_type)
    paths = state_directory.glob(f"{OTHER_PART_TYPES_DIRECTORY_NAME}/*/{DATABASE_FILE_NAME}")
    directories = {path.parent.name: path.parent for path in paths}
    if not directories and part_type is None:
        return state_directory
    if (path := state_directory / DATABASE_FILE_NAME).exists():
        directories[read_stored_properties(path).part_type] = state_directory
    return _select_directory(directories, part_type)


@application.command("serve")
def serve_station(config: StationConfigOption = DEFAULT_STATION_CONFIG) -> None:
    """Run a Station behind a local HTTP API, with its own sync, until SIGTERM or SIGINT."""
    service_config = read_service_config(config)
    configure_logging(service_config.station_id, "station_id")
    run_service(service_config)


def _print_calibration(calibration: Calibration, as_json: bool) -> None:
    if as_json:
        print_json(calibration)
    else:
        print_fields(msgspec.structs.asdict(calibration))


@application.command("export-calibration")
def export_calibration(
    path: Annotated[Path, typer.Argument(help="The .zip file to write.")],
    config: StationConfigOption = DEFAULT_STATION_CONFIG,
    part_type: PartTypeOption = None,
    state_directory: StateDirectoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Save the calibration and the known defects. The station may be running, or gone."""
    check_suffix(path, ".zip")
    directory = _find_directory(config, state_directory, part_type)
    properties = read_stored_properties(directory / DATABASE_FILE_NAME)
    with redirect_summary(path):
        _print_calibration(export_to_file(directory, properties, path), as_json)


@application.command("import-calibration")
def import_calibration(
    path: Annotated[Path, typer.Argument(help="A file from export-calibration.")],
    allow_other_station: Annotated[
        bool, typer.Option("--allow-other-station", help="The same camera had another station ID.")
    ] = False,
    config: StationConfigOption = DEFAULT_STATION_CONFIG,
    part_type: PartTypeOption = None,
    as_json: JsonOption = False,
) -> None:
    """Continue a replaced PC's calibration. Stop the service first, or use PUT /v1/calibration."""
    service_config = read_service_config(config)
    directory = _select_directory(service_config.list_state_directories(), part_type)
    check_file_owner(directory / DATABASE_FILE_NAME)
    with (
        Client.from_config(service_config.client_config) as client,
        open_station(client, service_config, part_type) as station,
    ):
        station.wait_until_ready()
        calibration = station.import_calibration(path, allow_other_station=allow_other_station)
    _print_calibration(calibration, as_json)


@application.command("verdicts")
def list_verdicts(
    version: verdicts.VersionFilterOption = None,
    outcome: verdicts.OutcomeOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    part_id: verdicts.PartIdOption = None,
    limit: Annotated[int, typer.Option(min=1, help="Most verdicts to show.")] = 100,
    cursor: Annotated[int | None, typer.Option(min=1, help="Continue a listing.")] = None,
    config: StationConfigOption = DEFAULT_STATION_CONFIG,
    part_type: PartTypeOption = None,
    state_directory: StateDirectoryOption = None,
    as_json: JsonOption = False,
    as_csv: verdicts.CsvOption = False,
) -> None:
    """List this station's stored verdicts, newest first. The station may be running.

    The exit status is 1 if it has evicted or lost verdicts that the options select.
    """
    verdicts.check_formats(as_json, as_csv)
    directory = _find_directory(config, state_directory, part_type)
    if not (directory / DATABASE_FILE_NAME).exists() and not (directory / AUDIT_FILE_NAME).exists():
        raise InvalidInputError(f"state_directory={directory} has no station's state")
    times = parse_selection(None, since, until)
    selection = create_message(
        VerdictFilter,
        part_id=part_id,
        version=version,
        outcome=outcome,
        since=times.since,
        until=times.until,
    )
    page = read_page(directory, selection, limit, cursor)
    if as_json:
        print_json(page)
    elif as_csv:
        verdicts.print_csv(VerdictRecord, page)
    else:
        print_records(verdicts.VERDICT_COLUMNS, page)
    if page.next_cursor is not None:
        count, advice = count_records(directory, selection), f"--cursor {page.next_cursor}"
        print(f"These are {len(page)} of {count}; raise --limit, or pass {advice}", file=sys.stderr)
    if gap := describe_page_gap(page, selection, read_stored_extent(directory)):
        print(f"warning: this station's list may be INCOMPLETE: {gap}", file=sys.stderr)
        raise typer.Exit(1)


def _print_explanation(explanation: Explanation) -> None:
    record = explanation.verdict
    fields: dict[str, object] = {
        "Part": record.part_id,
        "Inspected": format_time(record.inspected_at),
        "Outcome": record.outcome,
        "Score": record.score,
        "Threshold": record.threshold,
        "Threshold capped": record.needs_recalibration,
        "Version": record.version,
        "Scored on": record.scoring,
        "Worst patch": record.worst_patch_index,
        "Nearest row": record.nearest_vector_id,
    }
    if (contribution := explanation.contribution) is not None:
        fields |= {
            "Row's station": contribution.receipt.station_id,
            "Row's contribution": contribution.receipt.contribution_id,
            "Row acknowledged": format_time(contribution.receipt.acknowledged_at),
        }
        if (origin := contribution.origin) is not None:
            fields |= {
                "Row's batch": origin.batch_id,
                "Row's part": origin.part_id,
                "Row's patch": origin.patch_index,
                "Row approved": format_time(origin.approved_at),
                "Row approved by": origin.operator,
                "Row's image": origin.image_url,
            }
        is_withdrawn = record.nearest_vector_id in contribution.withdrawn_vector_ids
        fields["Row removed since"] = is_withdrawn or contribution.retraction is not None
    elif explanation.trace_error is not None:
        fields["Row's origin"] = f"unknown: {explanation.trace_error}"
    print(format_value(explanation.summary))
    print_fields(fields)
    if record.outcome == "pass":
        _print_covering_parts(explanation)


def _print_covering_parts(explanation: Explanation) -> None:
    def get_origin(name: str) -> Callable[[CoveringPart], object]:
        return lambda part: getattr(part.contribution.origin, name, None)

    print("\nAn approved defect can cover other patches than the worst one.")
    if explanation.covering_parts:
        print("These parts cover the most unusual ones; look at each image before you withdraw it:")
        columns: dict[str, Callable[[CoveringPart], object]] = {
            "Part": get_origin("part_id"),
            "Station": lambda part: part.contribution.receipt.station_id,
            "Batch": get_origin("batch_id"),
            "Rows": lambda part: " ".join(map(str, part.vector_ids)),
            "Image": get_origin("image_url"),
        }
        print_records(columns, explanation.covering_parts)
    print("For the row of any patch, run `refbank score --json` on the part.")


@application.command("explain")
def explain_part(
    part_id: Annotated[str, typer.Argument(help="The part_id that the inspection was given.")],
    config: StationConfigOption = DEFAULT_STATION_CONFIG,
    part_type: PartTypeOption = None,
    state_directory: StateDirectoryOption = None,
    client_config: Annotated[
        Path | None,
        typer.Option(envvar="REFBANK_CONFIG", help="With --state-directory: to trace the row."),
    ] = None,
    limit: Annotated[int, typer.Option(min=1, help="Most verdicts to show, newest first.")] = 10,
    as_json: JsonOption = False,
) -> None:
    """Show why a part passed or failed, and who contributed the rows that decided it.

    The station may be running.
    """
    if state_directory is None:
        client_config = read_service_config(config).client_config
    state_directory = _find_directory(config, state_directory, part_type)
    if not state_directory.is_dir():
        raise InvalidInputError(f"state_directory={state_directory} is not a directory")
    path = state_directory / AUDIT_FILE_NAME
    records = read_page(state_directory, VerdictFilter(part_id=validate_part_id(part_id)), limit)
    if not records:
        oldest = read_records(path, None, 1, newest_first=False)
        extent = f"starts at {format_time(oldest[0].inspected_at)}" if oldest else "is empty"
        raise NotFoundError(f"{path} has no verdict for part_id={part_id!r}; the trail {extent}")
    # After a crash during the first verdict, only the crash log has a record.
    part_type = (
        read_part_type(path)
        or read_stored_properties(state_directory / DATABASE_FILE_NAME).part_type
    )
    with Client.from_config(client_config) if client_config else contextlib.nullcontext() as client:
        explanations = [explain_verdict(client, part_type, record) for record in records]
    if as_json:
        print_json(explanations)
        return
    for index, explanation in enumerate(explanations):
        if index:
            print()
        _print_explanation(explanation)
