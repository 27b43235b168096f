"""One node's estimates for the uploads that await one version of one part type."""

from __future__ import annotations

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Sequence, Set
from dataclasses import replace
from itertools import chain

import numpy as np

from refbank.banks.contributions import compute_digest_key
from refbank.banks.tasks import Leaf, create_leaf_table
from refbank.banks.vector_reader import VectorReader
from refbank.protocol.ledger import Contribution, Receipt
from refbank.protocol.messages import PartType
from refbank.server.admission.backlog_limits import MergeContext, PendingUpload, PendingUploads
from refbank.server.admission.evictions import (
    ScoreBank,
    measure_entering_share,
    select_sample_indices,
)
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import Head
from refbank.server.ledger.tail import Tail
from refbank.server.workers.pool import WorkerPool
from refbank.vectors import Vectors

_RESERVATION_SECONDS = 30.0  # An admitted upload that is not in the tail by then has failed.
_CANDIDATE_VALUE_COUNT = 2**24  # of an upload that is not stored yet, sent to the worker
_PROBE_COUNT = 1024
# One decision admits this many further small uploads, as if they were a single one.
_ALLOWED_UPLOAD_COUNT, _ALLOWED_ROW_COUNT, _ALLOWANCE_SECONDS = 64, 4096, 2.0
_MAX_ALLOWED_ROW_COUNT = _ALLOWED_ROW_COUNT // 4  # of each of those
_MAX_SHARING_ROW_COUNT = 16_384  # of a station whose uploads are timed with other stations'
_SHARE_POOL_UPLOAD_COUNT = 32  # One search of the bank measures their entering share.
_NEAR_ZERO_NORM_RATIO, _MAX_NEAR_ZERO_SHARE = 0.1, 0.02

logger = logging.getLogger(__name__)


