"""Score requests and results, and their binary encoding."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.protocol.channels import ChannelName
from refbank.protocol.frames import ReplyPermissions
from refbank.protocol.id_ranges import Mask
from refbank.protocol.messages import ErrorResponse
from refbank.protocol.npy import decode_array, encode_array
from refbank.vectors import VectorIds, convert_to_array

VERSION_HEADER = "Refbank-Version"
DIGEST_HEADER = "Refbank-Digest"
EPOCH_HEADER = "Refbank-Epoch"
REMOVAL_REVISION_HEADER = "Refbank-Removal-Revision"
REMOVED_COUNT_HEADER = "Refbank-Removed-Count"  # of the marked patches; absent if there are none
# In a request: if any patch is marked, the response's records have the field `is_removed`.
WITH_MARKS_HEADER = "Refbank-With-Marks"
SHARD_SCORES_PATH = "/v1/shard-scores"
PATCHES_PER_PART = 800  # the unit of load and latency estimates
_MAX_MARK_BYTES = 2**15

Version = Annotated[int, Meta(ge=1, le=2**63 - 1)]


def convert_excluded_ids(values: ArrayLike | None, patch_count: int) -> VectorIds | None:
    """Return one or two vector IDs for each patch, as the rows of a matrix."""
    if values is None:
        return None
    array = convert_to_array(values, "excluded_vector_ids")
    has_pairs = array.size == 2 * patch_count and array.shape[-1:] == (2,)
    if array.dtype.kind not in "iu" or not (array.size == patch_count or has_pairs):
        raise InvalidInputError(
            f"excluded_vector_ids has shape {array.shape} and dtype {array.dtype}; "
            f"expected integers of shape ({patch_count},) or ({patch_count}, 2)"
        )
    return array.astype("<i8").reshape(patch_count, 1 + has_pairs)


class ScoreQuery(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """The query parameters of a score request. An older node refuses only those that are set."""

    version: Version | None = None  # exactly this version
    min_version: Version | None = None  # the floor; ignored with `version`
    digest: str | None = None  # of a committed version; lets a replica that staged it use it
    # Without `version`: this channel's version, or the one with `digest` if that is newer.
    channel: ChannelName = "latest"
    layout_digest: str | None = None  # as in VersionPointer; it decides which rows a shard has
    top_count: Annotated[int, Meta(ge=1)] | None = None
    threshold: Annotated[float, Meta(ge=0, le=1e30)] | None = None
    extractor_id: str | None = None
    part_type_id: str | None = None
    # Ignore the removed rows that the scorer knows. With `threshold`, a patch within it then keeps
    # some row that covers it, not always the nearest.
    without_removed_rows: bool = False
    # A patch within `threshold` keeps some row within it, and that row's distance, instead of NaN.
    with_upper_bounds: bool = False

    @property
    def reported_threshold(self) -> float | None:
        """The result omits the distances up to it."""
        return None if self.without_removed_rows or self.with_upper_bounds else self.threshold

    @property
    def sufficient_distance(self) -> float:
        """The largest float32 up to `threshold`: a smaller distance cannot round to above it."""
        threshold = self.threshold or 0.0
        rounded = np.float32(threshold)
        return float(rounded if float(rounded) <= threshold else np.nextafter(rounded, 0))


class ShardRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A frame's header. The body is float32 patches, then the arrays that the flags name."""

    part_type: str
    shards: Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(min_length=1)]
    query: ScoreQuery
    patch_count: Annotated[int, Meta(ge=0)]
    has_bounds: bool = False  # one float64 upper bound for each patch
    has_exclusions: bool = False  # one or two int64 vector IDs a patch: rows that it ignores


class ShardReply(ReplyPermissions, frozen=True, kw_only=True, omit_defaults=True):
    """A frame's header. Without `error`, the body is float64 distances, then int64 vector IDs."""

    version: int = 0
    digest: str = ""
    epoch: str | None = None
    removal_revision: int | None = None
    marks: bytes = b""  # see encode_marks
    utilization: float = 0.0  # recent share of the scoring threads in use; 1 while parts wait
    seconds: float = 0.0  # from the end of the request to this reply
    error: ErrorResponse | None = None
    is_shedding: bool = False  # see OverloadedError, like the next two
    was_announced: bool = False
    is_costly: bool = True
    replica_count: int = 0  # in the node's route, if the part type has recently had refusals


def encode_marks(marks: Mask | None) -> bytes:
    """Pack the bits for a frame's header. The patches that do not fit count as marked."""
    return b"" if marks is None else np.packbits(~marks)[:_MAX_MARK_BYTES].tobytes()


def decode_marks(encoded: bytes, patch_count: int) -> Mask | None:
    if not encoded:
        return None
    return ~np.unpackbits(np.frombuffer(encoded, np.uint8), count=patch_count).view(np.bool_)


