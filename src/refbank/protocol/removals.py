"""The removal set of a part type, and the resolver that maps it to rows. No I/O.

The set only grows, and a removal need not have a target in the ledger. Every recovery of removals
is therefore a set union, whatever its source and order.
"""

from __future__ import annotations

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from refbank.errors import InvalidInputError
from refbank.protocol.ledger import (
    LedgerChunk,
    Removal,
    Retraction,
    Withdrawal,
    compute_contribution_id,
    format_station_target,
)
from refbank.protocol.limits import MAX_SEQUENCE, validate_name
from refbank.protocol.origins import Approval, Original, Origins
from refbank.protocol.withdrawals import MAX_WITHDRAWN_ROW_COUNT

# Tails, entry copies and signed pages store a removal in the format of release 0.5.0 if it has one.
_Item = TypeVar("_Item")  # a removal, or a record that holds one
StoredRemoval = Retraction | Withdrawal | Removal


class RemovalListQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    after_version: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] = 0


class RemovalList(msgspec.Struct, frozen=True, kw_only=True):
    """One page. The last one includes the removals that no version records yet."""

    removals: list[Removal]
    next_after_version: int | None = None  # of the next query; None on the last page


class AddedRemovals(msgspec.Struct, frozen=True, kw_only=True):
    contribution_ids: list[str]  # acknowledged; a later version removes rows of each


def convert_to_removal(item: StoredRemoval) -> Removal:
    """A part of a split removal yields the largest removal that it proves to be requested."""
    if isinstance(item, Withdrawal):
        item = item.get_requested_removal()
    if isinstance(item, Retraction):
        return Removal(
            kind="retraction",
            contribution_id=item.contribution_id,
            author=item.retracted_by,
            reason=item.reason,
            created_at=item.retracted_at,
        )
    if isinstance(item, Withdrawal):
        return Removal(
            kind="withdrawal",
            contribution_id=item.contribution_id,
            row_indices=item.row_indices,
            approval=item.approval,
            author=item.withdrawn_by,
            reason=item.reason,
            created_at=item.withdrawn_at,
        )
    return item


def convert_to_stored(removal: Removal) -> StoredRemoval:
    """The inverse of `convert_to_removal`."""
    if removal.contribution_id is None or removal.kind == "rejection":
        return removal
    if removal.kind == "retraction":
        return Retraction(
            contribution_id=removal.contribution_id,
            retracted_by=removal.author,
            reason=removal.reason,
            retracted_at=removal.created_at,
        )
    return Withdrawal(
        contribution_id=removal.contribution_id,
        row_indices=removal.row_indices,
        approval=removal.approval,
        withdrawn_by=removal.author,
        reason=removal.reason,
        withdrawn_at=removal.created_at,
    )


def select_retractions(removals: Iterable[Removal]) -> tuple[Retraction, ...]:
    return tuple(x for x in map(convert_to_stored, removals) if isinstance(x, Retraction))


def select_withdrawals(removals: Iterable[Removal]) -> tuple[Withdrawal, ...]:
    """Omit the withdrawals of batches, which name no contribution."""
    return tuple(x for x in map(convert_to_stored, removals) if isinstance(x, Withdrawal))


def unite_removals(items: Iterable[StoredRemoval]) -> list[Removal]:
    """Return the first record of each `removal_id`.

    The parts of split removals come last, since those of a retraction lack its author.
    """
    united: dict[str, Removal] = {}
    for item in sorted(items, key=lambda item: isinstance(item, Withdrawal) and item.is_partial):
        removal = convert_to_removal(item)
        united.setdefault(removal.removal_id, removal)
    return list(united.values())


def split_removals(
    removals: Iterable[_Item], max_count: int, max_bytes: int
) -> Iterator[list[_Item]]:
    """Yield consecutive batches within both limits. One that is larger by itself comes alone."""
    batch, byte_count = list[_Item](), 0
    for removal in removals:
        size = len(msgspec.json.encode(removal))
        if batch and (len(batch) == max_count or byte_count + size > max_bytes):
            yield batch
            batch, byte_count = [], 0
        batch.append(removal)
        byte_count += size
    if batch:
        yield batch


