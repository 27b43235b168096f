"""The events of a history, and its file format: one JSON line for each event.

Times are `time.monotonic()` values, so all writers of one history must run on one machine.
Arrays are stored in the `.npy` format.
"""

from __future__ import annotations

import io
import threading
import time
import uuid
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from refbank.formats import FormatHeader, decode_record
from refbank.protocol.channels import ChannelName, PromotionPolicy
from refbank.protocol.ledger import Receipt
from refbank.protocol.manifests import Manifest
from refbank.protocol.origins import Approval, Origins
from refbank.protocol.reviews import HeldContribution

HISTORY_FORMAT_VERSION = 1
FAULTY_SUFFIX = "-faulty"  # of the IDs of the stations whose uploads may be rejected
_FILE_SUFFIX = ".history.jsonl"


def pack_array(array: ArrayLike) -> bytes:
    buffer = io.BytesIO()
    np.save(buffer, array, allow_pickle=False)
    return buffer.getvalue()


def unpack_array(packed: bytes) -> NDArray[Any]:
    array: NDArray[Any] = np.load(io.BytesIO(packed), allow_pickle=False)
    return array


def compute_rows_digest(vectors: ArrayLike) -> str:
    return blake3(np.ascontiguousarray(vectors, "<f4").tobytes()).hexdigest()


