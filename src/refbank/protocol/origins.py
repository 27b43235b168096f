"""Where the rows of a contribution come from: approval batches, parts and patches."""

from __future__ import annotations

import re
import zlib
from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.limits import MAX_SEQUENCE

MAX_ORIGINS_BYTES = 16 * 2**20
MAX_PART_ID_LENGTH = 256
MAX_OPERATOR_LENGTH = 128
MAX_IMAGE_URL_LENGTH = 1024
MAX_ORIGINAL_COUNT = 16

# Every reader of the ledger sees the URL, so it must not hold a user name and password.
_IMAGE_URL_PATTERN = re.compile(r"(?ia)https?://[^/\\?#@]+([/?#].*)?")
# Spaces, controls, bidirectional controls and surrogates. Unlike `str.isprintable`, this does not
# depend on the Python version, so every node decodes what one has stored.
_FORBIDDEN_IN_URL = re.compile(r"[\x00-\x20\x7f-\xa0\u2000-\u200f\u2028-\u206f\ud800-\udfff]")

Index = Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]


def validate_image_url(image_url: object) -> str | None:
    if image_url is None or (
        isinstance(image_url, str)
        and len(image_url) <= MAX_IMAGE_URL_LENGTH
        and not _FORBIDDEN_IN_URL.search(image_url)
        and _IMAGE_URL_PATTERN.fullmatch(image_url)
    ):
        return image_url
    raise InvalidInputError(
        f"image_url={image_url!r:.80}; expected an http or https URL of at most "
        f"{MAX_IMAGE_URL_LENGTH} characters, without a user name, and with %20 for each space"
    )


class Approval(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One approval batch of a station."""

    batch_id: Index
    approved_at: float | None = None  # Unix seconds, by the station's clock
    part_id: Annotated[str, Meta(max_length=MAX_PART_ID_LENGTH)] | None = None
    # Of its first patches, instead of `approved_at` for a batch from release 0.3.0 or earlier.
    batch_digest: Annotated[str, Meta(pattern="^[0-9a-f]{1,64}$")] | None = None
    operator: Annotated[str, Meta(max_length=MAX_OPERATOR_LENGTH)] | None = None  # who approved it
    image_url: str | None = None  # where its plant keeps the image; refbank never requests it

    def __post_init__(self) -> None:
        validate_image_url(self.image_url)

    @property
    def identity(self) -> str | None:
        """Another disk issues batch IDs again, so an ID alone identifies nothing."""
        suffix = self.batch_digest if self.approved_at is None else float(self.approved_at)
        return None if suffix is None else f"{self.batch_id}-{suffix}"

    def matches(self, other: Approval) -> bool:
        """Compare within one upload, where a batch ID is unique."""
        identities = {self.identity, other.identity} - {None}
        return self.batch_id == other.batch_id and len(identities) <= 1

    def compute_checksum(self) -> int:
        """Return four digits that almost always differ for another disk's batch with this ID."""
        return zlib.crc32(repr(self.approved_at).encode()) % 10_000

    def is_same_batch(self, other: Approval) -> bool:
        """Compare approvals of different uploads."""
        return self.identity is not None and self.identity == other.identity


class ApprovalRows(msgspec.Struct, frozen=True, kw_only=True):
    approval: Approval
    row_indices: tuple[Index, ...]  # in the contribution
    patch_indices: tuple[Index | None, ...]  # of the same rows in the batch, row-major


class RowOrigin(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    batch_id: int
    approved_at: float | None
    part_id: str | None
    patch_index: int | None
    batch_digest: str | None = None
    operator: str | None = None
    image_url: str | None = None


class Original(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A lost upload of the same station, all or some of whose rows an upload sends again.

    The resend inherits its removals, and with `receipt_signature` its time of acknowledgement.
    """

    digest: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    row_indices: tuple[Index | None, ...] = ()  # in the original, of each resent row if known
    receipt_signature: Annotated[str, Meta(max_length=256)] | None = None
    # Counts only if `receipt_signature` lacks the time, as those of release 0.4.0 do.
    acknowledged_at: Annotated[float, Meta(ge=0)] | None = None


class Origins(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    approvals: tuple[ApprovalRows, ...]
    sent_at: float  # by the clock of each `approved_at`
    originals: Annotated[tuple[Original, ...], Meta(max_length=MAX_ORIGINAL_COUNT)] = ()

    def find_row(self, row_index: int) -> RowOrigin | None:
        for item in self.approvals:
            if row_index in item.row_indices:
                patch_index = item.patch_indices[item.row_indices.index(row_index)]
                return RowOrigin(**msgspec.structs.asdict(item.approval), patch_index=patch_index)
        return None

    def find_time_range(self) -> tuple[float, float] | None:
        """Return the first and last `approved_at`, or None if any is unknown."""
        times = [t for item in self.approvals if (t := item.approval.approved_at) is not None]
        return (min(times), max(times)) if 0 < len(times) == len(self.approvals) else None

    def list_rows(self, approval: Approval) -> list[int]:
        matching = (item for item in self.approvals if item.approval.matches(approval))
        return [index for item in matching for index in item.row_indices]

    def find_batch_rows(self, approval: Approval) -> list[int]:
        """Return the rows of a batch that another upload has named."""
        matching = (item for item in self.approvals if item.approval.is_same_batch(approval))
        return [index for item in matching for index in item.row_indices]


def decode_origins(encoded: bytes | memoryview, row_count: int) -> Origins:
    try:
        origins = msgspec.json.decode(encoded, type=Origins)
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"origins is invalid: {error}") from error
    indices = [index for item in origins.approvals for index in item.row_indices]
    if (
        max(indices, default=0) >= row_count
        or len(set(indices)) < len(indices)
        or any(len(item.row_indices) != len(item.patch_indices) for item in origins.approvals)
    ):
        raise InvalidInputError(
            f"origins must have distinct row_indices below row_count={row_count}, and one patch "
            "index for each"
        )
    if any(len(item.row_indices) not in (0, row_count) for item in origins.originals):
        raise InvalidInputError(
            f"each of origins.originals must have no row_indices, or row_count={row_count}"
        )
    return origins
