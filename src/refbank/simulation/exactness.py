"""Compares sampled answers with a float64 scan of the contributions that a version selects.

The scan reads the stored contributions, verified against their receipts, and never an index.
"""

from __future__ import annotations

import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from refbank.banks.contributions import read_contribution
from refbank.client.sync_client import Client
from refbank.errors import UnavailableError
from refbank.protocol.ledger import LedgerChunk, LedgerEntry
from refbank.protocol.manifests import decode_manifest
from refbank.simulation.brute_force import compute_nearest_distances
from refbank.storage.blobs import BlobStore
from refbank.vectors import Distances, VectorIds, Vectors, compute_vectors_digest

RELATIVE_TOLERANCE = 1e-6
_DOWNLOAD_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True)
class Answer:
    """Some patches of one part, and what the cluster returned for them."""

    part_type: str
    version: int
    patches: Vectors
    distances: NDArray[np.floating[Any]]
    vector_ids: VectorIds


def _download_blob(client: Client, part_type: str, digest: str) -> bytes:
    pages: list[bytes] = []
    client.download_blob(part_type, digest, pages.append, timeout_seconds=_DOWNLOAD_TIMEOUT_SECONDS)
    return b"".join(pages)


def _list_ledger_entries(client: Client, part_type: str, last_version: int) -> list[LedgerEntry]:
    entries: list[LedgerEntry] = []
    digest: str | None = client.get_manifest(part_type, last_version).digest
    while digest is not None:  # Version numbers have gaps after a restore or a deletion.
        manifest = decode_manifest(_download_blob(client, part_type, digest))
        encoded = _download_blob(client, part_type, manifest.ledger)
        entries += reversed(msgspec.json.decode(encoded, type=LedgerChunk).entries)
        digest = manifest.previous_digest
    return entries[::-1]


def _download_vectors(client: Client, entry: LedgerEntry) -> Vectors:
    receipt, digest = entry.contribution.receipt, entry.contribution.blob
    with tempfile.TemporaryDirectory() as directory:
        blobs = BlobStore(Path(directory))
        blobs.get_path(digest).write_bytes(_download_blob(client, receipt.part_type, digest))
        vectors = read_contribution(blobs, digest)
    if compute_vectors_digest(vectors) != receipt.digest:
        raise UnavailableError(f"blob {digest} does not hold the vectors of {receipt}")
    return vectors


def check_answers(
    client: Client, name: str, answers: Sequence[Answer], thread_count: int
) -> list[str]:
    """Return one message for each patch of part type `name` with a wrong distance or vector ID."""
    patches = np.concatenate([answer.patches for answer in answers])
    distances = np.concatenate([answer.distances for answer in answers])
    vector_ids = np.concatenate([answer.vector_ids for answer in answers])
    patch_versions = np.concatenate([[a.version] * len(a.patches) for a in answers])
    versions, version_indices = np.unique(patch_versions, return_inverse=True)
    entries = _list_ledger_entries(client, name, int(versions[-1]))
    # The IDs have gaps after a restore, so `is_member` has a column for each ledger position.
    first_ids = np.array([entry.first_vector_id for entry in entries])
    starts = np.cumsum([0, *(entry.contribution.receipt.row_count for entry in entries)])
    is_member = np.zeros((len(versions), starts[-1]), bool)
    for index, version in enumerate(versions.tolist()):
        row_ids = client.export_vector_ids(name, version)
        owners = first_ids.searchsorted(row_ids, "right") - 1
        is_member[index, starts[owners] + row_ids - first_ids[owners]] = True
    named_distances = np.full(len(patches), np.inf)  # to the rows that `vector_ids` names

    def scan_contribution(entry: LedgerEntry) -> Distances:
        vectors, first_id = _download_vectors(client, entry), entry.first_vector_id
        start = starts[first_ids.searchsorted(first_id)]
        members = is_member[:, start : start + len(vectors)]
        is_common = members.all(axis=0)
        nearest = compute_nearest_distances(patches, vectors[is_common])
        for index, version_members in enumerate(members):
            rows, selected = vectors[version_members & ~is_common], version_indices == index
            others = compute_nearest_distances(patches[selected], rows)
            nearest[selected] = np.minimum(nearest[selected], others)
        named = np.flatnonzero((vector_ids >= first_id) & (vector_ids < first_id + len(vectors)))
        named = named[members[version_indices[named], vector_ids[named] - first_id]]
        differences = vectors[vector_ids[named] - first_id].astype(np.float64) - patches[named]
        named_distances[named] = np.linalg.norm(differences, axis=1)
        return nearest

    expected = np.full(len(patches), np.inf)
    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as threads:
        for nearest in threads.map(scan_contribution, entries):
            np.minimum(expected, nearest, out=expected)
    is_exact = np.isclose([distances, named_distances], expected, RELATIVE_TOLERANCE, 0).all(axis=0)
    return [
        f"version {patch_versions[i]} of {name} returned distance {distances[i]:.9g} to vector "
        f"{vector_ids[i]}, which is at {named_distances[i]:.9g}; expected {expected[i]:.9g}"
        for i in np.flatnonzero(~is_exact)
    ]
