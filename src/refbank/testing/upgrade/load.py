"""The load of an upgrade: two stations and an administrator. It prints each result as a JSON line.

Either release runs this file as a script, so it imports only what both have. Every error ends the
process, because a majority is always up.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

import refbank
from refbank import Client, Station
from refbank.errors import ConflictError, ContributionRejectedError, HeldForReviewError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.ledger import Receipt
from refbank.protocol.withdrawals import RowSelection
from refbank.simulation.mixture import Mixture
from refbank.vectors import Vectors

PART_TYPE = "part"
TIMEOUT_SECONDS = 600.0
CHECKED_PATCH_COUNT = 2  # of each verdict
SCORING_MODES: tuple[Literal["cluster", "auto"], ...] = ("cluster", "auto")  # one station each
THREAD_COUNT = 2 * len(SCORING_MODES) + 1
_PATCH_COUNT = 8
_SEED_UPLOAD_ROW_COUNT = 50_000
_CALIBRATION_PART_COUNT = 19
_PERMANENT_PART_INDEX = 20  # The bank gets it first, and nobody removes it.
_INSPECTED_PART_COUNT = 10
_MAX_NEW_REASON_COUNT = 4  # Each needs another removal between two approvals.
_WITHDRAWN_ROW_INDICES = (1, 5)
_REASON = "upgrade check"
with threadpool_limits(1):  # The audit needs the same bits, and BLAS rounds by its thread count.
    _MIXTURE = Mixture("clustered", 0)


class Start(msgspec.Struct, frozen=True, tag=True):
    source_directory: str


class Round(msgspec.Struct, frozen=True, tag=True):
    """A thread has done each of its actions once."""

    thread_name: str
    started_at: float  # monotonic


class Inspection(msgspec.Struct, frozen=True, tag=True):
    station_id: str
    part_index: int
    seconds: float
    version: int | None
    outcome: str
    reason: str | None
    distances: list[float]


class Upload(msgspec.Struct, frozen=True):
    """The only upload of its `station_id` with this `sequence`."""

    station_id: str
    sequence: int
    part_index: int

    def send_rows(
        self, client: Client, *, skip_review: bool = False, was_held: bool = False
    ) -> Receipt:
        return client.submit_contribution(
            PART_TYPE,
            sample_part(self.part_index),
            station_id=self.station_id,
            sequence=self.sequence,
            skip_review=skip_review,
            was_held=was_held,
            timeout_seconds=TIMEOUT_SECONDS,
        )


class Acknowledgement(msgspec.Struct, frozen=True, tag=True):
    receipt: Receipt
    head_version: int  # read afterwards, so each later version lists the contribution
    upload: Upload | None = None  # None if a Station selected the rows


class Removal(msgspec.Struct, frozen=True, tag=True):
    part_index: int
    row_indices: tuple[int, ...] | None  # None for all rows
    head_version: int  # read afterwards, so no later version has the rows


class Hold(msgspec.Struct, frozen=True, tag=True):
    upload: Upload
    contribution_id: str


class Rejection(msgspec.Struct, frozen=True, tag=True):
    contribution_id: str


Event = Start | Round | Inspection | Acknowledgement | Removal | Hold | Rejection


def sample_part(part_index: int) -> Vectors:
    return _MIXTURE.sample_patches(_PATCH_COUNT, 0, 1000 + part_index)


def sample_inspected_part(index: int) -> Vectors:
    """Return a part whose outcome no removal changes, so that no station has a reason to refuse it.

    An even `index` gives rows near those of the first upload, and an odd one a large defect.
    """
    if index % 2 == 0:
        return sample_part(_PERMANENT_PART_INDEX) + np.float32(1e-3 * (index + 1))
    part = sample_part(index)
    part[-1] *= 10
    return part


def _draw_part_index() -> int:
    return int(np.random.default_rng().integers(_PERMANENT_PART_INDEX + 1, 2**60))


def _print_event(event: Event) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(event) + b"\n")


def approve_held_upload(
    client: Client, part_type: str, contribution_id: str, *, timeout_seconds: float
) -> Receipt:
    """Approve again if the cluster asks for it, because a later removal resembles the upload."""
    approve = functools.partial(
        client.approve_contribution, part_type, contribution_id, timeout_seconds=timeout_seconds
    )
    for _ in range(_MAX_NEW_REASON_COUNT):
        try:
            return approve()
        except ConflictError as error:
            if "stays held for a new reason" not in str(error):
                raise
    return approve()


def read_head_version(client: Client) -> int:
    return client.get_manifest(PART_TYPE, timeout_seconds=TIMEOUT_SECONDS).version


def create_bank(config_path: Path, row_count: int, capacity: int) -> None:
    with Client.from_config(config_path) as client:
        client.create_part_type(PART_TYPE, capacity=capacity, timeout_seconds=TIMEOUT_SECONDS)
        Upload("permanent", 1, _PERMANENT_PART_INDEX).send_rows(client, skip_review=True)
        for sequence, start in enumerate(range(0, row_count, _SEED_UPLOAD_ROW_COUNT), 1):
            receipt = client.submit_contribution(
                PART_TYPE,
                _MIXTURE.sample_patches(
                    min(_SEED_UPLOAD_ROW_COUNT, row_count - start), 0, sequence
                ),
                station_id="seed",
                sequence=sequence,
                skip_review=True,
                timeout_seconds=TIMEOUT_SECONDS,
            )
        client.wait_until_published(receipt, TIMEOUT_SECONDS)


class StationLoad:
    def __init__(self, administrator: Client, station: Station) -> None:
        self._administrator, self._station = administrator, station
        self._part_indices = itertools.cycle(range(_INSPECTED_PART_COUNT))
        if station.get_state().calibration is None:
            station.calibrate_threshold(
                map(sample_part, range(_CALIBRATION_PART_COUNT)),
                0.05,
                exclude_outliers=False,
                allow_young_bank=True,
                timeout_seconds=TIMEOUT_SECONDS,
            )
        station.wait_until_ready(TIMEOUT_SECONDS)

    def inspect_part(self) -> None:
        part_index, started_at = next(self._part_indices), time.monotonic()
        verdict = self._station.inspect_part(sample_inspected_part(part_index))
        _print_event(
            Inspection(
                self._station.station_id,
                part_index,
                time.monotonic() - started_at,
                verdict.version,
                verdict.outcome,
                verdict.reason,
                []
                if verdict.distances is None
                else verdict.distances[:CHECKED_PATCH_COUNT].tolist(),
            )
        )

    def _approve_part(self) -> tuple[int, int]:
        """Return the part's index and its batch ID."""
        part_index = _draw_part_index()
        batch_id = self._station.add_approved_patches(sample_part(part_index))
        if batch_id in self._station.get_state().unconfirmed_batch_ids:
            self._station.confirm_batch(batch_id)
        return part_index, batch_id

    def _withdraw_part(self, part_index: int, batch_id: int) -> None:
        self._station.withdraw_batch(batch_id, timeout_seconds=TIMEOUT_SECONDS)
        _print_event(Removal(part_index, None, read_head_version(self._administrator)))

    def _approve_held_uploads(self) -> None:
        """Screening holds a few healthy uploads to a young bank."""
        for item in self._administrator.list_held_contributions(
            PART_TYPE, station_pattern=self._station.station_id, timeout_seconds=TIMEOUT_SECONDS
        ):
            approve_held_upload(
                self._administrator,
                PART_TYPE,
                item.contribution_id,
                timeout_seconds=TIMEOUT_SECONDS,
            )

    def contribute_parts(self) -> None:
        """Approve three parts. Withdraw one before the sync, and one after it."""
        self._approve_held_uploads()
        batches = [self._approve_part() for _ in range(3)]
        self._withdraw_part(*batches[0])
        for receipt in self._station.sync_contributions(timeout_seconds=TIMEOUT_SECONDS):
            _print_event(Acknowledgement(receipt, read_head_version(self._administrator)))
        self._withdraw_part(*batches[1])


