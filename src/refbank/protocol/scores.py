"""Score requests and results, and their binary encoding."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.protocol.channels import ChannelName
from refbank.protocol.messages import ErrorResponse
from refbank.protocol.npy import decode_array, encode_array
from refbank.vectors import VectorIds, convert_to_array

VERSION_HEADER = "Refbank-Version"
DIGEST_HEADER = "Refbank-Digest"
EPOCH_HEADER = "Refbank-Epoch"
SHARD_SCORES_PATH = "/v1/shard-scores"
PATCHES_PER_PART = 800  # the unit of load and latency estimates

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


class ShardReply(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A frame's header. Without `error`, the body is float64 distances, then int64 vector IDs."""

    version: int = 0
    digest: str = ""
    epoch: str | None = None
    utilization: float = 0.0  # recent share of the node's scoring threads in use
    seconds: float = 0.0  # from the end of the request to this reply
    error: ErrorResponse | None = None
    is_shedding: bool = False  # see OverloadedError


class ProbeReply(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The header of the reply to an empty frame."""

    backlog_seconds: float  # of running and queued searches, for each scoring thread
    is_full: bool
    is_shedding: bool = False


@dataclass(frozen=True)
class ScoreResult:
    """For each patch, the nearest row of one version. An omitted patch has NaN and -1."""

    version: int
    digest: str
    distances: NDArray[np.floating[Any]]  # float32; float64 between shards
    vector_ids: VectorIds
    epoch: str | None = None  # of the scoring node's catalog; see HeadStatement

    def encode_body(self) -> bytes:
        records = np.empty(len(self.distances), [("distance", "<f4"), ("vector_id", "<i8")])
        records["distance"], records["vector_id"] = self.distances, self.vector_ids
        return b"".join(encode_array(records))

    def encode_headers(self) -> dict[str, str]:
        headers = {VERSION_HEADER: str(self.version), DIGEST_HEADER: self.digest}
        return headers if self.epoch is None else headers | {EPOCH_HEADER: self.epoch}

    @classmethod
    def decode(cls, headers: Mapping[str, str], body: bytes) -> ScoreResult:
        records = decode_array(body)
        return cls(
            int(headers[VERSION_HEADER]),
            headers[DIGEST_HEADER],
            records["distance"].copy(),
            records["vector_id"].copy(),
            headers.get(EPOCH_HEADER),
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
        return ScoreResult(self.version, self.digest, distances, vector_ids, self.epoch)
