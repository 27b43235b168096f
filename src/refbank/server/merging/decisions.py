"""When a node takes a merge lease, restarts a round, locks the tail and commits.

These are functions of state and time without I/O. Times are on the deciding node's monotonic clock.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from refbank.lateness import MAX_SLOWDOWN
from refbank.quorum import is_majority
from refbank.server.admission.backlog_limits import MAX_IMPORT_SECONDS, MAX_RECEIVING_SECONDS
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Head, decode_channel_state
from refbank.server.ledger.side_tables import uses_side_tables
from refbank.server.ledger.tail import list_tail_revision_keys
from refbank.storage.metadata import Record, TransactionResult

LEASE_SECONDS = 7.0
_RANK_DELAY_SECONDS = 2.0
_MAX_COUNTED_FAILURE_COUNT = 10
_BATCH_BYTES_PER_SECOND = 4 * 2**20
_MAX_STEADY_BATCH_SECONDS, _MAX_BATCH_SECONDS = 10.0, 60.0  # The second is for a flood.
_MAX_QUIET_SECONDS = 3.0
_MIN_CANCELLED_ROUND_SECONDS = 5.0  # A shorter round costs less than a new worker.

# Uploads that arrive faster than this, to all part types, outrun the merges of a node.
_FLOOD_BYTES_PER_SECOND = 12 * 2**20
_FLOOD_UPLOADS_PER_SECOND = 30  # Their acknowledgements then need the time that versions take.
_MIN_INFLOW_SECONDS = 1.0

_BUSY_SECONDS = 2.0  # from a commit to the next entry
_MIN_SAVED_ROUND_SECONDS = 2.0  # A shorter round is not worth delaying acknowledgements.
_SHORT_ROUND_SECONDS = 8.0
_MAX_UNLOCKED_ROUND_COUNT = 3
_MAX_UNLOCKED_SECONDS = 150.0
_MAX_LOCKED_STATION_SECONDS = 30.0
_MAX_OPTIONAL_LOCK_SECONDS = 10.0  # below the time for which a request waits for a lock's end
_MAX_REMOVAL_UNLOCK_COUNT = 3  # Each can add a round to the version.

_MAX_RESIZE_SECONDS = 150.0  # for which a new capacity may delay ledger entries
_RESIZE_STEP_DIVISOR = 4

_RESTART_SECONDS = 10.0  # to start a worker and load the bank
_MAX_REPEATED_SECONDS = 60.0
_MAX_UNPROFITABLE_RESTART_COUNT = 3

_MAX_PROJECTED_AGE_SECONDS = 600.0  # of the oldest entry when a starved merge would end
_MAX_STARVED_AGE_SECONDS = 180.0  # whatever the estimate says
_MAX_UNCONTESTED_SECONDS = 120.0
_DEADLINE_SECONDS, _PUBLICATION_SECONDS = 900.0, 60.0  # P5, and its part after the merge
# Shares of a node's CPU time. Merges that need more than the first take time from scoring.
_MAX_UNPROTECTED_SHARE = 0.7
_REQUEST_HANDLING_SHARE, _MIN_SCORING_SHARE = 0.1, 0.05

_MIN_MEASURED_SECONDS = 20.0
_FIXED_MERGE_SECONDS = 60.0


@dataclass(frozen=True)
class Transaction:
    """The arguments of `MetadataStore.transact`."""

    conditions: Mapping[str, int | bytes]
    puts: Mapping[str, bytes]
    deletes: Sequence[str]


# The lease


@dataclass(frozen=True)
class LeaseView:
    """What a node has observed of one part type with pending work."""

    node_id: str
    candidate_ids: Sequence[str]  # the group's writable nodes, the preferred merger first
    group_size: int
    has_free_worker: bool
    retry_at: float  # after this node's last failed merge
    batch_end_at: float
    lease: Record | None
    lease_changed_at: float  # when this node first saw the lease's revision, or its absence
    is_lease_known: bool = True  # False if another process of this node, or another node, took it
    failure_count: int = 0  # of this node's merges of this version
    late_since: float = math.inf  # when this node first saw that the lease's holder is late


def detect_flood(backlogs: Iterable[tuple[int, int, float]]) -> bool:
    """`backlogs` has the count, the bytes and the age of each part type's unpublished uploads."""
    loads = (
        max(count / _FLOOD_UPLOADS_PER_SECOND, size / _FLOOD_BYTES_PER_SECOND)
        / max(seconds, _MIN_INFLOW_SECONDS)
        for count, size, seconds in backlogs
    )
    return sum(loads) > 1


