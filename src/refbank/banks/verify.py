"""Recomputes a version's ledger, rows and certificate from its blobs.

Verification uses neither the history index nor the checkpoint, and shares no logic with repair.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise

import msgspec
import numpy as np
from blake3 import blake3

from refbank.banks.contributions import read_contribution
from refbank.banks.history import create_table
from refbank.banks.row_changes import replay_row_changes
from refbank.banks.shards import find_corrupt_rows, load_shard
from refbank.banks.store import PartTypeStore, iterate_chain
from refbank.banks.vector_reader import VectorReader
from refbank.errors import InvalidInputError
from refbank.protocol.ledger import Contribution, LedgerEntry
from refbank.protocol.manifests import Manifest, encode_manifest
from refbank.protocol.routing import Router
from refbank.search import ExactIndex, search_indexes
from refbank.vectors import VectorIds, Vectors, compute_vectors_digest

MAX_CERTIFIED_FACTOR = 2.05
_TOLERANCE = 1e-9
_BATCH_VALUE_COUNT = 2**24


class Check(msgspec.Struct, frozen=True):
    name: str
    passed: bool
    detail: str


class VerificationReport(msgspec.Struct, frozen=True, kw_only=True):
    part_type: str
    version: int
    digest: str
    passed: bool
    checks: tuple[Check, ...]  # a failure omits the checks that depend on it


def _is_close(first: float, second: float) -> bool:
    return math.isclose(first, second, rel_tol=_TOLERANCE)


def _was_recovered(
    contribution: Contribution, manifest: Manifest, previous: Manifest | None
) -> bool:
    """Return whether `manifest` lists a contribution that the ledger had lost for a time.

    Its station may meanwhile have used the same sequence for other vectors.
    """
    has_skipped_numbers = manifest.version > (previous.version if previous else 0) + 1
    was_orphan = contribution.was_orphan
    if was_orphan is None and previous is not None:  # Only the nodes' clocks can tell.
        was_orphan = contribution.receipt.acknowledged_at < previous.created_at
    return has_skipped_numbers or bool(was_orphan)


class _Verifier:
    def __init__(
        self,
        store: PartTypeStore,
        manifest: Manifest,
        thread_count: int,
        report_progress: Callable[[int, int], object] | None,
    ) -> None:
        self._store, self._manifest, self._thread_count = store, manifest, thread_count
        self._report_progress, self._completed_count = report_progress, 0
        self._chain = list(iterate_chain(store.blobs, manifest))[::-1]
        self._chunks = [store.read_ledger_chunk(item) for item in self._chain]
        self._entries = [entry for chunk in self._chunks for entry in chunk.entries]
        self._retracted_ids = {r.contribution_id for c in self._chunks for r in c.retractions}
        self._withdrawn_rows: dict[str, list[int]] = {}  # by contribution ID
        for item in (item for chunk in self._chunks for item in chunk.withdrawals):
            self._withdrawn_rows.setdefault(item.contribution_id, []).extend(item.row_indices)
        table = create_table(self._entries, manifest.version)
        self._reader = VectorReader(store.blobs, table, manifest.dimension, thread_count)

    def _advance_progress(self, vector_count: int) -> None:
        self._completed_count += vector_count
        if self._report_progress is not None:
            total_count = self._manifest.vector_count + self._manifest.row_count
            self._report_progress(self._completed_count, total_count)

    def _is_retracted(self, entry: LedgerEntry) -> bool:
        return entry.contribution.receipt.contribution_id in self._retracted_ids

    def _list_withdrawn_rows(self, entry: LedgerEntry) -> list[int]:
        return self._withdrawn_rows.get(entry.contribution.receipt.contribution_id, [])

    def _iterate_batches(self, vector_ids: VectorIds) -> Iterator[VectorIds]:
        batch_size = _BATCH_VALUE_COUNT // self._manifest.dimension
        return (vector_ids[i : i + batch_size] for i in range(0, len(vector_ids), batch_size))

    def run_checks(self, check_shards: bool) -> Iterator[Check]:
        yield self._check_chain()
        yield (check := self._check_ledger())
        if not check.passed:
            return
        try:
            row_ids = replay_row_changes(self._store.blobs, self._manifest)
        except InvalidInputError as error:
            yield Check("rows", False, str(error))
            return
        yield (check := self._check_rows(row_ids))
        if not check.passed:
            return
        if check_shards:
            yield self.check_shards(row_ids)
        index = ExactIndex.build(
            self._reader.read_vectors(row_ids), row_ids=row_ids, thread_count=self._thread_count
        )
        radius, mismatch_count = self._compute_radius(index)
        detail = f"{mismatch_count} blobs differ from their receipts"
        yield Check("contributions", mismatch_count == 0, detail)
        yield from self._check_certificate(radius, self._compute_separation(index, row_ids))

    def _check_chain(self) -> Check:
        manifest = self._manifest
        passed = blake3(encode_manifest(manifest)).hexdigest() == manifest.digest and all(
            older.version < newer.version
            and (older.part_type, older.dimension) == (newer.part_type, newer.dimension)
            for older, newer in pairwise(self._chain)
        )
        return Check("digest chain", passed, f"{len(self._chain)} manifests")

    def _check_ledger(self) -> Check:
        identities: set[tuple[str | int, ...]] = set()
        retracted: set[str] = set()
        row_counts: dict[str, int] = {}  # by contribution ID
        entry_count = vector_count = skipped_count = error_count = 0
        previous = None
        for manifest, chunk in zip(self._chain, self._chunks, strict=True):
            error_count += manifest.skipped_vector_id_count < skipped_count
            skipped_count = manifest.skipped_vector_id_count
            sequence_keys: set[tuple[str, int]] = set()
            for entry in chunk.entries:
                receipt = entry.contribution.receipt
                sequence_keys.add(sequence_key := (receipt.station_id, receipt.sequence))
                keys: set[tuple[str | int, ...]] = {
                    (receipt.contribution_id,),
                    sequence_key,
                    (receipt.station_id, receipt.digest),
                }
                if _was_recovered(entry.contribution, manifest, previous):
                    keys.remove(sequence_key)
                expected_id = vector_count + skipped_count
                error_count += entry.first_vector_id != expected_id or bool(keys & identities)
                identities |= keys
                row_counts[receipt.contribution_id] = receipt.row_count
                entry_count, vector_count = entry_count + 1, vector_count + receipt.row_count
            identities |= sequence_keys  # No later upload may reuse a recovered sequence.
            for retraction in chunk.retractions:
                identifier = retraction.contribution_id
                error_count += (identifier,) not in identities or identifier in retracted
                retracted.add(identifier)
            for item in chunk.withdrawals:
                valid_indices = range(row_counts.get(item.contribution_id, 0))
                error_count += not all(index in valid_indices for index in item.row_indices)
            counts = (manifest.contribution_count, manifest.vector_count)
            error_count += counts != (entry_count, vector_count)
            previous = manifest
        withdrawn_count = sum(len(set(indices)) for indices in self._withdrawn_rows.values())
        detail = (
            f"{entry_count} contributions, {len(retracted)} retracted, {withdrawn_count} rows "
            f"withdrawn, {error_count} errors"
        )
        return Check("ledger", error_count == 0, detail)

    def _check_rows(self, row_ids: VectorIds) -> Check:
        manifest = self._manifest
        first_ids = [*(entry.first_vector_id for entry in self._entries), manifest.next_vector_id]
        is_valid = np.array([False, *(not self._is_retracted(e) for e in self._entries), False])
        withdrawn_ids = [
            e.first_vector_id + i for e in self._entries for i in self._list_withdrawn_rows(e)
        ]
        stops = [e.first_vector_id + e.contribution.receipt.row_count for e in self._entries]
        owners = np.searchsorted(first_ids, row_ids, "right")
        invalid_count = np.count_nonzero(
            ~is_valid[owners]
            | (row_ids >= np.array([0, *stops, 0])[owners])
            | np.isin(row_ids, withdrawn_ids)
        )
        passed = invalid_count == 0 and len(row_ids) == manifest.row_count <= manifest.capacity
        detail = f"{len(row_ids)} rows, {invalid_count} retracted, withdrawn or unacknowledged"
        return Check("rows", bool(passed), detail)

    def check_shards(self, row_ids: VectorIds) -> Check:
        blobs, layouts = self._store.blobs, self._manifest.shards
        router = Router.decode(blobs.read(self._manifest.router))
        if router.shard_count != len(layouts):
            return Check("shards", False, f"the router has shard_count={router.shard_count}")
        shard_ids, error_count = [], 0
        for shard, layout in enumerate(layouts):
            try:
                index = load_shard(blobs, layout, None, self._thread_count).index
            except InvalidInputError as error:
                return Check("shards", False, str(error))
            shard_ids.append(index.get_row_ids())
            for ids in self._iterate_batches(np.intersect1d(shard_ids[-1], row_ids, True)):
                vectors = self._reader.read_vectors(ids)
                is_misplaced = router.route_patches(vectors)[1][:, shard] > 0
                is_corrupt = find_corrupt_rows(index, ids, vectors, self._thread_count)
                error_count += int(np.count_nonzero(is_misplaced | is_corrupt))
        is_complete = np.array_equal(np.sort(np.concatenate(shard_ids)), row_ids)
        detail = (
            f"{len(layouts)} shards hold {'exactly' if is_complete else 'other rows than'} the "
            f"version's rows, {error_count} altered, misplaced or not found by a search"
        )
        return Check("shards", is_complete and error_count == 0, detail)

    def _find_max_distance(self, index: ExactIndex, parts: Sequence[Vectors]) -> float:
        if not parts or index.row_count == 0:
            return math.inf if parts else 0.0
        distances, _ = search_indexes(
            [index], np.concatenate(parts), top_count=1, thread_count=self._thread_count
        )
        return float(np.nanmax(distances))

    def _compute_radius(self, index: ExactIndex) -> tuple[float, int]:
        """Return the coverage radius, and the number of blobs that differ from their receipts."""
        radius, mismatch_count, value_count = 0.0, 0, 0
        parts: list[Vectors] = []
        for entry in self._entries:
            receipt = entry.contribution.receipt
            vectors = read_contribution(self._store.blobs, entry.contribution.blob)
            is_intact = vectors.shape == (receipt.row_count, self._manifest.dimension)
            if not is_intact or compute_vectors_digest(vectors) != receipt.digest:
                mismatch_count += 1
            elif not self._is_retracted(entry):
                if withdrawn_rows := self._list_withdrawn_rows(entry):
                    vectors = np.delete(vectors, withdrawn_rows, axis=0)
                parts += [vectors] if len(vectors) else []
                value_count += vectors.size
            if value_count >= _BATCH_VALUE_COUNT:
                radius = max(radius, self._find_max_distance(index, parts))
                parts, value_count = [], 0
            self._advance_progress(receipt.row_count)
        return max(radius, self._find_max_distance(index, parts)), mismatch_count

    def _compute_separation(self, index: ExactIndex, row_ids: VectorIds) -> float:
        separation = math.inf
        for ids in self._iterate_batches(row_ids):
            distances, _ = search_indexes(
                [index],
                index.get_vectors(ids),
                upper_bounds=np.full(len(ids), separation),
                excluded_row_ids=ids,
                thread_count=self._thread_count,
            )
            separation = min(separation, float(distances.min()))
            self._advance_progress(len(ids))
        return separation

    def _check_certificate(self, radius: float, separation: float) -> Iterator[Check]:
        manifest = self._manifest
        recorded_separation = math.inf if manifest.separation is None else manifest.separation
        for name, value, recorded in (
            ("coverage radius", radius, manifest.coverage_radius),
            ("separation", separation, recorded_separation),
        ):
            detail = f"recomputed {value:.9g}, recorded {recorded:.9g}"
            yield Check(name, _is_close(value, recorded), detail)
        factor = 1.0
        if radius > 0:
            is_bounded = manifest.row_count == manifest.capacity and separation > 0
            factor = 2 * max(1.0, radius / separation) if is_bounded else math.inf
        limit = min(2 * (1 + manifest.epsilon) * (1 + _TOLERANCE), MAX_CERTIFIED_FACTOR)
        detail = f"factor {factor:.6g}, recorded {manifest.certified_factor:.6g}, limit {limit:.6g}"
        passed = factor <= limit and _is_close(factor, manifest.certified_factor)
        yield Check("certificate", passed, detail)


def verify_shards(store: PartTypeStore, manifest: Manifest, thread_count: int) -> Check:
    """Check only that a search of the version's shards finds exactly its rows."""
    row_ids = replay_row_changes(store.blobs, manifest)
    return _Verifier(store, manifest, thread_count, None).check_shards(row_ids)


def verify_version(
    store: PartTypeStore,
    manifest: Manifest,
    thread_count: int,
    report_progress: Callable[[int, int], object] | None = None,
    *,
    check_shards: bool = True,
) -> VerificationReport:
    """Run every check. `report_progress` receives the completed and total vector counts.

    Pass `check_shards=False` for a version whose recomputable blobs have left retention.
    """
    verifier = _Verifier(store, manifest, thread_count, report_progress)
    checks = tuple(verifier.run_checks(check_shards))
    return VerificationReport(
        part_type=manifest.part_type,
        version=manifest.version,
        digest=manifest.digest,
        passed=all(check.passed for check in checks),
        checks=checks,
    )
