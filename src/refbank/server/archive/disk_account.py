"""One node's account of its disk: the space that it has promised, and who may take the rest.

A majority stores each new blob of a client, and each of those nodes decides here. So a majority
has room for every acknowledged upload's version, and for one further version that applies removals.
A second merger or a cancelled round leaves its draft until the next version, so it also has room
for one *spare draft*. Each commit frees such a draft, so the part types can share that room.
See journal/disk-account.md.
"""

from __future__ import annotations

import contextlib
import math
import shutil
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from refbank.banks.disk_space import (
    InsufficientSpaceError,
    check_spare_space,
    estimate_merge_disk_bytes,
    estimate_removal_disk_bytes,
)
from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.messages import PartType
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import Tail
from refbank.storage.disk_reserve import (
    compute_upload_reserve,
    measure_directory_bytes,
    measure_upload_space,
)

Writer = Literal["compaction", "merge", "resize"]

_REFRESH_SECONDS = 0.2
_UPLOAD_EXPIRY_SECONDS = 60.0  # of a stored upload that no poll has found in the tail
_RESERVATION_EXPIRY_SECONDS = 1800.0  # if its builder has failed without releasing it
_REFUSAL_SECONDS = 60.0  # for which a refusal shows in the status


class SpaceRequest(msgspec.Struct, frozen=True, kw_only=True):
    """It replaces the part type's earlier reservation for the same writer."""

    writer: Writer
    byte_count: int  # 0 releases it


class _StoredUpload(NamedTuple):
    row_count: int
    head_version: int
    expires_at: float


class _StoredDraft(NamedTuple):
    head_version: int
    byte_count: int  # of its new segments


class _Commitments(NamedTuple):
    """Those that no merge ends. The disk's probe replaces them, in its own thread."""

    removal_bytes: int = 0  # of the largest version that removals can need
    move_bytes: Mapping[str, int] = {}  # that each arriving part type that fits has yet to copy


