"""`refbank contribute`: uploads one array of any size."""

from __future__ import annotations

import contextlib
import functools
import sys
import time
from concurrent import futures
from pathlib import Path
from typing import Annotated

import typer
from rich.progress import Progress

from refbank.cli.array_files import ArrayOption, convert_slice, read_array
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    ExtractorOption,
    JsonOption,
    PartTypeArgument,
    open_client,
)
from refbank.cli.output import create_progress, format_value, print_json, print_records
from refbank.client.async_client import AsyncClient
from refbank.client.calls.ledger import PUBLICATION_TIMEOUT_SECONDS
from refbank.client.sync_client import Client
from refbank.errors import (
    ConflictError,
    ContributionRejectedError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
    ReviewError,
    ReviewQuotaError,
)
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import read_claims
from refbank.protocol.ledger import ContributionRecord, Receipt
from refbank.protocol.limits import MAX_CONTRIBUTION_ROW_COUNT, MAX_SCORE_PATCH_COUNT
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.vectors import compute_vectors_digest, reshape_to_rows

# Fixed, because a resumed upload must split the file at the same rows.
CHUNK_BYTES = 32 * 2**20
_PROGRESS_INTERVAL_SECONDS = 0.5
_SEQUENCE_DIGIT_COUNT = 13  # 52 bits, which JSON parsers that use float64 keep exactly


def _create_origins(image_url: str | None, row_count: int, max_row_count: int) -> Origins | None:
    """Name the file as one approval batch. No station issues the batch ID 0."""
    if image_url is None:
        return None
    if row_count > (limit := min(max_row_count, MAX_SCORE_PATCH_COUNT)):
        raise InvalidInputError(
            f"--image-url needs one part of at most {limit} rows, not {row_count}"
        )
    approval, indices = Approval(batch_id=0, image_url=image_url), tuple(range(row_count))
    rows = ApprovalRows(approval=approval, row_indices=indices, patch_indices=indices)
    return Origins(approvals=(rows,), sent_at=time.time())


def _list_published_receipts(client: Client, part_type: str, station_id: str) -> dict[str, Receipt]:
    """Return the station's receipts by digest."""
    try:
        records = client.list_contributions(part_type, station_id=station_id)
    except NotFoundError:  # no version yet
        return {}
    return {record.receipt.digest: record.receipt for record in records}


def _is_removed(record: ContributionRecord) -> bool:
    return bool(record.retraction) or len(record.list_withdrawn_rows()) == record.receipt.row_count


def _create_review_error(
    errors: list[ReviewError], file: Path, acknowledged_count: int, chunk_count: int
) -> ReviewError:
    """Report the last of `errors`, which is the one that ended the upload, if any did."""
    error = errors[-1]
    message = (
        f"{acknowledged_count} of the {chunk_count} contributions of {file} are acknowledged; "
    )
    message += f"{error}."
    if not isinstance(error, ContributionRejectedError):
        message += (
            " If the file is known to be good, an administrator can repeat this command with "
            "--skip-review, which also approves what is held."
        )
    return type(error)(message, error.contribution_id, error.reason)


def _wait_with_progress(
    client: Client, receipts: list[Receipt], timeout_seconds: float, progress: Progress
) -> int:
    """Return the first version that lists all of `receipts`."""
    total_count = sum(receipt.row_count for receipt in receipts)
    task, shown_count = progress.add_task("Merging", total=total_count), 0.0
    version = published_count = 0
    for receipt in receipts:
        waiting = client.submit_call(
            functools.partial(
                AsyncClient.wait_until_published, receipt=receipt, timeout_seconds=timeout_seconds
            )
        )
        while not futures.wait([waiting], _PROGRESS_INTERVAL_SECONDS).done:
            with contextlib.suppress(RefbankError):  # The wait reports any lasting failure.
                if not progress.disable:
                    merge = client.get_merge_progress(receipt.part_type, timeout_seconds=1.0)
                    merged_count = merge.fraction * (total_count - published_count)
                    shown_count = max(shown_count, published_count + merged_count)
                    description = f"Merging: {format_value(merge.describe())}"
                    progress.update(task, completed=shown_count, description=description)
        version = max(version, waiting.result())
        published_count += receipt.row_count
    return version


