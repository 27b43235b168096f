"""Contribution blobs, whose rows can be read and verified one at a time.

A record is one float32 row, as uint32 words w, followed by the 64-bit checksum
`key + m[0] * row_index + sum(m[1:] * w)` modulo 2**64. The multipliers m are fixed, odd and
pseudorandom, so any change of one word is detected. The key is the start of the rows' digest,
which the ledger holds, so a record of another blob or another offset fails too.
"""

from __future__ import annotations

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.origins import encode_trailer, split_trailer
from refbank.banks.segments import decode_segment, encode_segment
from refbank.protocol.origins import Origins
from refbank.storage.blobs import BlobStore
from refbank.vectors import MAX_DIMENSION, VectorIds, Vectors, compute_vectors_digest

# A contribution table has this dtype and one element per contribution, in ledger order.
CONTRIBUTION_DTYPE = np.dtype(
    [
        ("first_vector_id", "<i8"),
        ("row_count", "<i8"),
        ("version", "<i8"),
        ("retracted_version", "<i8"),  # 0 if it is not retracted
        ("sequence", "<i8"),
        ("acknowledged_at", "<f8"),
        ("residual_radius", "<f8"),
        ("id_key", "S16"),
        ("digest_key", "<u8"),
        ("station_index", "<i8"),
        ("blob", "V32"),
    ]
)
ContributionTable = NDArray[np.void]

CONTRIBUTION_KIND = "contribution"
CHECKSUM_MULTIPLIERS = (
    np.frombuffer(blake3(b"refbank rows").digest(8 * (MAX_DIMENSION + 1)), "<u8") | 1
)


def compute_digest_key(digest: str) -> int:
    return int(digest[:16], 16)


def _compute_checksums(
    words: NDArray[np.uint32], row_indices: VectorIds, keys: NDArray[np.uint64] | np.uint64
) -> NDArray[np.uint64]:
    sums: NDArray[np.uint64] = np.einsum(
        "ij,j->i", words, CHECKSUM_MULTIPLIERS[1 : 1 + words.shape[1]]
    )
    sums += row_indices.astype(np.uint64) * CHECKSUM_MULTIPLIERS[0] + keys
    return sums


def encode_contribution(
    vectors: Vectors, digest: str, origins: Origins | None
) -> list[bytes | memoryview]:
    """Return the chunks of the blob. `digest` is that of `vectors`."""
    key = np.uint64(compute_digest_key(digest))
    records = np.empty((len(vectors), vectors.shape[1] + 2), np.uint32)
    records[:, :-2] = vectors.view(np.uint32)
    checksums = _compute_checksums(records[:, :-2], np.arange(len(vectors)), key)
    records[:, -2:] = checksums.view(np.uint32).reshape(-1, 2)
    segment = encode_segment(CONTRIBUTION_KIND, {"records": records})
    return [*segment, encode_trailer(origins)]


def write_contribution(blobs: BlobStore, vectors: Vectors, origins: Origins | None = None) -> str:
    return blobs.write(encode_contribution(vectors, compute_vectors_digest(vectors), origins))


def read_contribution(blobs: BlobStore, digest: str) -> Vectors:
    """Return all rows as a strided view."""
    segment, _ = split_trailer(blobs.read(digest))
    return decode_segment(segment, CONTRIBUTION_KIND)["records"][:, :-2].view(np.float32)