class _Event(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    recorded_at: float = msgspec.field(default_factory=time.monotonic)


class Submission(_Event, frozen=True, kw_only=True):
    """Recorded before an upload, which may take effect without an acknowledgement."""

    part_type: str
    station_id: str
    sequence: int
    vectors: bytes
    origins: Origins | None = None


class Acknowledgement(_Event, frozen=True, kw_only=True):
    """The receipt for an upload of `digest` under the given identity."""

    part_type: str
    station_id: str
    sequence: int
    digest: str
    receipt: Receipt


class ReviewCall(_Event, frozen=True, kw_only=True):
    """Recorded before an approval or a rejection is sent. An exempt upload is an approval."""

    part_type: str
    contribution_id: str
    decision: Literal["approve", "reject"]


class ReviewState(_Event, frozen=True, kw_only=True):
    """An answer that a contribution is not acknowledged."""

    part_type: str
    contribution_id: str
    started_at: float
    state: str  # the code of the error: "held", "over_quota", "rejected" or "not_found"


class HeldListing(_Event, frozen=True, kw_only=True):
    """The result of `list_held_contributions`."""

    part_type: str
    started_at: float
    contributions: list[HeldContribution]


class RetractionCall(_Event, frozen=True, kw_only=True):
    """Recorded before a retraction is sent, and again when it is acknowledged."""

    part_type: str
    contribution_id: str
    is_acknowledged: bool
    is_unmatched: bool = (
        False  # acknowledged without the contribution, to which it must apply later
    )


class WithdrawalCall(_Event, frozen=True, kw_only=True):
    """Recorded before a withdrawal is sent, and again when it is acknowledged."""

    part_type: str
    contribution_id: str
    row_indices: tuple[int, ...]
    approval: Approval | None  # also selects the rows that the upload named for it
    is_acknowledged: bool


class BatchWithdrawalCall(_Event, frozen=True, kw_only=True):
    """Recorded before the call is sent. It selects rows of any upload, also of a later one."""

    part_type: str
    station_id: str
    approval: Approval


class ResizeCall(_Event, frozen=True, kw_only=True):
    """Recorded before the call is sent."""

    part_type: str
    capacity: int


class Publication(_Event, frozen=True, kw_only=True):
    """The result of `wait_until_published`."""

    part_type: str
    session: str
    contribution_id: str
    version: int


class Score(_Event, frozen=True, kw_only=True):
    """A score or a verdict. Versions must never decrease within one `session` and `channel`."""

    part_type: str
    session: str
    started_at: float
    patches: bytes
    version: int
    distances: bytes
    digest: str | None = None  # a verdict has neither a digest nor vector IDs
    vector_ids: bytes | None = None
    requested_version: int | None = None
    channel: ChannelName = "latest"
    top_count: int | None = None
    excluded_ids: bytes | None = None  # for each patch, the one or two vector IDs that it ignores
    without_removed_rows: bool = False  # The removal guard asks for any remaining row that is near.
    distance_floor: float | None = None  # A distance up to it may be that of any row.


class Verdict(_Event, frozen=True, kw_only=True):
    """The result of `inspect_part`, at a station that is calibrated on `HeldOutParts`."""

    part_type: str
    station_id: str
    process_id: int
    started_at: float
    outcome: str
    reason: str | None = None
    score: Score | None = None
    threshold: float | None = None
    scoring: str | None = None
    seconds_since_confirmation: float | None = None
    is_unlike_calibration: bool = False  # The load made the part so, and `reason` says so.
    needs_removed_rows: bool = False  # `reason` says that it passes only because of those.
    copy_bounds: tuple[int, ...] = ()  # then, the `IdRanges` of the station's listed near copies


class HeldOutParts(_Event, frozen=True, kw_only=True):
    """A verdict's threshold is the `rank`-th largest score of `parts` on its version, or capped."""

    part_type: str
    parts: bytes  # (part, patch, dimension)
    rank: int
    max_increase: float
    # With any, the stations set outliers aside, and must include these parts.
    defective_indices: tuple[int, ...] = ()
    patch_counts: tuple[int, ...] = ()  # If set, each part repeats its patches up to its count.


class LineOutage(_Event, frozen=True, kw_only=True):
    """Since `started_at`, the test may have kept the stations from the cluster."""

    part_type: str
    started_at: float


class ReplicaLoss(_Event, frozen=True, kw_only=True):
    """Since `started_at`, the test has taken the use of its replica from a station."""

    part_type: str
    station_id: str
    started_at: float


class Refusal(_Event, frozen=True, kw_only=True):
    """A score request that ended with UnavailableError."""

    part_type: str
    session: str
    started_at: float
    reason: str
    can_fail_over: bool = False  # It names no version, and its client knows several nodes.


class ManifestRead(_Event, frozen=True, kw_only=True):
    """The result of `get_manifest`. Version 0 is the head of a bank without a version."""

    part_type: str
    started_at: float
    is_head: bool
    version: int
    digest: str | None


class ChannelRead(_Event, frozen=True, kw_only=True):
    """`stable` from a quorum: the result of `get_channel`, or the reply to a change."""

    part_type: str
    started_at: float
    version: int
    head_version: int


class PolicyCall(_Event, frozen=True, kw_only=True):
    """Recorded before the call is sent, and again with the reply's `stable_version`."""

    part_type: str
    policy: PromotionPolicy
    stable_version: int | None = None


class PromotionCall(_Event, frozen=True, kw_only=True):
    """Recorded before the call is sent."""

    part_type: str
    version: int


class StableLag(_Event, frozen=True, kw_only=True):
    """Since `started_at`, the test may have kept `stable` behind the head."""

    part_type: str
    started_at: float


class CoveredDefect(_Event, frozen=True, kw_only=True):
    """The contribution lets a defect pass that had been registered before."""

    part_type: str
    contribution_id: str


class ListedContribution(msgspec.Struct, frozen=True, array_like=True):
    contribution_id: str
    station_id: str
    digest: str
    first_vector_id: int
    is_retracted: bool  # as of the version that lists it
    withdrawn_ids: tuple[int, ...] = ()  # vector IDs, likewise


class Snapshot(_Event, frozen=True, kw_only=True):
    """Everything that the API says about one version."""

    part_type: str
    manifest: Manifest
    contributions: list[ListedContribution]
    vector_ids: bytes
    vectors_digest: str  # of the exported rows


class Coverage(_Event, frozen=True, kw_only=True):
    """Approved patches of a station that has nothing left to send as of `version`."""

    part_type: str
    station_id: str
    version: int
    patches: bytes


class Restore(_Event, frozen=True, kw_only=True):
    """A new cluster has restored a backup. No client had a call in flight since the loss."""

    part_type: str
    version_before_backup: int  # a head that was read before the backup started
    backup_version: int
    first_version: int  # the one that follows `backup_version`
    keeps_reviews: bool = False  # The backup is a snapshot of all nodes, with their rejections.
    backup_started_at: float = 0.0  # The backup has the removals that were acknowledged before.

    @property
    def last_version(self) -> int:
        return self.backup_version


class Recovery(_Event, frozen=True, kw_only=True):
    """The metadata store has been rebuilt. No client had a call in flight since its loss.

    Held uploads may be lost, but no version or acknowledged write.
    """

    part_type: str
    last_version: int
    first_version: int  # the one that follows `last_version`


class QuorumChange(_Event, frozen=True, kw_only=True):
    """The test has taken the majority away or given it back. A history starts with a majority."""

    has_quorum: bool


class Failure(_Event, frozen=True, kw_only=True):
    """A violation that the test saw directly, such as an answer that never came."""

    promise: str
    description: str


class Fault(_Event, frozen=True, kw_only=True):
    """An injected fault; for counting and diagnosis only."""

    name: str
    started_at: float


PartTypeEvent = (
    Submission
    | Acknowledgement
    | ReviewCall
    | ReviewState
    | HeldListing
    | RetractionCall
    | WithdrawalCall
    | BatchWithdrawalCall
    | ResizeCall
    | Publication
    | Score
    | Verdict
    | HeldOutParts
    | LineOutage
    | ReplicaLoss
    | Refusal
    | ManifestRead
    | ChannelRead
    | PolicyCall
    | PromotionCall
    | StableLag
    | CoveredDefect
    | Snapshot
    | Coverage
    | Restore
    | Recovery
)
Event = PartTypeEvent | QuorumChange | Failure | Fault


class HistoryWriter:
    """Appends events to a new file in `directory`. Thread-safe; events survive a SIGKILL."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._path = directory / f"{name}-{uuid.uuid4().hex[:8]}{_FILE_SUFFIX}"
        self._path.write_bytes(msgspec.json.encode(FormatHeader(HISTORY_FORMAT_VERSION)) + b"\n")
        self._lock = threading.Lock()

    def record_event(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with self._lock, self._path.open("ab") as file:
            file.write(line)


def read_history(directory: Path) -> list[Event]:
    """Return the events of all history files in `directory`, oldest first."""
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
    events: list[Event] = []
    for path in directory.glob(f"*{_FILE_SUFFIX}"):
        # A killed writer may leave an incomplete last line, which has no line terminator.
        for line_index, line in enumerate(path.read_bytes().split(b"\n")[:-1]):
            if line_index == 0:
                decode_record(line, FormatHeader, HISTORY_FORMAT_VERSION, str(path))
            else:
                events.append(decoder.decode(line))
    return sorted(events, key=lambda event: event.recorded_at)
