"""Progress records, which prove that a disk is older than a state that a peer has seen. No I/O.

A running node increments its counter, fsyncs it and sends it to its peers. A counter alone is not
enough: a restored disk could count past the value that an unreachable peer holds. Each process
start therefore adds a random boot ID, which makes the two histories differ for good.

A disk that has lost only the writes since its last increment looks current. That matters only if
every node that saw those writes is down. A node whose disk is full records no progress.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec

MAX_BOOT_COUNT = 16


class StaleDiskError(Exception):
    """The data directory is empty, old or corrupt; the node must catch up before it votes."""


class Boot(msgspec.Struct, frozen=True, array_like=True):
    first_counter: int
    boot_id: str


class Progress(msgspec.Struct, frozen=True, kw_only=True):
    # The metadata store's (epoch, revision) when this disk caught up; (0, 0) for a bootstrap.
    generation: tuple[int, int]
    counter: int = 0
    boots: tuple[Boot, ...] = ()  # the last MAX_BOOT_COUNT, oldest first

    @property
    def epoch(self) -> int:
        return self.generation[0]

    def advance_counter(self, boot_id: str) -> Progress:
        counter, boots = self.counter + 1, self.boots
        if not boots or boots[-1].boot_id != boot_id:
            boots = (*boots, Boot(counter, boot_id))[-MAX_BOOT_COUNT:]
        return Progress(generation=self.generation, counter=counter, boots=boots)

    def includes_record(self, other: Progress) -> bool:
        """Return whether `other` is this record, an ancestor, or of a replaced generation."""
        if other.generation != self.generation:
            return other.generation < self.generation
        if other.counter > self.counter:
            return False
        earlier_boots = [boot for boot in self.boots if boot.first_counter <= other.counter]
        return not earlier_boots or earlier_boots[-1] == other.boots[-1]


def merge_records(
    known: Mapping[str, Progress], received: Mapping[str, Progress]
) -> dict[str, Progress]:
    """Adopt each received record that includes the known one. Of two forks, the known one stays."""
    newer = {
        node_id: record
        for node_id, record in received.items()
        if node_id not in known or record.includes_record(known[node_id])
    }
    return {**known, **newer}


def find_staleness(
    node_id: str, own: Progress | None, received: Mapping[str, Progress]
) -> str | None:
    """Return why `received` proves the disk stale. `own` is None before a bootstrap."""
    own_epoch = own.epoch if own else 0
    epoch = max((record.epoch for record in received.values()), default=0)
    if epoch > own_epoch:
        return f"the cluster was recovered at epoch={epoch}; this disk has epoch={own_epoch}"
    recorded = received.get(node_id)
    if recorded is None or (own is not None and own.includes_record(recorded)):
        return None
    return (
        f"a peer recorded generation={recorded.generation} counter={recorded.counter}, "
        "which is not in this disk's history"
    )
