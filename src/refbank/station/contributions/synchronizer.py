"""One sync: reconcile and send the outbox, recheck, summarize, and send the summary."""

from __future__ import annotations

import dataclasses
import functools
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import msgspec

from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    NotRecordedError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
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
from refbank.station.contributions.outbox import Outbox
from refbank.station.contributions.pending_withdrawals import PendingWithdrawal, PendingWithdrawals
from refbank.station.contributions.recheck import (
    invalidate_covers,
    score_uncovered,
    uncover_reapproved_patches,
)
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.summarizer import Summarizer
from refbank.station.contributions.withdrawals import list_withdrawn_batches
from refbank.station.contributions.working_set import WorkingSet
from refbank.station.database import Database
from refbank.station.head_tracker import HeadTracker
from refbank.station.part_type_client import PartTypeClient

# A sync with less of the hourly budget left selects nothing: a backlog would be rescored for a
# contribution of a few vectors.
_MIN_BUDGET_SHARE = 1 / 16
_REFRESH_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class SyncLimits:
    budgets: Budgets
    thread_count: int
    retention_seconds: float


@contextmanager
def _refuse_unrecorded(batch_id: int) -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        raise NotRecordedError(
            f"the withdrawal of batch_id={batch_id} is not recorded, and no sync completes it; "
            f"repeat the call: {error}"
        ) from error


