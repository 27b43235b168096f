"""How held and rejected uploads are stored: metadata records, and a blob while they are held.

A held blob contains its contribution ID, so nothing else has its digest. It can therefore be
deleted as soon as its upload is approved or rejected.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec
import numpy as np

from refbank.banks.origins import encode_trailer, split_trailer
from refbank.banks.segments import decode_segment, encode_segment
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.origins import Origins
from refbank.protocol.reviews import HeldContribution
from refbank.server.cluster import keys
from refbank.storage.blobs import BlobStore
from refbank.storage.metadata import Record
from refbank.vectors import Vectors

_HELD_KIND = "held-upload"


class HeldEntry(msgspec.Struct, frozen=True, kw_only=True):
    """The value of a held key, and of a rejected key, whose blob is deleted."""

    review: HeldContribution
    blob: str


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
    prefix = keys.format_held_prefix(part_type)
    ordered = sorted((r.revision, r.value) for key, r in records.items() if key.startswith(prefix))
    return [msgspec.json.decode(value, type=HeldEntry) for _, value in ordered]


def decode_deferred_withdrawals(
    records: Mapping[str, Record], part_type: str, contribution_id: str
) -> list[Withdrawal]:
    """Return the withdrawals that were recorded while the upload was held."""
    record = records.get(keys.format_deferred_withdrawals_key(part_type, contribution_id))
    return msgspec.json.decode(record.value, type=list[Withdrawal]) if record else []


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
