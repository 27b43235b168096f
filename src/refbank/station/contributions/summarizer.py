"""Moves the uncovered patches of one sync to the outbox."""

from __future__ import annotations

import math
from collections.abc import Iterator

import numpy as np

from refbank.failpoints import trigger_failpoint
from refbank.station.contributions.delivery import Delivery
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.redundant_patches import (
    REDUNDANT_PER_REQUIRED_PATCH,
    take_redundant_patches,
)
from refbank.station.contributions.reference_set import PatchOrigins, ReferenceSet
from refbank.station.contributions.row_origins import compute_max_row_count
from refbank.station.contributions.summary import POOL_BYTES, Candidates
from refbank.station.contributions.working_set import WorkingSet, choose_working_set, split_batches
from refbank.station.database import Database
from refbank.vectors import Vectors


class Summarizer:
    """Not thread-safe: one sync runs at a time."""

    def __init__(self, database: Database, reference_set: ReferenceSet, thread_count: int) -> None:
        self._database, self._reference_set = database, reference_set
        self._outbox, self._thread_count = Outbox(database), thread_count

    def exclude_held(self, array_ids: list[int]) -> list[int]:
        """Omit unconfirmed batches, and those of a held upload, whose rest would be held too."""
        entries = filter(OutboxEntry.awaits_review, self._outbox.list_entries())
        batch_ids = {i for e in entries for i in e.batch_ids}
        batch_ids.update(self._reference_set.list_unconfirmed_batches())
        return sorted(set(array_ids).difference(self._reference_set.list_array_ids(batch_ids)))

    def choose_working_set(self, array_ids: list[int], available_count: int) -> WorkingSet:
        """Defer nothing while a stored residual radius may rest on an unacknowledged point."""
        properties = self._database.read_properties()
        acknowledged_ids = {e.entry_id for e in self._outbox.list_entries() if e.receipt}
        covering_ids = properties.covering_entry_ids
        is_valid = covering_ids is not None and acknowledged_ids.issuperset(covering_ids)
        if not is_valid and self._reference_set.read_summaries():
            return WorkingSet(array_ids)
        return choose_working_set(
            self._reference_set,
            self.exclude_held(array_ids),
            properties.filter_threshold,
            available_count,
        )

    def _read_kept_points(
        self, checked_version: int, is_offline: bool, last_entry_id: float
    ) -> Iterator[Vectors]:
        """Yield the station's own points that cover patches, in groups of about POOL_BYTES.

        Online, these are the entries that `checked_version` does not list. Once it does, only
        the bank covers: a kept point that is not a bank row would double the radius. Offline,
        the newest listed entries stand in for the bank. Rows that await a review cover nothing.
        Entries after `last_entry_id` are omitted.
        """
        listed_bytes_left = POOL_BYTES if is_offline else 0
        quarantined_ids = self._reference_set.list_quarantined_batch_ids()
        group: list[Vectors] = []
        for entry in reversed(self._outbox.list_entries()):
            if entry.awaits_review() or entry.entry_id > last_entry_id:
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

    def _record_covering_entries(self) -> None:
        """A held entry counts too, since the segments of its batches keep their radii."""
        entries = self._outbox.list_entries()
        with self._database.update_properties() as properties:
            properties.covering_entry_ids = [
                entry.entry_id for entry in entries if entry.is_unsent() or entry.awaits_review()
            ]

    def _add_entry(
        self,
        vectors: Vectors,
        origins: PatchOrigins,
        residual_radius: float,
        delivery: Delivery,
    ) -> None:
        with self._database.update_properties() as properties:
            properties.spent_vector_count += len(vectors)
        self._reference_set.evict_segments(vectors.nbytes + 2 * origins.nbytes)
        self._outbox.add_entry(
            vectors,
            origins,
            removed_digests=delivery.list_removed_digests(),
            min_sequence=delivery.ledger.min_sequence,
            residual_radius=max(residual_radius, properties.discarded_radius),
            filter_threshold=properties.filter_threshold,
        )

    def summarize_patches(
        self, working_set: WorkingSet, available_count: int, delivery: Delivery, *, is_offline: bool
    ) -> int:
        """Select up to `available_count` patches, and return their count."""
        reference_set, groups = self._reference_set, [working_set.array_ids]
        if working_set.has_valid_radii and not is_offline:
            threshold = self._database.read_properties().filter_threshold
            groups = split_batches(reference_set, groups[0], threshold, available_count)
        last_entry_id: float = max((e.entry_id for e in self._outbox.list_entries()), default=0)
        selected_count = 0
        for index, array_ids in enumerate(groups):
            other_ids = set(working_set.array_ids).difference(array_ids)
            radii = (
                r for key, (_, r) in reference_set.read_summaries().items() if key in other_ids
            )
            other_radius = max([working_set.deferred_radius or 0.0, *radii])
            max_count = (available_count - selected_count) // (len(groups) - index)
            count = self._summarize_group(
                array_ids, max_count, other_radius, last_entry_id, delivery, is_offline
            )
            selected_count += count
            if count < max_count:  # Its points cover all of its patches, and probably others too.
                last_entry_id = math.inf
        return selected_count

    def _summarize_group(
        self,
        array_ids: list[int],
        available_count: int,
        other_radius: float,
        last_entry_id: float,
        delivery: Delivery,
        is_offline: bool,
    ) -> int:
        """Select farthest first. `other_radius` is the residual radius of all other segments."""
        database, reference_set = self._database, self._reference_set
        properties = database.read_properties()
        if properties.dimension is None:
            return 0
        threshold, dimension = properties.filter_threshold, properties.dimension
        new_count, version = reference_set.count_unsummarized_patches(), properties.checked_version
        candidates, selected_count = None, 0
        entry_row_count = min(
            POOL_BYTES // (4 * dimension),
            compute_max_row_count(reference_set.list_approvals(array_ids)),
        )
        while selected_count < available_count and not self._is_outbox_full():
            if candidates is None:
                array_ids = self.exclude_held(array_ids)
                candidates = Candidates(
                    reference_set, array_ids, threshold, dimension, self._thread_count
                )
                last_entry_id = math.inf if selected_count else last_entry_id
                for points in self._read_kept_points(version, is_offline, last_entry_id):
                    candidates.cover_with(points)
                uncovered = candidates.find_uncovered()
            max_count = min(available_count - selected_count, entry_row_count)
            vectors, origins = candidates.select_farthest(max_count)
            with database.open_transaction():
                if self.exclude_held(array_ids) != array_ids:
                    candidates = None  # A concurrent approval has made an earlier one unconfirmed.
                    continue
                radius = max(candidates.record_selection(), other_radius)
                if len(vectors) and threshold > 0 and not is_offline:
                    required_count = selected_count + len(vectors)
                    redundant = list(
                        take_redundant_patches(
                            reference_set,
                            candidates.read_segments(uncovered),
                            threshold,
                            required_count / max(new_count, required_count),
                            min(
                                int(REDUNDANT_PER_REQUIRED_PATCH * required_count),
                                max_count - len(vectors),
                            ),
                        )
                    )
                    vectors = np.concatenate([vectors, *(rows for rows, _ in redundant)])
                    origins = np.concatenate([origins, *(items for _, items in redundant)])
                if len(vectors):
                    self._add_entry(vectors, origins, radius, delivery)
                self._record_covering_entries()
                if len(vectors) == 0:
                    break
                trigger_failpoint("station-during-outbox-write")
            trigger_failpoint("station-after-outbox-write")
            selected_count += len(vectors)
            if len(vectors) < max_count:
                break
        return selected_count
