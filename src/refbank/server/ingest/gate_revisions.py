"""What the transaction of a record that the gate reads also writes to the part type's channel.

It separates `stable` from the head and raises `gate_revision`. So no crash or timeout leaves a
listed defect without the gate, and no promotion that was judged without the record can commit.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec

from refbank.protocol.channels import NO_VERSION
from refbank.quorum import is_majority
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.catalog import decode_channel_state, decode_head
from refbank.storage.metadata import Record

SAVED_CATALOG_PATH = "/internal/saved-catalog"


def encode_gate_revision(
    name: str, records: Mapping[str, Record], *, has_defects: bool
) -> dict[str, bytes]:
    """Return puts for a transaction that is conditional on the head and channel in `records`."""
    state, head = decode_channel_state(records, name), decode_head(records, name)
    if state.stable is None and not has_defects:
        return {}
    state = msgspec.structs.replace(
        state,
        stable=state.stable or (head.pointer if head else NO_VERSION),
        gate_revision=state.gate_revision + 1,
    )
    return {keys.CHANNELS + name: msgspec.json.encode(state)}


async def confirm_state(archive: Archive) -> None:
    """Return once a majority of the group has the state on disk, where a recovery finds it."""
    peers, group = archive.coordinator.peers, archive.list_group()
    await call_until_enough(
        peers,
        "saving the catalog",
        group,
        lambda member: peers.call_peer(member, "POST", SAVED_CATALOG_PATH),
        lambda members: is_majority(len(members), len(group)),
    )