def compute_batch_end(
    pending_bytes: int,
    first_seen_at: float,
    changed_at: float,
    is_flooded: bool = False,
    *,
    is_import: bool = False,
    is_receiving: bool = False,
) -> float:
    """Return when to merge: after a pause in the uploads, or a wait that grows with their size.

    In a flood, each early version of a busy part type would cost rounds and lock its tail. Each
    early version of an import would write and send the whole bank. The last two arguments are as in
    PendingWork.
    """
    max_seconds = MAX_IMPORT_SECONDS if is_import else _MAX_STEADY_BATCH_SECONDS
    batch_seconds = min(1.0 + pending_bytes / _BATCH_BYTES_PER_SECOND, max_seconds)
    if is_flooded:
        batch_seconds = MAX_IMPORT_SECONDS if is_import else _MAX_BATCH_SECONDS
    quiet_seconds = min(batch_seconds / 4, _MAX_QUIET_SECONDS)
    if is_receiving:
        quiet_seconds = MAX_RECEIVING_SECONDS
    return min(first_seen_at + batch_seconds, changed_at + quiet_seconds)


def should_take_lease(view: LeaseView, now: float) -> bool:
    """The preferred node starts first, since its worker has the bank cached."""
    has_majority = is_majority(len(view.candidate_ids), view.group_size)
    if view.node_id not in view.candidate_ids or not has_majority:
        return False
    if not view.has_free_worker or now < view.retry_at:
        return False
    rank = view.candidate_ids.index(view.node_id)
    if view.lease is None:
        start_at = max(view.batch_end_at, view.lease_changed_at)
    elif (holder_id := view.lease.value.decode().partition("/")[0]) == view.node_id:
        # Its merge has ended. A node that crashed in it may crash again, so the others go first.
        delay_seconds = LEASE_SECONDS + _RANK_DELAY_SECONDS * len(view.candidate_ids)
        return (
            view.is_lease_known
            or view.group_size == 1
            or now >= view.lease_changed_at + delay_seconds
        )
    else:
        start_at = view.lease_changed_at + LEASE_SECONDS
        rank -= holder_id in view.candidate_ids[:rank]
        if not view.failure_count:  # A failing node would unlock the tail again and again.
            start_at = min(start_at, view.late_since)
    if view.group_size > 1:  # `retry_at` may pass while another node's merge fails too.
        rank += view.group_size * min(view.failure_count, _MAX_COUNTED_FAILURE_COUNT)
    return now >= start_at + _RANK_DELAY_SECONDS * rank


# The deadline of P5


def is_deadline_at_risk(age_seconds: float, remaining_seconds: float, speed: float) -> bool:
    """Return whether a starved merge must take CPU time from scoring.

    `remaining_seconds` is its estimate on idle cores, of which it gets the share `speed`.
    """
    is_at_risk = remaining_seconds > speed * (_MAX_PROJECTED_AGE_SECONDS - age_seconds)
    return is_at_risk or age_seconds > _MAX_STARVED_AGE_SECONDS


def could_lose_race(speed: float, fraction: float, running_seconds: float) -> bool:
    """Return whether a node with half of its cores idle should repeat a slow merge.

    That has the share `speed` of its node, and has done `fraction` of its work. Both are rough, so
    a long merge is always repeated.
    """
    return MAX_SLOWDOWN * speed < 1 - fraction or running_seconds > _MAX_UNCONTESTED_SECONDS


def compute_required_share(age_seconds: float, remaining_seconds: float) -> float:
    """Return the share of its node with which a merge ends in time; 0 after the deadline.

    An overdue merge, as after a lost quorum, gains nothing from the refusal of live parts.
    """
    if age_seconds >= _DEADLINE_SECONDS:
        return 0.0
    left_seconds = _DEADLINE_SECONDS - _PUBLICATION_SECONDS - age_seconds
    return remaining_seconds / max(left_seconds, 1.0)


def compute_scoring_limit(required_share: float, is_at_risk: bool) -> float:
    """Return the most that scoring may use of a node whose merges need `required_share` of it."""
    if required_share <= _MAX_UNPROTECTED_SHARE and not is_at_risk:
        return math.inf
    return max(1 - required_share - _REQUEST_HANDLING_SHARE, _MIN_SCORING_SHARE)


# The rounds of one version


@dataclass(frozen=True)
class Progress:
    """One version so far. A round merges the entries that its draft lacks."""

    started_at: float
    round_started_at: float
    round_count: int = 0  # those that built a draft
    restart_count: int = 0