class AdministratorLoad:
    """Each round finishes the previous one's uploads, so that a restart finds work in progress."""

    def __init__(self, client: Client, name: str) -> None:
        self._client, self._name = client, name
        self._acknowledged: list[tuple[Upload, Receipt]] = []
        self._rejected: list[Upload] = []
        self._finish_round: Callable[[], None] = lambda: None

    def _record_receipt(self, upload: Upload, receipt: Receipt) -> None:
        self._acknowledged.append((upload, receipt))
        _print_event(Acknowledgement(receipt, read_head_version(self._client), upload))

    def _send_upload(self, upload: Upload) -> tuple[Upload, str]:
        self._record_receipt(upload, receipt := upload.send_rows(self._client, skip_review=True))
        return upload, receipt.contribution_id

    def _hold_upload(self, upload: Upload, *, was_held: bool = False) -> tuple[Upload, str]:
        try:
            upload.send_rows(self._client, was_held=was_held)
        except HeldForReviewError as error:
            _print_event(Hold(upload, error.contribution_id))
            return upload, error.contribution_id
        raise AssertionError(f"{upload} was not held")

    def _retract_upload(self, upload: Upload, contribution_id: str) -> None:
        self._client.retract_contribution(
            PART_TYPE, contribution_id, reason=_REASON, timeout_seconds=TIMEOUT_SECONDS
        )
        _print_event(Removal(upload.part_index, None, read_head_version(self._client)))

    def _withdraw_rows(self, upload: Upload, contribution_id: str) -> None:
        rows = RowSelection(contribution_id=contribution_id, row_indices=_WITHDRAWN_ROW_INDICES)
        self._client.withdraw_rows(
            PART_TYPE, [rows], reason=_REASON, timeout_seconds=TIMEOUT_SECONDS
        )
        _print_event(Removal(upload.part_index, rows.row_indices, read_head_version(self._client)))

    def _approve_upload(self, upload: Upload, contribution_id: str) -> None:
        receipt = approve_held_upload(
            self._client, PART_TYPE, contribution_id, timeout_seconds=TIMEOUT_SECONDS
        )
        self._record_receipt(upload, receipt)

    def _reject_upload(self, upload: Upload, contribution_id: str) -> None:
        self._client.reject_contribution(
            PART_TYPE, contribution_id, timeout_seconds=TIMEOUT_SECONDS
        )
        self._rejected.append(upload)
        _print_event(Rejection(contribution_id))

    def _resend_uploads(self) -> None:
        rng = np.random.default_rng()
        upload, receipt = self._acknowledged[rng.integers(len(self._acknowledged))]
        assert upload.send_rows(self._client) == receipt, f"{upload} got another receipt"
        if self._rejected:
            upload = self._rejected[rng.integers(len(self._rejected))]
            with contextlib.suppress(ContributionRejectedError):
                upload.send_rows(self._client)
                raise AssertionError(f"{upload} was acknowledged after its rejection")

    def run_round(self) -> None:
        self._finish_round()
        station_id, sequences = f"{self._name}-{_draw_part_index():x}", itertools.count(1)

        def create_upload() -> Upload:
            return Upload(station_id, next(sequences), _draw_part_index())

        self._retract_upload(*self._send_upload(create_upload()))  # probably still unpublished
        self._withdraw_rows(*self._send_upload(create_upload()))
        retracted, withdrawn = (self._send_upload(create_upload()) for _ in range(2))
        # `was_held` holds an upload on any bank, and so its station's later ones.
        rejected = self._hold_upload(create_upload(), was_held=True)
        approved, undecided = (self._hold_upload(create_upload()) for _ in range(2))
        self._withdraw_rows(*approved)
        self._withdraw_rows(*undecided)  # The audit approves it.
        self._resend_uploads()

        def finish_round() -> None:
            self._retract_upload(*retracted)
            self._withdraw_rows(*withdrawn)
            self._reject_upload(*rejected)
            self._approve_upload(*approved)

        self._finish_round = finish_round