def has_near_zero_rows(vectors: Vectors) -> bool:
    """Return whether a significant minority of the rows is much shorter than the others."""
    if len(probes := vectors) > _PROBE_COUNT:
        probes = vectors[np.random.default_rng(0).integers(len(vectors), size=_PROBE_COUNT)]
    norms = np.sort(np.sqrt(np.einsum("ij,ij->i", probes, probes)))
    near_zero_count = norms.searchsorted(_NEAR_ZERO_NORM_RATIO * norms[3 * len(norms) // 4])
    return bool(near_zero_count > _MAX_NEAR_ZERO_SHARE * len(norms))


def _create_leaf(contribution: Contribution) -> Leaf:
    receipt = contribution.receipt
    return Leaf(contribution.blob, 0, receipt.row_count, compute_digest_key(receipt.digest))


def _group_by_sender(
    measured: Sequence[Contribution], pending: Sequence[Contribution]
) -> list[list[Contribution]]:
    """Return the uploads that may share a measurement. A station that sends much has its own."""
    row_counts: Counter[str] = Counter()
    for contribution in pending:
        row_counts[contribution.receipt.station_id] += contribution.receipt.row_count
    groups: defaultdict[str, list[Contribution]] = defaultdict(list)
    for contribution in measured:
        station_id = contribution.receipt.station_id
        is_shared = row_counts[station_id] <= _MAX_SHARING_ROW_COUNT
        groups["" if is_shared else station_id].append(contribution)
    return list(groups.values())


class MergeCosts:
    def __init__(
        self, part_type: PartType, head: Head | None, score_bank: ScoreBank | None
    ) -> None:
        self.part_type, self.head, self._score_bank = part_type, head, score_bank
        self._tail = Tail()
        self._reservations: dict[str, tuple[float, PendingUpload]] = {}  # with their expiry times
        self._pair_seconds: dict[str, float] = {}  # by contribution ID
        self._entering_shares: dict[str, float] = {}  # likewise
        self._tail_ids: set[str] = set()
        # Samples are coarse, and so overestimate, until an upload is large or may be refused.
        self.is_coarse = True
        self._precise_ids: set[str] = set()  # of `_pair_seconds`
        self._uploads: PendingUploads | None = None  # the tail and the reservations
        self._added: list[PendingUpload] = []  # what `_uploads` still lacks of those
        self._allowed_count = self._allowed_row_count = 0
        self._allowed_until = -math.inf

    def _describe_upload(self, receipt: Receipt) -> PendingUpload:
        return PendingUpload(
            receipt.station_id,
            receipt.row_count,
            self._pair_seconds.get(receipt.contribution_id, np.nan),
            entering_share=self._entering_shares.get(receipt.contribution_id, np.nan),
        )

    def list_tail_uploads(self, tail: Tail) -> list[PendingUpload]:
        return [self._describe_upload(contribution.receipt) for contribution in tail.contributions]

    def update_tail(self, tail: Tail, now: float) -> None:
        if tail is not self._tail:
            old, count = self._tail.contributions, len(self._tail.contributions)
            if tail.contributions[:count][-1:] != old[-1:]:  # It has not just grown.
                self._tail_ids, self._uploads, count = set(), None, 0
            self._tail = tail
            for receipt in (contribution.receipt for contribution in tail.contributions[count:]):
                self._tail_ids.add(receipt.contribution_id)
                if not self._reservations.pop(receipt.contribution_id, None):
                    self._added.append(self._describe_upload(receipt))
        while self._reservations and next(iter(self._reservations.values()))[0] < now:
            self.release_upload(next(iter(self._reservations)))

    def reserve_upload(self, contribution_id: str, upload: PendingUpload, now: float) -> None:
        """Count an admitted upload until the polled tail lists it."""
        self.release_upload(contribution_id)
        if contribution_id not in self._tail_ids:
            self._reservations[contribution_id] = now + _RESERVATION_SECONDS, upload
            self._added.append(upload)
        if not np.isnan(upload.pair_seconds):
            self._pair_seconds[contribution_id] = upload.pair_seconds
        if not np.isnan(upload.entering_share):
            self._entering_shares[contribution_id] = upload.entering_share

    def release_upload(self, contribution_id: str) -> None:
        if self._reservations.pop(contribution_id, None):
            self._uploads = None

    def get_uploads(self) -> PendingUploads:
        if self._uploads is None:
            reserved = [upload for _, upload in self._reservations.values()]
            self._uploads = PendingUploads([*self.list_tail_uploads(self._tail), *reserved])
        elif self._added:
            self._uploads = self._uploads.add_uploads(self._added)
        self._added = []
        return self._uploads

    def has_allowance(self, row_count: int, now: float) -> bool:
        """Return whether a screened upload needs no decision."""
        max_row_count = min(self._allowed_row_count, _MAX_ALLOWED_ROW_COUNT)
        return now < self._allowed_until and self._allowed_count > 0 and row_count <= max_row_count

    def use_allowance(self, row_count: int) -> None:
        self._allowed_count -= 1
        self._allowed_row_count -= row_count

    def renew_allowance(self, row_count: int, context: MergeContext, now: float) -> None:
        """Call it after each admission by a decision, of an upload with `row_count` rows."""
        self._allowed_until = -math.inf
        if row_count <= _MAX_ALLOWED_ROW_COUNT and self.get_uploads().has_room(
            _ALLOWED_UPLOAD_COUNT, _ALLOWED_ROW_COUNT, context
        ):
            self._allowed_count, self._allowed_row_count = _ALLOWED_UPLOAD_COUNT, _ALLOWED_ROW_COUNT
            self._allowed_until = now + _ALLOWANCE_SECONDS

    def _get_sampled_ids(self) -> Set[str]:
        return self._pair_seconds.keys() if self.is_coarse else self._precise_ids

    @property
    def has_unsampled_tail(self) -> bool:
        return not self._tail_ids <= self._get_sampled_ids()

    @property
    def has_outdated_samples(self) -> bool:
        """Whether coarse samples still count, although precise ones are needed."""
        return not self.is_coarse and not self._tail_ids.isdisjoint(
            self._pair_seconds.keys() - self._precise_ids
        )

    async def measure_share(self, archive: Archive, sample: Vectors, row_count: int) -> float:
        """See `measure_entering_share`."""
        if self._score_bank is None or self.head is None:
            return np.nan
        return await measure_entering_share(
            archive, self._score_bank, self.head.digest, sample, row_count
        )

    async def _measure_tail_shares(self, archive: Archive) -> None:
        def read_sample(leaves: Sequence[Leaf]) -> Vectors:
            table, dimension = create_leaf_table(leaves), self.part_type.dimension
            table["first_vector_id"] = np.cumsum(table["row_count"]) - table["row_count"]
            reader = VectorReader(archive.store.blobs, table, dimension)
            return reader.read_vectors(select_sample_indices(int(table["row_count"].sum())))

        pending, shares = self._tail.contributions, self._entering_shares
        unmeasured = [c for c in pending if c.receipt.contribution_id not in shares]
        for group in _group_by_sender(unmeasured, pending):
            for start in range(0, len(group), _SHARE_POOL_UPLOAD_COUNT):
                pool = group[start : start + _SHARE_POOL_UPLOAD_COUNT]
                sample = await archive.fetcher.read_locally(read_sample, [*map(_create_leaf, pool)])
                row_count = sum(contribution.receipt.row_count for contribution in pool)
                if np.isnan(share := await self.measure_share(archive, sample, row_count)):
                    return
                shares.update(
                    (contribution.receipt.contribution_id, share) for contribution in pool
                )
                self._uploads = None

    async def sample_tail(
        self, archive: Archive, workers: WorkerPool, context: MergeContext
    ) -> None:
        """Measure the tail's unsampled uploads."""
        if context.may_rescore_much(self._tail.row_count):
            await self._measure_tail_shares(archive)
        started_at, contributions = time.monotonic(), self._tail.contributions
        sampled_ids, is_coarse = self._get_sampled_ids(), self.is_coarse
        unsampled = [c for c in contributions if c.receipt.contribution_id not in sampled_ids]
        if unsampled:
            groups = _group_by_sender(unsampled, contributions)
            blobs = [[contribution.blob for contribution in group] for group in groups]
            results = await self._run_sampler(archive, workers, "measure_stored_uploads", blobs)
            ids = [contribution.receipt.contribution_id for contribution in chain(*groups)]
            self._pair_seconds.update(zip(ids, results, strict=True))
            self._precise_ids.update(() if is_coarse else ids)
            self._uploads = None
            seconds = round(time.monotonic() - started_at, 3)
            fields = {"part_type": archive.name, "upload_count": len(ids), "seconds": seconds}
            fields |= {"is_coarse": is_coarse, "pair_seconds": float(np.mean(results))}
            logger.info("sampled merge costs", extra={"fields": fields})

    async def sample_candidate(
        self, archive: Archive, workers: WorkerPool, upload: PendingUpload, vectors: Vectors
    ) -> PendingUpload:
        """Return `upload`, which is not stored yet, with its measured cost."""
        self.is_coarse &= len(vectors) <= _MAX_SHARING_ROW_COUNT
        count = _CANDIDATE_VALUE_COUNT // vectors.shape[1]
        indices = np.random.default_rng().permutation(len(vectors))[:count]
        rows = await asyncio.to_thread(vectors.take, indices, 0)
        (pair_seconds,) = await self._run_sampler(
            archive, workers, "measure_new_upload", rows, len(vectors)
        )
        return replace(upload, pair_seconds=pair_seconds)

    async def _run_sampler(
        self, archive: Archive, workers: WorkerPool, function_name: str, *arguments: object
    ) -> list[float]:
        leaves, is_coarse = list(map(_create_leaf, self._tail.contributions)), self.is_coarse
        manifest = await archive.read_manifest(self.head.digest) if self.head else None
        await archive.fetcher.fetch_blobs([leaf.blob for leaf in leaves])
        results: list[float] = await archive.fetcher.run_with_blobs(
            lambda: workers.run_function(
                archive.name,
                f"refbank.banks.cost_sampling:{function_name}",
                archive.store.directory,
                archive.part_type.dimension,
                manifest,
                leaves,
                *arguments,
                is_coarse=is_coarse,
            )
        )
        return results