class Synchronizer:
    """Not thread-safe: one sync runs at a time."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        binding: ClusterBinding,
        heads: HeadTracker,
        get_removed_ids: Callable[[int], IdRanges | None],
        pending: PendingWithdrawals,
        limits: SyncLimits,
        clock: Callable[[], float],
    ) -> None:
        """`get_removed_ids` returns the removed rows, unless a version is known to hold none."""
        self._database, self._reference_set, self._binding = database, reference_set, binding
        self._outbox, self._limits, self._clock = Outbox(database), limits, clock
        self._heads, self._get_removed_ids = heads, get_removed_ids
        self._ledger, self._pending = LedgerReader(), pending
        self._summarizer = Summarizer(database, reference_set, limits.thread_count)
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
        self,
        bank: PartTypeClient,
        get_local_manifest: Callable[[], Manifest | None],
        register_defects: Callable[[PartTypeClient], None] = lambda _: None,
    ) -> list[Receipt]:
        """`register_defects` precedes every upload, which could cover one of those defects."""
        database, reference_set, limits = self._database, self._reference_set, self._limits
        started_at, self.last_error = self._clock(), None
        delivery = self._create_delivery(bank, started_at)
        pending_reasons = self._pending.list_reasons()
        for batch_id in pending_reasons.keys() - list_withdrawn_batches(database).keys():
            if reference_set.has_issued(batch_id):  # Its call has timed out behind another sync.
                delivery.withdrawals.record_batch(batch_id, pending_reasons[batch_id])
        array_ids = reference_set.list_array_ids()
        hourly_count = limits.budgets.compute_upload_vectors_per_hour()
        available_count = self._refill_budget(hourly_count, started_at)
        has_budget = available_count >= _MIN_BUDGET_SHARE * hourly_count
        head = None
        with self._record_errors():
            self._binding.check_cluster(bank.timeout_seconds)
            self._heads.check_history(bank.timeout_seconds)
            check_not_retired(self._fetch_part_type(bank))
            register_defects(bank)
            cluster, head = self._binding.identity, bank.read_head()
            delivery.reconcile_ledger(self._ledger, head)
            delivery.send_entries()
            self._outbox.expire_vectors(
                started_at - limits.retention_seconds, limits.budgets.compute_max_retained_bytes()
            )
            removed_ranges = self._get_removed_ids(database.read_properties().checked_version)
            invalidate_covers(database, reference_set, bank, head, cluster, removed_ranges)
        if has_budget:
            select_patches = functools.partial(
                self._select_patches, bank, head, get_local_manifest, available_count, delivery
            )
            working_set = self._summarizer.choose_working_set(array_ids, available_count)
            is_empty = select_patches(working_set) == 0
            # A complete sync that sends nothing has found every patch covered.
            if is_empty and working_set.deferred_radius is not None and self.last_error is None:
                select_patches(WorkingSet(array_ids))
        if self.last_error is None:
            with self._record_errors():
                delivery.send_entries()
        if self.last_error is None and self._new_receipts:
            with suppress(RefbankError):  # The tracker's thread repeats it.
                self._heads.refresh_head(min(bank.timeout_seconds, _REFRESH_TIMEOUT_SECONDS))
        self.last_error = self.last_error or delivery.withdrawals.error
        if self.last_error is None:
            self._pending.record_attempt(pending_reasons, None)
        receipts, self._new_receipts = self._new_receipts, []
        return receipts

    def _select_patches(
        self,
        bank: PartTypeClient,
        head: Manifest | None,
        get_local_manifest: Callable[[], Manifest | None],
        available_count: int,
        delivery: Delivery,
        working_set: WorkingSet,
    ) -> int:
        """Score `working_set`, and move its summary to the outbox. Return that row count."""
        reference_set, array_ids = self._reference_set, working_set.array_ids
        if self.last_error is None and head is not None and head.row_count > 0:
            with self._record_errors():
                with suppress(NotFoundError):  # A retraction has emptied the bank since `head`.
                    self._score_uncovered(bank, head, working_set)
                removed_ids = delivery.ledger.list_pending_removals(head.version)
                uncover_reapproved_patches(reference_set, array_ids, removed_ids)
        # An overloaded cluster would only get more work from an unfiltered summary.
        if isinstance(self.last_error, OverloadedError):
            return 0
        if is_offline := self.last_error is not None:
            if manifest := get_local_manifest():
                self._filter_offline(bank, manifest, working_set)
            if delivery.list_removed_digests():
                new_ids = reference_set.list_unsummarized_array_ids()
                uncover_reapproved_patches(reference_set, new_ids, None)
        return self._summarizer.summarize_patches(
            working_set, available_count, delivery, is_offline=is_offline
        )

    def _prepare_withdrawal(
        self, delivery: Delivery, batch_id: int, reason: str
    ) -> PendingWithdrawal:
        batch_id, withdrawals = self._reference_set.check_batch_id(batch_id), delivery.withdrawals
        withdrawals.check_row_count(batch_id)
        # This disk may be an old one, whose later state uploaded the batch.
        is_old = batch_id <= self._reference_set.last_batch_id_at_open
        return PendingWithdrawal(
            approval=self._reference_set.read_approval(batch_id),
            reason=reason,
            selections=withdrawals.list_selections(batch_id),
            may_be_uploaded=is_old or bool(withdrawals.list_entries(batch_id)),
            after_version=self._database.read_properties().checked_version,
        )

    def start_withdrawal(self, bank: PartTypeClient, batch_id: int, reason: str) -> None:
        """Send and guard a withdrawal while a sync runs, which may be uploading the batch."""
        with _refuse_unrecorded(batch_id):
            item = self._prepare_withdrawal(
                self._create_delivery(bank, self._clock()), batch_id, reason
            )
            item = msgspec.structs.replace(item, may_be_uploaded=True)
            self._pending.add_withdrawal(item)

    def withdraw_batch(self, bank: PartTypeClient, batch_id: int, reason: str) -> list[str]:
        with _refuse_unrecorded(batch_id):
            delivery = self._create_delivery(bank, self._clock())
            item = self._prepare_withdrawal(delivery, batch_id, reason)
            delivery.withdrawals.record_batch(batch_id := item.approval.batch_id, reason)
        try:
            with self._pending.track_call(item):
                contribution_ids = self._withdraw_rows(bank, delivery, batch_id)
        except (UnavailableError, ConflictError) as error:  # The latter during an upgrade.
            if not item.may_be_uploaded:
                return []
            raise UnavailableError(
                f"batch_id={batch_id} is withdrawn at the station, but its rows may stay in the "
                f"bank until the next sync, unless a retry succeeds earlier: {error}"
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
        self, bank: PartTypeClient, manifest: Manifest, working_set: WorkingSet
    ) -> None:
        """Score on the replica. The next recheck sees every removal after `checked_version`."""
        properties = self._database.read_properties()
        is_own = get_cluster_id(properties.cluster) == get_cluster_id(self._binding.identity)
        floor_version = (bank.client.get_floor(bank.part_type) or (0, ""))[0]
        is_current = manifest.version >= max(properties.checked_version, floor_version)
        if is_own and is_current and properties.filter_threshold > 0 and manifest.row_count > 0:
            with suppress(UnavailableError, NotFoundError):
                self._score_uncovered(bank, manifest, working_set)

    def _score_uncovered(
        self, bank: PartTypeClient, head: Manifest, working_set: WorkingSet
    ) -> None:
        has_removed_rows = self._get_removed_ids(head.version) is not None
        score_uncovered(
            self._database,
            self._reference_set,
            dataclasses.replace(bank, ignores_removed_rows=has_removed_rows),
            head,
            self._summarizer.exclude_held(working_set.array_ids),
            working_set.measures_risks,
        )

    def _refill_budget(self, hourly_count: int, now: float) -> int:
        """Return the number of vectors that this sync may select."""
        with self._database.update_properties() as properties:
            refill_count = max(now - properties.spent_at, 0.0) * hourly_count / 3600
            spent_count = min(properties.spent_vector_count, hourly_count)
            properties.spent_vector_count = max(spent_count - refill_count, 0.0)
            properties.spent_at = now
        return int(hourly_count - properties.spent_vector_count)
