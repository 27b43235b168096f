"""Reads a part type's ChannelState from a quorum, and replaces it by compare-and-set.

A commit neither reads nor writes the state, except that of a part type's first version. So the
write that separates `stable` from the head is conditional on that head.
"""

from __future__ import annotations

import time
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from refbank.protocol.channels import NO_VERSION, Channel, ChannelName, ChannelState, VersionPointer
from refbank.protocol.messages import Member
from refbank.protocol.records import LedgerRecord
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_channel_state, decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.rollbacks import refuse_after_rollback
from refbank.server.ledger.records import encode_record_puts
from refbank.storage.metadata import TransactionResult


@dataclass(frozen=True)
class ChannelSnapshot:
    name: str
    head: VersionPointer
    state: ChannelState
    result: TransactionResult

    @property
    def stable(self) -> VersionPointer:
        return self.state.stable or self.head

    @property
    def removal_revision(self) -> int:
        return self.result.get_revision(keys.REMOVAL_MARKERS + self.name)

    def create_channel(self, channel: ChannelName) -> Channel:
        state = self.state
        pointer = self.stable if channel == "stable" else self.head
        details = ("promoted_at", "promoted_by", "reason", "block") if channel == "stable" else ()
        return Channel(
            part_type=self.name,
            name=channel,
            version=pointer.version,
            digest=pointer.digest,
            head_version=self.head.version,
            policy=state.policy,
            policy_revision=state.policy_revision,
            gate_revision=state.gate_revision,
            is_suspended=state.suspension is not None,
            awaits_decisions=state.suspension is not None and not state.suspension.is_repeated,
            **{field: getattr(state, field) for field in details},
        )

    def move_stable(
        self, pointer: VersionPointer, promoted_by: str | None = None, reason: str | None = None
    ) -> ChannelState:
        assert pointer.version >= self.stable.version
        is_above_claim = pointer.version >= self.state.presented_version
        return msgspec.structs.replace(
            self.state,
            stable=pointer,
            promoted_at=time.time(),
            promoted_by=promoted_by,
            reason=reason,
            candidate=None,
            block=None,
            presented_version=0 if is_above_claim else self.state.presented_version,
        )


async def read_snapshot(coordinator: Coordinator, name: str) -> ChannelSnapshot:
    prefixes = keys.HEADS, keys.CHANNELS, keys.ROLLBACKS, keys.REMOVAL_MARKERS
    reads = [prefix + name for prefix in prefixes]
    result = await coordinator.transact(reads=[*reads, keys.FIRST_VERSION])
    head, state = decode_head(result.records, name), decode_channel_state(result.records, name)
    return ChannelSnapshot(name, head.pointer if head else NO_VERSION, state, result)


async def write_state(
    archive: Archive,
    snapshot: ChannelSnapshot,
    state: ChannelState,
    *,
    requires_head: bool = False,
    record: LedgerRecord | None = None,
    recipients: Iterable[Member] | None = None,
) -> bool:
    """Return False after a change to the state, a removal, or with `requires_head` a commit."""
    name = archive.name
    refuse_after_rollback(snapshot.result.records, name)
    checked_keys = [keys.CHANNELS + name, keys.ROLLBACKS + name, keys.REMOVAL_MARKERS + name]
    if requires_head or snapshot.state.stable is None or snapshot.head == NO_VERSION:
        checked_keys.append(keys.HEADS + name)
    puts = {keys.CHANNELS + name: msgspec.json.encode(state)}
    if state.needs_empty_version:
        puts[keys.PENDING + name] = b"1"
    if record is not None:
        puts |= encode_record_puts(name, record)
    result = await archive.coordinator.write_catalog(
        {key: snapshot.result.get_revision(key) for key in checked_keys},
        puts,
        recipients=recipients,
    )
    if result.succeeded and record is not None:
        await archive.replicate_entries([record])
    return result.succeeded
