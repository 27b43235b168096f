"""How held and rejected uploads are stored: metadata records, and a blob while they are held.

A held blob contains its contribution ID, so nothing else has its digest. It can therefore be
deleted as soon as its upload is approved or rejected.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from refbank.banks.origins import encode_trailer, split_trailer
from refbank.banks.segments import decode_segment, encode_segment
from refbank.protocol.ledger import Removal
from refbank.protocol.origins import Origins
from refbank.protocol.reviews import HeldContribution, Rejection
from refbank.server.cluster import keys
from refbank.server.ledger.tail import list_values
from refbank.storage.blobs import BlobStore
from refbank.storage.metadata import Record
from refbank.vectors import Vectors

_HELD_KIND = "held-upload"


class HeldEntry(msgspec.Struct, frozen=True, kw_only=True):
    """The value of a held key, and of a rejected key, whose blob is deleted."""

    review: HeldContribution
    blob: str
    removed_ids: frozenset[int] = frozenset()  # whose near copies the review's reason covers
    refused_request_id: str | None = None  # of the approval that last extended that reason

    def reject(self, removal: Removal) -> HeldEntry:
        """Return the entry with the rejection `removal`, unless it already has one."""
        rejection = self.review.rejection or Rejection(
            rejected_by=removal.author,
            reason=removal.reason or None,
            rejected_at=removal.created_at,
        )
        return HeldEntry(review=replace(self.review, rejection=rejection), blob=self.blob)


def create_rejection(
    contribution_id: str, rejection: Rejection, station_id: str | None = None
) -> Removal:
    return Removal(
        kind="rejection",
        contribution_id=contribution_id,
        author=rejection.rejected_by,
        reason=rejection.reason or "",
        created_at=rejection.rejected_at,
        rejected_station_id=station_id,
    )


def list_review_keys(part_type: str, contribution_id: str) -> list[str]:
    """Return the held key and the rejected key. At most one of them exists."""
    return [
        keys.format_held_prefix(part_type) + contribution_id,
        keys.format_rejected_key(part_type, contribution_id),
    ]


def list_held_keys(review: HeldContribution) -> list[str]:
    """Return the keys that a held upload occupies: its record and its sequence."""
    return [
        keys.format_held_prefix(review.part_type) + review.contribution_id,
        keys.format_reservation_key(review.part_type, review.station_id, review.sequence),
    ]


def find_review_entry(
    records: Mapping[str, Record], part_type: str, contribution_id: str
) -> HeldEntry | None:
    for key in list_review_keys(part_type, contribution_id):
        if key in records:
            return msgspec.json.decode(records[key].value, type=HeldEntry)
    return None


def decode_held_entries(records: Mapping[str, Record], part_type: str) -> list[HeldEntry]:
    """Return the part type's held uploads, oldest first."""
    values = list_values(records, keys.format_held_prefix(part_type))
    return [msgspec.json.decode(value, type=HeldEntry) for value in values]


def decode_rejections(records: Mapping[str, Record], part_type: str) -> list[Removal]:
    """Return those of the rejected keys. Below feature level 3, nothing else records them."""
    values = list_values(records, keys.format_rejected_key(part_type, ""))
    reviews = (msgspec.json.decode(value, type=HeldEntry).review for value in values)
    return [create_rejection(r.contribution_id, r.rejection) for r in reviews if r.rejection]


def list_held_blobs(records: Mapping[str, Record], part_type: str) -> list[str]:
    return [entry.blob for entry in decode_held_entries(records, part_type)]


def write_held_blob(
    blobs: BlobStore, contribution_id: str, vectors: Vectors, origins: Origins | None = None
) -> str:
    identifier = np.frombuffer(contribution_id.encode(), np.uint8)
    segment = encode_segment(_HELD_KIND, {"contribution_id": identifier, "vectors": vectors})
    return blobs.write([*segment, encode_trailer(origins)])


def read_held_blob(blobs: BlobStore, digest: str) -> Vectors:
    return decode_segment(split_trailer(blobs.read(digest))[0], _HELD_KIND)["vectors"]