def _repeat_action(
    action: Callable[[], None], interval_seconds: float, is_stopped: threading.Event
) -> None:
    try:
        while not is_stopped.is_set():
            started_at = time.monotonic()
            action()
            _print_event(Round(threading.current_thread().name, started_at))
            is_stopped.wait(interval_seconds)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def run_load(config_path: Path, directory: Path, station_tokens: list[str]) -> None:
    """Run until standard input ends. `station_tokens` has one token for each of SCORING_MODES."""
    _print_event(Start(str(Path(refbank.__file__).parents[1])))
    config, is_stopped = read_config_file(config_path, ClientConfig), threading.Event()
    connect = functools.partial(Client, config.endpoints, ca_certificate=config.ca_certificate)
    with contextlib.ExitStack() as stack:
        administrator = stack.enter_context(connect(config.token))
        actions = [(AdministratorLoad(administrator, directory.name).run_round, 2.0)]
        for scoring, token in zip(SCORING_MODES, station_tokens, strict=True):
            client = stack.enter_context(connect(token))
            station = Station(
                client,
                PART_TYPE,
                station_id=f"{directory.name}-{scoring}",
                state_directory=directory / scoring,
                scoring=scoring,
                thread_count=1,
                upload_vectors_per_hour=10**6,
            )
            load = StationLoad(administrator, stack.enter_context(station))
            actions += [(load.inspect_part, 0.2), (load.contribute_parts, 2.0)]
        for action, interval_seconds in actions:
            arguments = (action, interval_seconds, is_stopped)
            thread = threading.Thread(target=_repeat_action, args=arguments)
            thread.start()
            stack.callback(thread.join)
        stack.callback(is_stopped.set)
        sys.stdin.read()


if __name__ == "__main__":
    if sys.argv[1] == "create-bank":
        create_bank(Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]))
    else:
        run_load(Path(sys.argv[2]), Path(sys.argv[3]), sys.argv[4:])
