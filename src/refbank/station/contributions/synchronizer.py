"""One sync: reconcile and send the outbox, recheck, summarize, and send the summary."""

from __future__ import annotations

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import numpy as np

from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    NotRecordedError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import Receipt
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import PartType
from refbank.protocol.part_type_ids import check_not_retired
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.contributions.budgets import Budgets
from refbank.station.contributions.delivery import Delivery
from refbank.station.contributions.dimensions import adopt_dimension, get_confirmed_dimension
from refbank.station.contributions.ledger_reader import LedgerReader
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.recheck import (
    invalidate_covers,
    score_uncovered,
    uncover_reapproved_patches,
)
from refbank.station.contributions.redundant_patches import (
    REDUNDANT_PER_REQUIRED_PATCH,
    take_redundant_patches,
)
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.summary import POOL_BYTES, Candidates
from refbank.station.database import Database
from refbank.station.head_tracker import HeadTracker
from refbank.station.part_type_client import PartTypeClient
from refbank.vectors import Vectors

# A sync with less of the hourly budget left selects nothing: a backlog would be rescored for a
# contribution of a few vectors.
_MIN_BUDGET_SHARE = 1 / 16

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class SyncLimits:
    budgets: Budgets
    thread_count: int
    retention_seconds: float


class Synchronizer:
    """Not thread-safe: one sync runs at a time."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        binding: ClusterBinding,
        heads: HeadTracker,
        get_removed_ids: Callable[[int], IdRanges | None],
        limits: SyncLimits,
        clock: Callable[[], float],
    ) -> None:
        """`get_removed_ids` returns the removed rows, unless a version is known to hold none."""
        self._database, self._reference_set, self._binding = database, reference_set, binding
        self._outbox, self._limits, self._clock = Outbox(database), limits, clock
        self._heads, self._get_removed_ids = heads, get_removed_ids
        self._ledger = LedgerReader()
        self._new_receipts: list[Receipt] = []  # that no sync has returned yet
        self.last_error: RefbankError | None = None

    @contextmanager
    def _record_errors(self) -> Iterator[None]:
        try:
            yield
        except UnavailableError as error:
            logger.warning("the sync is incomplete, and the next one resumes it: %s", error)
            self.last_error = error
        except RefbankError as error:
            self.last_error = error
            raise

    def _create_delivery(self, bank: PartTypeClient, now: float) -> Delivery:
        log = self._heads.retractions
        return Delivery(self._database, self._reference_set, bank, log, now, self._new_receipts)

    def _fetch_part_type(self, bank: PartTypeClient) -> PartType:
        part_type = bank.part_type_binding.fetch_part_type(bank.timeout_seconds)
        adopt_dimension(self._database, self._reference_set, part_type.dimension)
        return part_type

    def sync_contributions(
        self, bank: PartTypeClient, get_local_manifest: Callable[[], Manifest | None]
    ) -> list[Receipt]:
        database, reference_set, limits = self._database, self._reference_set, self._limits
        started_at, self.last_error = self._clock(), None
        delivery = self._create_delivery(bank, started_at)
        array_ids = reference_set.list_array_ids()
        hourly_count = limits.budgets.compute_upload_vectors_per_hour()
        available_count = self._refill_budget(hourly_count, started_at)
        has_budget = available_count >= _MIN_BUDGET_SHARE * hourly_count
        with self._record_errors():
            self._binding.check_cluster(bank.timeout_seconds)
            self._heads.check_history(bank.timeout_seconds)
            check_not_retired(self._fetch_part_type(bank))
            cluster, head = self._binding.identity, bank.read_head()
            delivery.reconcile_ledger(self._ledger, head)
            delivery.send_entries()
            self._outbox.expire_vectors(
                started_at - limits.retention_seconds, limits.budgets.compute_max_retained_bytes()
            )
            removed_ranges = self._get_removed_ids(database.read_properties().checked_version)
            invalidate_covers(database, reference_set, bank, head, cluster, removed_ranges)
            if head is not None and head.row_count > 0 and has_budget:
                due_ids = self._exclude_held(array_ids)
                with suppress(NotFoundError):  # A retraction has emptied the bank since `head`.
                    self._score_uncovered(bank, head, due_ids)
                removed_ids = delivery.ledger.list_pending_removals(head.version)
                uncover_reapproved_patches(reference_set, array_ids, removed_ids)
        # An overloaded cluster would only get more work from an unfiltered summary.
        if has_budget and not isinstance(self.last_error, OverloadedError):
            if self.last_error is not None and (manifest := get_local_manifest()):
                self._filter_offline(bank, manifest, self._exclude_held(array_ids))
            if self.last_error is not None and delivery.list_removed_digests():
                new_ids = reference_set.list_unsummarized_array_ids()
                uncover_reapproved_patches(reference_set, new_ids, None)
            self._summarize_patches(array_ids, available_count, delivery)
        if self.last_error is None:
            with self._record_errors():
                delivery.send_entries()
        self.last_error = self.last_error or delivery.withdrawals.error
        receipts, self._new_receipts = self._new_receipts, []
        return receipts

    def withdraw_batch(self, bank: PartTypeClient, batch_id: int, reason: str) -> list[str]:
        try:
            batch_id = self._reference_set.check_batch_id(batch_id)
            # This disk may be an old one, whose later state uploaded the batch.
            is_old = batch_id <= self._reference_set.last_batch_id_at_open
            delivery = self._create_delivery(bank, self._clock())
            may_be_uploaded = is_old or bool(delivery.withdrawals.list_entries(batch_id))
            delivery.withdrawals.check_row_count(batch_id)
            delivery.withdrawals.record_batch(batch_id, reason)
        except UnavailableError as error:
            raise NotRecordedError(
                f"the withdrawal of batch_id={batch_id} is not recorded, and no sync completes it; "
                f"repeat the call: {error}"
            ) from error
        try:
            contribution_ids = self._withdraw_rows(bank, delivery, batch_id)
        except (UnavailableError, ConflictError) as error:  # The latter during an upgrade.
            if not may_be_uploaded:
                return []
            raise UnavailableError(
                f"batch_id={batch_id} is withdrawn at the station, but its rows may stay in the "
                f"bank until the next sync: {error}"
            ) from error
        except InvalidInputError as error:  # That type would claim that nothing was stored.
            raise ConflictError(
                f"batch_id={batch_id} is withdrawn at the station, but not from the bank: {error}"
            ) from error
        if get_confirmed_dimension(self._database.read_properties()) is not None:
            with suppress(UnavailableError):  # The next sync does it before any upload.
                delivery.copy_search.mark_copies()
        return contribution_ids

    def _withdraw_rows(self, bank: PartTypeClient, delivery: Delivery, batch_id: int) -> list[str]:
        self._binding.check_cluster(bank.timeout_seconds)
        try:
            self._fetch_part_type(bank)
        except NotFoundError:  # It is deleted with all its rows, or does not exist yet.
            return []
        delivery.read_ledger(self._ledger, bank.read_head(), starts_sync=False)
        return delivery.withdrawals.withdraw_batch(batch_id)

    def _filter_offline(
        self, bank: PartTypeClient, manifest: Manifest, array_ids: list[int]
    ) -> None:
        """Score on the replica. The next recheck sees every removal after `checked_version`."""
        properties = self._database.read_properties()
        is_own = get_cluster_id(properties.cluster) == get_cluster_id(self._binding.identity)
        floor_version = (bank.client.get_floor(bank.part_type) or (0, ""))[0]
        is_current = manifest.version >= max(properties.checked_version, floor_version)
        if is_own and is_current and properties.filter_threshold > 0 and manifest.row_count > 0:
            with suppress(UnavailableError, NotFoundError):
                self._score_uncovered(bank, manifest, array_ids)

    def _score_uncovered(self, bank: PartTypeClient, head: Manifest, array_ids: list[int]) -> None:
        has_removed_rows = self._get_removed_ids(head.version) is not None
        score_uncovered(
            self._database, self._reference_set, bank, head, array_ids, has_removed_rows
        )

    def _exclude_held(self, array_ids: list[int]) -> list[int]:
        """Omit unconfirmed batches, and those of a held upload, whose rest would be held too."""
        entries = filter(OutboxEntry.awaits_review, self._outbox.list_entries())
        batch_ids = {i for e in entries for i in e.batch_ids}
        batch_ids.update(self._reference_set.list_unconfirmed_batches())
        return sorted(set(array_ids).difference(self._reference_set.list_array_ids(batch_ids)))

    def _refill_budget(self, hourly_count: int, now: float) -> int:
        """Return the number of vectors that this sync may select."""
        with self._database.update_properties() as properties:
            refill_count = max(now - properties.spent_at, 0.0) * hourly_count / 3600
            spent_count = min(properties.spent_vector_count, hourly_count)
            properties.spent_vector_count = max(spent_count - refill_count, 0.0)
            properties.spent_at = now
        return int(hourly_count - properties.spent_vector_count)

    def _read_kept_points(self, checked_version: int) -> Iterator[Vectors]:
        """Yield the station's own points that cover patches, in groups of about POOL_BYTES.

        Online, these are the entries that `checked_version` does not list. Once it does, only
        the bank covers: a kept point that is not a bank row would double the radius. Offline,
        the newest listed entries stand in for the bank. Rows that await a review cover nothing.
        """
        listed_bytes_left = POOL_BYTES if self.last_error else 0
        quarantined_ids = self._reference_set.list_quarantined_batch_ids()
        group: list[Vectors] = []
        for entry in reversed(self._outbox.list_entries()):
            if entry.awaits_review():
                continue
            if entry.version is not None and entry.version <= checked_version:
                if listed_bytes_left <= 0:
                    continue
                listed_bytes_left -= entry.byte_count
            if (vectors := self._outbox.read_vectors(entry, quarantined_ids)) is not None:
                group.append(vectors)
            if sum(item.nbytes for item in group) >= POOL_BYTES:
                yield np.concatenate(group)
                group = []
        if group:
            yield np.concatenate(group)

    def _is_outbox_full(self) -> bool:
        """Waiting patches are never evicted, so more unsent summaries would exceed the budget."""
        has_unsent = any(entry.is_unsent() for entry in self._outbox.list_entries())
        return has_unsent and not self._reference_set.evict_segments(0)

    def _summarize_patches(
        self, array_ids: list[int], available_count: int, delivery: Delivery
    ) -> None:
        """Move up to `available_count` uncovered patches to the outbox, farthest first."""
        database, properties = self._database, self._database.read_properties()
        if properties.dimension is None:
            return
        threshold, dimension = properties.filter_threshold, properties.dimension
        new_count = self._reference_set.count_unsummarized_patches()
        while available_count > 0 and not self._is_outbox_full():
            array_ids = self._exclude_held(array_ids)
            candidates = Candidates(
                self._reference_set, array_ids, threshold, dimension, self._limits.thread_count
            )
            for points in self._read_kept_points(properties.checked_version):
                candidates.cover_with(points)
            max_count = min(available_count, POOL_BYTES // (4 * dimension))
            uncovered = candidates.find_uncovered()
            vectors, origins = candidates.select_farthest(max_count)
            with database.open_transaction():
                if self._exclude_held(array_ids) != array_ids:
                    continue  # A concurrent approval has made an earlier batch unconfirmed.
                residual_radius = candidates.record_selection()
                if len(vectors) == 0:
                    return
                if threshold > 0 and self.last_error is None:
                    redundant = list(
                        take_redundant_patches(
                            self._reference_set,
                            candidates.read_segments(uncovered),
                            threshold,
                            len(vectors) / max(new_count, len(vectors)),
                            min(
                                int(REDUNDANT_PER_REQUIRED_PATCH * len(vectors)),
                                max_count - len(vectors),
                            ),
                        )
                    )
                    vectors = np.concatenate([vectors, *(rows for rows, _ in redundant)])
                    origins = np.concatenate([origins, *(items for _, items in redundant)])
                with database.update_properties() as properties:
                    properties.spent_vector_count += len(vectors)
                self._reference_set.evict_segments(vectors.nbytes + 2 * origins.nbytes)
                self._outbox.add_entry(
                    vectors,
                    origins,
                    removed_digests=delivery.list_removed_digests(),
                    min_sequence=delivery.ledger.min_sequence,
                    residual_radius=max(residual_radius, properties.discarded_radius),
                    filter_threshold=threshold,
                )
                trigger_failpoint("station-during-outbox-write")
            trigger_failpoint("station-after-outbox-write")
            available_count = available_count - max_count if len(vectors) == max_count else 0