class DiskAccount:
    def __init__(self, directory: Path, coordinator: Coordinator) -> None:
        """`directory` has a subdirectory for each part type ID, and may not exist yet."""
        self._root, self._coordinator = directory, coordinator
        self.list_tails: Callable[[], Mapping[str, Tail]] = dict  # the unpublished ones, by name
        self._commitments = _Commitments()
        self._uploads: dict[str, dict[str, _StoredUpload]] = {}  # by part type and blob
        self._row_counts: dict[str, int] = {}  # of the tails and `_uploads` together
        self._drafts: dict[str, _StoredDraft] = {}  # by part type
        self._merge_bytes = self._largest_draft_bytes = 0
        self._refreshed_at = -math.inf
        self._writing_bytes = 0
        self._reservations: dict[tuple[str, Writer], tuple[int, float]] = {}  # bytes, expiry time
        self._refusal = 0, -math.inf  # the bytes and the time of the last lasting one

    @property
    def _directory(self) -> Path:
        return self._root if self._root.exists() else self._root.parent

    # Lasting commitments

    def measure_stored_bytes(self, part_type: PartType) -> int:
        """It blocks."""
        return measure_directory_bytes(self._root / part_type.part_type_id)

    def update_commitments(self) -> _Commitments:
        """It blocks. A move that does not fit claims nothing, since it does not copy."""
        catalog, group = self._coordinator.catalog, self._coordinator.peers.member.group
        part_types, heads = catalog.part_types, catalog.heads
        removal_sizes = [
            estimate_removal_disk_bytes(part_type.dimension, head.row_count, head.vector_count)
            for name, part_type in part_types.items()
            if part_type.group == group and (head := heads.get(name))
        ]
        removal_bytes, move_bytes = max(removal_sizes, default=0), {}
        free_bytes = measure_upload_space(self._directory, removal_bytes)
        for name, move in sorted(catalog.moves.items()):
            if move.state != "complete" and move.target == group and name in part_types:
                stored_bytes = self.measure_stored_bytes(part_types[name])
                if (byte_count := max((move.byte_count or 0) - stored_bytes, 0)) < free_bytes:
                    move_bytes[name] = byte_count
                    free_bytes -= byte_count
        self._commitments = commitments = _Commitments(removal_bytes, move_bytes)
        return commitments

    def has_room_for_move(self, name: str) -> bool:
        """It blocks."""
        return name in self.update_commitments().move_bytes

    def measure_free_bytes(self) -> int:
        """Return the space for uploads once all running merges and compactions have ended."""
        removal_bytes, move_bytes = self._commitments
        free_bytes = measure_upload_space(self._directory, removal_bytes)
        return max(free_bytes - sum(move_bytes.values()), 0)

    def measure_reported_bytes(self) -> int:
        """Return the free bytes, or 0 while they are too few for a recent upload. It blocks."""
        self.update_commitments()
        free_bytes, (refused_bytes, refused_at) = self.measure_free_bytes(), self._refusal
        is_recent = time.monotonic() - refused_at < _REFUSAL_SECONDS
        return 0 if is_recent and free_bytes < refused_bytes else free_bytes

    # Unpublished uploads

    def _estimate_draft_bytes(self, part_type: PartType, row_count: int) -> int:
        has_head = part_type.name in self._coordinator.catalog.heads
        return estimate_merge_disk_bytes(part_type, row_count, has_head=has_head)

    def _refresh_merges(self) -> None:
        if (now := time.monotonic()) - self._refreshed_at <= _REFRESH_SECONDS:
            return
        catalog, tails = self._coordinator.catalog, self.list_tails()
        row_counts = {name: tail.row_count for name, tail in tails.items()}
        for name, uploads in list(self._uploads.items()):
            head, polled = catalog.heads.get(name), set(tails.get(name, Tail()).list_blobs())
            self._uploads[name] = uploads = {
                blob: upload
                for blob, upload in uploads.items()
                if blob not in polled
                and now < upload.expires_at
                and upload.head_version >= (head.version if head else 0)
            }
            row_counts[name] = row_counts.get(name, 0) + sum(u.row_count for u in uploads.values())
            if not uploads:
                del self._uploads[name]
        self._row_counts, self._refreshed_at = row_counts, now
        self._drafts = {
            name: draft
            for name, draft in self._drafts.items()
            if name in row_counts
            and draft.head_version == (head.version if (head := catalog.heads.get(name)) else 0)
        }
        sizes = {
            name: self._estimate_draft_bytes(part_type, row_count)
            for name, row_count in row_counts.items()
            if (part_type := catalog.part_types.get(name))
        }
        written_bytes = sum(min(d.byte_count, sizes.get(n, 0)) for n, d in self._drafts.items())
        self._merge_bytes = sum(sizes.values()) - written_bytes
        self._largest_draft_bytes = max(sizes.values(), default=0)

    def _count_spare_draft_bytes(self, draft_bytes: int) -> int:
        """Return what a spare draft needs beyond the reserve that uploads leave."""
        disk_bytes = shutil.disk_usage(self._directory).total if draft_bytes else 0
        removal_bytes = self._commitments.removal_bytes
        reserve_bytes = compute_upload_reserve(disk_bytes, removal_bytes + draft_bytes)
        return reserve_bytes - compute_upload_reserve(disk_bytes, removal_bytes)

    def _estimate_added_bytes(self, part_type: PartType, row_count: int) -> int:
        earlier_count = self._row_counts.get(part_type.name, 0)
        total_bytes = self._estimate_draft_bytes(part_type, earlier_count + row_count)
        return total_bytes - self._estimate_draft_bytes(part_type, earlier_count)

    def count_pending_bytes(self, now: float, draft_bytes: int = 0) -> int:
        """Return what the running writes, the merges and the reserved bases are about to take.

        The spare draft has at least `draft_bytes`.
        """
        self._refresh_merges()
        reserved_bytes = sum(size for size, end in self._reservations.values() if now < end)
        spare_bytes = self._count_spare_draft_bytes(max(self._largest_draft_bytes, draft_bytes))
        return self._writing_bytes + self._merge_bytes + spare_bytes + reserved_bytes

    def check_space(self, part_type: PartType, byte_count: int, row_count: int = 0) -> None:
        """Raise unless `byte_count` bytes fit, and the version that merges `row_count` new rows.

        The error is an OverloadedError if only pending work is in the way, and otherwise an
        UnavailableError. It is no OSError, since a node whose write has failed starts no merge.
        """
        free_bytes, now = self.measure_free_bytes(), time.monotonic()
        draft_bytes = self._estimate_draft_bytes(part_type, row_count)
        own_bytes = byte_count + draft_bytes + self._count_spare_draft_bytes(draft_bytes)
        if own_bytes >= free_bytes:
            self._refusal = own_bytes + 1, now
            raise UnavailableError(
                f"a storage node has no space for uploads: the request needs {own_bytes / 1e6:,.1f}"
                f" MB, and its disk has {free_bytes / 1e6:,.1f} MB beyond what it keeps for "
                "removals, moves and metadata"
            )
        self._refresh_merges()
        total_count = self._row_counts.get(part_type.name, 0) + row_count
        draft_bytes = self._estimate_draft_bytes(part_type, total_count)
        required_bytes = self.count_pending_bytes(now, draft_bytes) + byte_count
        required_bytes += self._estimate_added_bytes(part_type, row_count)
        if required_bytes > free_bytes:
            raise OverloadedError(
                f"a disk of part_type={part_type.name!r} has {free_bytes / 1e6:,.0f} MB for "
                f"uploads, and this request and the unpublished ones need "
                f"{required_bytes / 1e6:,.0f} MB; retry later, or enlarge it"
            )

    @contextlib.contextmanager
    def claim_space(
        self, part_type: PartType, byte_count: int, row_count: int = 0
    ) -> Iterator[None]:
        """Like `check_space`. The bytes count as taken until the block has written them."""
        self.check_space(part_type, byte_count, row_count)
        self._writing_bytes += byte_count
        try:
            yield
        finally:
            self._writing_bytes -= byte_count

    def has_upload(self, name: str, blob: str) -> bool:
        return blob in self._uploads.get(name, ())

    def record_upload(
        self, part_type: PartType, blob: str, row_count: int, head_version: int
    ) -> None:
        """Keep the space for the upload's merge, until the tail or a version has it."""
        name, expires_at = part_type.name, time.monotonic() + _UPLOAD_EXPIRY_SECONDS
        if not self.has_upload(name, blob):
            self._merge_bytes += self._estimate_added_bytes(part_type, row_count)
            self._row_counts[name] = self._row_counts.get(name, 0) + row_count
        upload = _StoredUpload(row_count, head_version, expires_at)
        self._uploads.setdefault(name, {})[blob] = upload
        draft_bytes = self._estimate_draft_bytes(part_type, self._row_counts.get(name, 0))
        self._largest_draft_bytes = max(self._largest_draft_bytes, draft_bytes)

    def record_draft(self, name: str, head_version: int, byte_count: int) -> None:
        """Do not count the stored segments of a draft again. Its successor is a spare draft."""
        draft = _StoredDraft(head_version, byte_count)
        self._drafts[name] = max(draft, self._drafts.get(name, draft))

    # Optional writes

    def reserve_bytes(self, part_type: str, request: SpaceRequest, now: float) -> str:
        """Return the reason for a refusal, or "" if the space is reserved."""
        self._reservations.pop(key := (part_type, request.writer), None)
        if request.byte_count:
            removal_bytes, move_bytes = self._commitments
            try:
                check_spare_space(
                    self._directory,
                    request.byte_count,
                    self.count_pending_bytes(now) + sum(move_bytes.values()),
                    removal_bytes,
                    stores_uploads=not self._coordinator.peers.member.is_scoring_only,
                )
            except InsufficientSpaceError as error:
                return str(error)
            self._reservations[key] = request.byte_count, now + _RESERVATION_EXPIRY_SECONDS
        return ""

    def count_kept_bytes(self, now: float) -> int:
        """Return the free bytes that the cached shards of other groups must leave."""
        removal_bytes, move_bytes = self._commitments
        byte_count = self.count_pending_bytes(now) + sum(move_bytes.values())
        if self._coordinator.peers.member.group is not None:
            disk_bytes = shutil.disk_usage(self._directory).total
            byte_count += compute_upload_reserve(disk_bytes, removal_bytes)
        return byte_count