@dataclass(frozen=True)
class LockedRound:
    """A round that this node has committed with the tail locked."""

    version: int
    row_count: int  # that it has merged
    seconds: float
    committed_at: float

    def has_steady_uploads(self, head_version: int, first_seen_at: float) -> bool:
        """Return whether the next version's entries came at once, and such rounds keep up."""
        return (
            self.version == head_version
            and first_seen_at - self.committed_at < _BUSY_SECONDS
            and self.seconds < _MAX_OPTIONAL_LOCK_SECONDS
        )


@dataclass(frozen=True)
class Inflow:
    """The uploads to one part type since `started_at`, which no round has merged."""

    byte_count: int
    started_at: float
    changed_at: float
    first_seen_at: float  # of the version's oldest entry
    is_receiving: bool = False  # as in PendingWork
    upload_count: int = 0

    def is_burst(self, now: float) -> bool:
        """Return whether the next round should wait for further uploads.

        Each large round writes the whole bank, and the next one evicts much of it again.
        """
        seconds = max(now - self.started_at, _MIN_CANCELLED_ROUND_SECONDS)
        quiet_seconds = MAX_RECEIVING_SECONDS if self.is_receiving else _MAX_QUIET_SECONDS
        is_fast = (
            self.byte_count > _FLOOD_BYTES_PER_SECOND * seconds
            or self.upload_count > _FLOOD_UPLOADS_PER_SECOND * seconds
        )
        return (
            is_fast
            and now < self.changed_at + quiet_seconds
            and now < self.first_seen_at + _MAX_BATCH_SECONDS
        )

    def should_cancel_round(self, now: float) -> bool:
        """Return whether the round that began at `started_at` began in a pause of a burst."""
        return now - self.started_at >= _MIN_CANCELLED_ROUND_SECONDS and self.is_burst(now)


def should_lock_first_round(last: LockedRound, row_count: int) -> bool:
    """With steady uploads, the commit of an unlocked round would fail.

    Each version then takes one round instead of two. See journal/busy-part-types.md.
    """
    # A round has a fixed cost, so its duration grows more slowly than its rows.
    max_seconds = last.seconds * math.sqrt(max(row_count / max(last.row_count, 1), 1.0))
    return last.seconds > _MIN_SAVED_ROUND_SECONDS and max_seconds < _MAX_OPTIONAL_LOCK_SECONDS


def should_distribute(draft_row_count: int, unmerged_row_count: int) -> bool:
    """Shipping a draft is wasted if much more input has already arrived."""
    return unmerged_row_count <= draft_row_count / 8


def should_lock_tail(
    progress: Progress, largest_station_seconds: float, now: float, row_ratio: float = 1.0
) -> bool:
    """Return whether the next round stops acknowledgements, so that its commit cannot fail.

    Without a lock, steady uploads would fail every commit. `largest_station_seconds` is the largest
    estimated merge time of one station's unmerged uploads. Other stations and retractions must not
    wait for that, and admission limits how often it can be long. `row_ratio` is that of the next
    round's rows to the last one's.
    """
    seconds = (now - progress.round_started_at) * math.sqrt(min(row_ratio, 1.0))
    return largest_station_seconds <= _MAX_LOCKED_STATION_SECONDS and (
        seconds < _SHORT_ROUND_SECONDS or _needs_lock(progress, now)
    )


def _needs_lock(progress: Progress, now: float) -> bool:
    return (
        now - progress.started_at > _MAX_UNLOCKED_SECONDS
        or progress.round_count >= _MAX_UNLOCKED_ROUND_COUNT
    )


def should_unlock_tail(progress: Progress, is_late: bool, now: float) -> bool:
    """Return whether the running round has the lock only because it was expected to be short."""
    is_long = is_late or now - progress.round_started_at > _MAX_OPTIONAL_LOCK_SECONDS
    return is_long and not _needs_lock(progress, progress.round_started_at)


def should_unlock_for_removals(elapsed_seconds: float, unlock_count: int) -> bool:
    """Return whether a merge of removals ends any lock, since no admission limits its duration."""
    is_long = elapsed_seconds > _MAX_OPTIONAL_LOCK_SECONDS
    return is_long and unlock_count < _MAX_REMOVAL_UNLOCK_COUNT


def should_interrupt_resize(
    progress: Progress, is_tail_locked: bool, has_entries: bool, now: float
) -> bool:
    """Return whether to cancel a round with a new capacity, and publish with the old one first."""
    if is_tail_locked and now - progress.round_started_at > _MAX_OPTIONAL_LOCK_SECONDS:
        return True
    return has_entries and now - progress.started_at > _MAX_RESIZE_SECONDS