def contribute_file(
    part_type: PartTypeArgument,
    file: Annotated[
        Path, typer.Argument(help=".npy, .npz or safetensors; the last axis is the dimension.")
    ],
    array_name: ArrayOption = None,
    station_id: Annotated[
        str | None, typer.Option(help="Contributor.", show_default="the credential's subject")
    ] = None,
    sequence: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="Sequence of the first contribution; later ones count up.",
            show_default="derived from the content",
        ),
    ] = None,
    extractor_id: ExtractorOption = None,
    residual_radius: Annotated[
        float,
        typer.Option(
            min=0,
            max=UNKNOWN_RESIDUAL_RADIUS,
            help="Largest distance from a patch that the file stands for to a row of the file; "
            "0 if it holds every patch.",
            show_default="unknown",
        ),
    ] = UNKNOWN_RESIDUAL_RADIUS,
    image_url: Annotated[
        str | None,
        typer.Option(help="If the file is one part: an http or https link to its image."),
    ] = None,
    skip_review: Annotated[
        bool,
        typer.Option("--skip-review", help="Do not screen the vectors. Administrators only."),
    ] = False,
    reason: Annotated[str | None, typer.Option(help="Of --skip-review, for the audit log.")] = None,
    wait: Annotated[bool, typer.Option(help="Wait until a version lists the whole file.")] = True,
    timeout_seconds: Annotated[
        float, typer.Option(min=0, help="Limit for each upload and for each publication.")
    ] = PUBLICATION_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Upload normal vectors, such as an existing (N, D) memory bank, in 32 MiB contributions.

    The whole file is checked first. To resume, repeat the command: nothing is
    counted twice. A .npz member, bfloat16 values and a pipe must fit in memory;
    other files can have any size.
    """
    array = read_array(file, array_name)
    with open_client(config) as client, create_progress() as progress:
        dimension = client.get_part_type(part_type).dimension
        if station_id is None:
            station_id = read_claims(read_config_file(config, ClientConfig).token.strip()).subject
        rows = reshape_to_rows(array, dimension, name=str(file))
        if len(rows) == 0:
            raise InvalidInputError(f"{file} is empty; expected at least one row")
        chunk_row_count = min(CHUNK_BYTES // (4 * dimension), MAX_CONTRIBUTION_ROW_COUNT)
        starts = range(0, len(rows), chunk_row_count)
        origins = _create_origins(image_url, len(rows), chunk_row_count)
        digests = [
            compute_vectors_digest(convert_slice(rows, start, chunk_row_count, file))
            for start in progress.track(starts, description="Checking")
        ]
        published = _list_published_receipts(client, part_type, station_id)
        receipts, unacknowledged = [], []
        for index, start in enumerate(progress.track(starts, description="Uploading")):
            derived_sequence = int(digests[index][:_SEQUENCE_DIGIT_COUNT], 16)
            try:
                receipts.append(
                    published.get(digests[index])
                    or client.submit_contribution(
                        part_type,
                        convert_slice(rows, start, chunk_row_count, file),
                        station_id=station_id,
                        sequence=derived_sequence if sequence is None else sequence + index,
                        residual_radius=residual_radius,
                        origins=origins,
                        extractor_id=extractor_id,
                        skip_review=skip_review,
                        reason=reason,
                        timeout_seconds=timeout_seconds,
                    )
                )
            except ReviewError as error:
                unacknowledged.append(error)
                if isinstance(error, ReviewQuotaError):
                    break
        if unacknowledged:
            raise _create_review_error(unacknowledged, file, len(receipts), len(starts))
        version = None
        if wait:
            version = _wait_with_progress(client, receipts, timeout_seconds, progress)
        records = {
            r.contribution_id: client.get_contribution(part_type, r.contribution_id)
            for r in receipts
        }
    for contribution_id, record in records.items():
        if record.withdrawals and not record.retraction:
            print(
                f"warning: {len(record.list_withdrawn_rows())} of the {record.receipt.row_count} "
                f"rows of contribution {contribution_id} are withdrawn, and are not added again",
                file=sys.stderr,
            )
        if (
            not record.retraction
            and record.residual_radius < residual_radius < UNKNOWN_RESIDUAL_RADIUS
        ):
            raise ConflictError(
                f"contribution {contribution_id} already has residual_radius="
                f"{record.residual_radius:g}; to record {residual_radius:g}, pass another "
                "--station-id"
            )
    if removed_ids := [key for key, record in records.items() if _is_removed(record)]:
        if as_json:
            print_json({"receipts": receipts, "version": version, "removed_ids": removed_ids})
        raise ConflictError(
            f"{len(removed_ids)} of the {len(records)} contributions of {file} are retracted or "
            f"withdrawn for good, so their rows are not in the bank: {', '.join(removed_ids[:10])}"
        )
    if as_json:
        print_json({"receipts": receipts, "version": version})
        return
    print_records(
        {
            "Contribution": lambda r: r.contribution_id,
            "Station": lambda r: r.station_id,
            "Sequence": lambda r: r.sequence,
            "Rows": lambda r: r.row_count,
        },
        receipts,
    )
    print(f"\nListed since version {version}." if wait else "\nAcknowledged.")