class ProbeReply(ReplyPermissions, frozen=True, kw_only=True, omit_defaults=True):
    """The header of the reply to an empty frame."""

    backlog_seconds: float  # of running and queued searches, for each scoring thread
    is_full: bool
    is_shedding: bool = False
    is_costly: bool = True


@dataclass(frozen=True)
class ScoreResult:
    """For each patch, the nearest row of one version. An omitted patch has NaN and -1."""

    version: int
    digest: str
    distances: NDArray[np.floating[Any]]  # float32; float64 between shards
    vector_ids: VectorIds
    epoch: str | None = None  # of the scoring node's catalog; see HeadStatement
    removal_revision: int | None = None  # likewise; None before the first, and from release 0.6.0
    marks: Mask | None = field(default=None, repr=False)  # None if no patch is marked

    @property
    def is_removed(self) -> Mask:
        """For each patch, whether its result depends on a retracted or withdrawn row.

        It is also set where that is unknown: for an omitted patch if the version may hold such
        rows, and for all patches while the node lacks the rows of a removal.
        """
        return np.zeros(len(self.distances), np.bool_) if self.marks is None else self.marks

    def add_marks(
        self, marks: Mask | None, epoch: str | None, removal_revision: int | None
    ) -> ScoreResult:
        """Return it with the marks and the position of another node that took part in it."""
        if marks is None or not marks.any():
            marks = self.marks
        elif self.marks is not None:
            marks = marks | self.marks
        if self.epoch is not None and (
            epoch != self.epoch or (removal_revision or 0) < (self.removal_revision or 0)
        ):
            epoch, removal_revision = self.epoch, self.removal_revision
        return ScoreResult(
            self.version,
            self.digest,
            self.distances,
            self.vector_ids,
            epoch,
            removal_revision,
            marks,
        )

    @classmethod
    def concatenate(cls, results: Sequence[ScoreResult]) -> ScoreResult:
        """Join the results of consecutive patches on one version."""
        if len(results) == 1:
            return results[0]
        joined = replace(
            max(results, key=lambda result: result.removal_revision or 0),
            distances=np.concatenate([result.distances for result in results]),
            vector_ids=np.concatenate([result.vector_ids for result in results]),
            marks=None,
        )
        return joined.add_marks(np.concatenate([r.is_removed for r in results]), None, None)

    def encode_body(self, *, with_marks: bool = False) -> bytes:
        columns = {
            "distance": self.distances.astype("<f4", copy=False),
            "vector_id": self.vector_ids.astype("<i8", copy=False),
        }
        if with_marks and self.marks is not None:
            columns["is_removed"] = self.marks
        records = np.empty(len(self.distances), [(k, v.dtype) for k, v in columns.items()])
        for name, values in columns.items():
            records[name] = values
        return b"".join(encode_array(records))

    def encode_headers(self) -> dict[str, str]:
        headers = {
            VERSION_HEADER: self.version,
            DIGEST_HEADER: self.digest,
            EPOCH_HEADER: self.epoch,
            REMOVAL_REVISION_HEADER: self.removal_revision or None,
            REMOVED_COUNT_HEADER: None if self.marks is None else np.count_nonzero(self.marks),
        }
        return {name: str(value) for name, value in headers.items() if value is not None}

    @classmethod
    def decode(cls, headers: Mapping[str, str], body: bytes) -> ScoreResult:
        records, marks = decode_array(body), None
        if "is_removed" in (records.dtype.names or ()):
            marks = records["is_removed"].copy()
        elif REMOVED_COUNT_HEADER in headers:  # A node of release 0.6.0 has forwarded the request.
            marks = np.ones(len(records), np.bool_)
        revision = headers.get(REMOVAL_REVISION_HEADER)
        return cls(
            int(headers[VERSION_HEADER]),
            headers[DIGEST_HEADER],
            records["distance"].copy(),
            records["vector_id"].copy(),
            headers.get(EPOCH_HEADER),
            None if revision is None else int(revision),
            marks,
        )

    def finalize(self, top_count: int | None, threshold: float | None = None) -> ScoreResult:
        """Round the distances to float32, and keep the `top_count` largest above `threshold`."""
        distances, vector_ids = self.distances.astype(np.float32), self.vector_ids
        if top_count is not None:
            distances[np.argsort(-self.distances, kind="stable")[top_count:]] = np.nan
        if threshold is not None:
            distances[distances <= np.float64(threshold)] = np.nan
        if top_count is not None or threshold is not None:
            vector_ids = np.where(np.isnan(distances), -1, vector_ids)
        return replace(self, distances=distances, vector_ids=vector_ids)