def validate_removal(removal: Removal) -> Removal:
    """Raise InvalidInputError unless a client's record has exactly one well-formed target."""
    is_withdrawal, indices = removal.kind == "withdrawal", removal.row_indices
    if removal.contribution_id is None:
        validate_name(removal.station_id or "", "station_id")
        has_batch = removal.approval is not None and removal.approval.identity is not None
        is_valid = is_withdrawal and has_batch and not indices
    else:
        validate_name(removal.contribution_id, "contribution_id")
        is_valid = removal.station_id is None and is_withdrawal == bool(indices)
        is_valid &= is_withdrawal or removal.approval is None
    is_ascending = all(a < b for a, b in itertools.pairwise(indices))
    # The conversion changes a record with the author of a part of a split removal.
    if not (
        is_valid and is_ascending and convert_to_removal(convert_to_stored(removal)) == removal
    ):
        raise InvalidInputError(
            f"the {removal.kind} of {removal.target} by author={removal.author!r} is invalid; "
            "expected a contribution_id, for a withdrawal with ascending row_indices, or else a "
            "withdrawal with a station_id and an approval that has a time or a digest"
        )
    return removal


def describe_target(removal: Removal) -> str:
    if removal.contribution_id is None and removal.approval is not None:
        return f"batch_id={removal.approval.batch_id} of station_id={removal.station_id}"
    rows = f"{len(removal.row_indices)} rows of " if removal.row_indices else ""
    station = f" of station_id={key}" if (key := removal.rejected_station_id) else ""
    return f"{rows}contribution_id={removal.contribution_id}{station}"


def list_chunk_removals(chunk: LedgerChunk) -> list[Removal]:
    return unite_removals([*chunk.retractions, *chunk.withdrawals, *chunk.removals])


@dataclass(frozen=True)
class UploadRows:
    """What the resolver needs of an upload. Without `origins`, only its own ID selects rows."""

    contribution_id: str
    row_count: int
    part_type: str = ""
    station_id: str = ""
    origins: Origins | None = None

    def index_originals(self) -> dict[str, Original]:
        """Return the other uploads whose rows it resends, by contribution ID."""
        originals = {
            compute_contribution_id(self.part_type, self.station_id, item.digest): item
            for item in (self.origins.originals if self.origins else ())
        }
        originals.pop(self.contribution_id, None)
        return originals

    def list_targets(self) -> list[str]:
        """Return the `Removal.target` of every removal that can select its rows."""
        station_target = format_station_target(self.station_id)
        return [self.contribution_id, station_target, *self.index_originals()]


def resolve_removals(removals: Iterable[Removal], upload: UploadRows) -> list[Removal]:
    """Return what `removals` remove of `upload`, as removals that name it and its own rows.

    A removal selects rows by the upload's ID, by an original that the upload resends, or by an
    approval batch. A rejection acts as a retraction. Each result keeps its author, reason and time.
    """
    originals, resolved = upload.index_originals(), list[Removal]()
    batches = defaultdict(list)
    for item in upload.origins.approvals if upload.origins else ():
        batches[item.approval.identity].append(item)

    def select_rows(removal: Removal) -> Iterator[tuple[Iterable[int], Approval | None]]:
        if removal.contribution_id == upload.contribution_id:
            yield removal.row_indices, removal.approval
        elif original := originals.get(removal.target):
            withdrawn = set(removal.row_indices)
            indices = (i for i, index in enumerate(original.row_indices) if index in withdrawn)
            yield indices, removal.approval
        elif removal.station_id == upload.station_id and removal.approval:
            for item in batches.get(removal.approval.identity or "", ()):
                yield item.row_indices, item.approval

    for removal in removals:
        if removal.kind != "withdrawal":
            if removal.target == upload.contribution_id or removal.target in originals:
                resolved.append(
                    replace(removal, kind="retraction", contribution_id=upload.contribution_id)
                )
            continue
        for selected, approval in select_rows(removal):
            indices = sorted(index for index in set(selected) if index < upload.row_count)
            resolved += (
                replace(
                    removal,
                    contribution_id=upload.contribution_id,
                    row_indices=tuple(indices[start : start + MAX_WITHDRAWN_ROW_COUNT]),
                    station_id=None,
                    approval=approval,
                )
                for start in range(0, len(indices), MAX_WITHDRAWN_ROW_COUNT)
            )
    return unite_removals(resolved)