def select_capacity(current: int, target: int, vector_count: int, step: int | None) -> int:
    """Return the capacity nearest to `target` that adds or evicts at most `step` rows."""
    row_count = min(current, vector_count)
    change = min(target, vector_count) - row_count
    if step is None or abs(change) <= step:
        return target
    return row_count + (step if change > 0 else -step) if step else current


def compute_resize_step(row_count: int, seconds: float | None) -> int:
    """Return the step after one of `row_count` rows. `seconds` is None if that was cancelled."""
    if seconds is None:
        return max(row_count // _RESIZE_STEP_DIVISOR, 1)
    return 2 * row_count if seconds < _MAX_RESIZE_SECONDS / 2 else row_count


def should_restart(
    progress: Progress, retracted_seconds: float, kept_seconds: float, now: float
) -> bool:
    """Return whether to cancel the running round, given the estimates of its contributions.

    `retracted_seconds` belongs to those that were retracted since it began. A restart either saves
    more than it loses, or is one of a few that repeat little work and so protect against a low
    estimate. No stream of retractions can therefore delay a version by more than a constant.
    """
    if retracted_seconds >= now - progress.round_started_at + _RESTART_SECONDS:
        return True
    return (
        retracted_seconds > 0
        and kept_seconds <= min(retracted_seconds, _MAX_REPEATED_SECONDS)
        and progress.restart_count < _MAX_UNPROFITABLE_RESTART_COUNT
    )


def compute_slowdown(previous: float, elapsed_seconds: float, estimated_seconds: float) -> float:
    """Return how many times longer than estimated merges take, as on busy or slow nodes."""
    if elapsed_seconds < _MIN_MEASURED_SECONDS:  # It shows only that no fixed cost is large.
        return min(previous, max(elapsed_seconds / max(estimated_seconds, 1e-3), 1.0))
    return max(elapsed_seconds / max(estimated_seconds, _FIXED_MERGE_SECONDS), 1.0)


def create_commit_transaction(
    part_type: str,
    head: Head,
    snapshot: TransactionResult,
    merger_condition: Mapping[str, bytes],
    reset_keys: Sequence[str],
) -> Transaction:
    """Swap the head and delete the tail, unless anything has changed since the read `snapshot`.

    The draft lists the tail of `snapshot`, and each append rewrites the pending key or the removal
    revision. `reset_keys` are those of the majority that stored the draft. If the draft defers
    retractions, all of the tail's retractions stay, since a transaction cannot name thousands; the
    next merge skips those applied. If it defers withdrawals, those stay too.
    The commit ends every other merge of the version, and unlocks the tail.
    """
    head_key, pending_key = keys.HEADS + part_type, keys.PENDING + part_type
    checked_keys = [head_key, *list_tail_revision_keys(part_type), *reset_keys]
    puts = {head_key: msgspec.json.encode(head)}
    if not snapshot.get_revision(head_key):  # The part type's record has the version's number.
        checked_keys += [keys.PART_TYPES + part_type, keys.CHANNELS + part_type]
        if (state := decode_channel_state(snapshot.records, part_type)).stable is not None:
            state = msgspec.structs.replace(state, stable=head.pointer)  # under either policy
            puts[keys.CHANNELS + part_type] = msgspec.json.encode(state)
    revisions = {key: snapshot.get_revision(key) for key in checked_keys}
    tail_keys = [keys.format_tail_prefix(part_type), pending_key]
    if not uses_side_tables(snapshot.records):  # The draft lists their records.
        tail_keys.append(keys.format_deferred_withdrawals_key(part_type, ""))
        tail_keys.append(keys.format_withdrawn_approvals_prefix(part_type))
    keeps_withdrawals = head.has_deferred_withdrawals or head.has_interrupted_removals
    if head.deferred_retraction_count or keeps_withdrawals:
        tail_keys = keys.list_prefixes_except_retractions(part_type)
        tail_keys.append(keys.format_merger_key(part_type, ""))
        if keeps_withdrawals:
            tail_keys.remove(keys.format_withdrawal_prefix(part_type))
    elif head.resize_step:
        tail_keys.remove(pending_key)
    return Transaction(
        {**merger_condition, keys.ROLLBACKS + part_type: 0, **revisions},
        puts,
        [
            *tail_keys,
            keys.format_record_tail_prefix(part_type),
            keys.LEASES + part_type,
            keys.HOLDS + part_type,
        ],
    )
