"""The transactions that move a part type between storage groups. See journal/part-type-moves.md.

An acknowledgement or a commit is conditional on the DISK_RESETS keys of the majority that it has
counted. The switch rewrites those of the source, and `FencedStore` makes each later transaction
count the target. So whatever the source alone has confirmed precedes the switch, and a copy that
starts after the switch includes it.
"""

from __future__ import annotations

import logging
import secrets

import msgspec
from msgspec.structs import replace

from refbank.errors import ConflictError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.layout_rules import check_move
from refbank.protocol.messages import PartType
from refbank.protocol.moves import Move
from refbank.quorum import is_majority
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import Attribution, format_subject
from refbank.server.cluster.catalog import decode_epoch, decode_part_type
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.fencing import FencedCoordinator
from refbank.server.cluster.group_choice import select_group
from refbank.server.cluster.move_space import check_move_space
from refbank.server.cluster.part_types import check_revision
from refbank.storage.metadata import TransactionResult

logger = logging.getLogger(__name__)


class MoveSnapshot:
    """A part type's move at one instant. The catalog is at least as recent."""

    def __init__(self, coordinator: Coordinator, name: str, result: TransactionResult) -> None:
        self._coordinator, self.name, self.result = coordinator, name, result
        if (part_type := decode_part_type(result.records, name)) is None:
            raise ConflictError(f"a recovery has lost part_type={name!r}")
        self.part_type, self.move = part_type, Move(source=part_type.group, target=part_type.group)
        if record := result.records.get(keys.MOVES + name):
            self.move = msgspec.json.decode(record.value, type=Move)

    @classmethod
    async def read(cls, coordinator: Coordinator, name: str) -> MoveSnapshot:
        """`coordinator` is fenced to the part type's ID."""
        prefixes = (keys.PART_TYPES, keys.TOMBSTONES, keys.MOVES, keys.HOLDS)
        reads = [keys.MEMBERS, keys.EPOCH, keys.DISK_RESETS, keys.LAST_MOVE]
        reads += (key + name for key in prefixes)
        result = await coordinator.transact(reads=reads)
        await coordinator.refresh_catalog()
        return cls(coordinator, name, result)

    def get_disk_label(self, node_id: str) -> str:
        """It changes when the node loses its disk, so that its copy no longer counts."""
        revision = self.result.get_revision(keys.DISK_RESETS + node_id)
        return f"{decode_epoch(self.result.records)}/{revision}"

    def check_target_size(self) -> None:
        """A node that is down can be removed from the target. The move then waits for another."""
        check_move(self._coordinator.catalog.list_members(), self.move.source, self.move.target)

    def _list_reset_keys(self, group: str) -> list[str]:
        return [keys.DISK_RESETS + m.node_id for m in self._coordinator.catalog.list_group(group)]

    async def write_move(self, move: Move, puts: dict[str, bytes], *further_keys: str) -> bool:
        """Return False if the snapshot is outdated, also in `further_keys`."""
        checked_keys = [keys.MEMBERS, keys.PART_TYPES + self.name, keys.MOVES + self.name]
        checked_keys += further_keys
        checked_keys += self._list_reset_keys(move.target)
        puts = puts | {
            keys.MOVES + self.name: msgspec.json.encode(move),
            keys.LAST_PART_TYPE: self.name.encode(),  # A change of the members decides again.
        }
        conditions = {key: self.result.get_revision(key) for key in checked_keys}
        return (await self._coordinator.write_catalog(conditions, puts)).succeeded

    async def _add_copy(self, node_id: str) -> bool:
        """Also enter the next state if this copy completes a majority."""
        self.check_target_size()
        move, puts = self.move, {}
        group = self._coordinator.catalog.list_group(move.target)
        labels = {member.node_id: self.get_disk_label(member.node_id) for member in group}
        copies = {
            k: label for k, label in labels.items() if k == node_id or move.copies.get(k) == label
        }
        if not is_majority(len(copies), len(group)):
            return copies == move.copies or await self.write_move(replace(move, copies=copies), {})
        if move.state == "copying":
            puts = dict.fromkeys(self._list_reset_keys(move.source), b"")
            part_type = replace(self.part_type, group=move.target)
            puts[keys.PART_TYPES + self.name] = msgspec.json.encode(part_type)
        move = replace(move, state="switched" if puts else "complete", copies={})
        trigger_failpoint(f"move-before-{move.state}")
        if succeeded := await self.write_move(move, puts):
            logger.info("the move of part_type=%s has state=%s", self.name, move.state)
            trigger_failpoint(f"move-after-{move.state}")
        return succeeded

    async def record_copy(self) -> None:
        """Record that this node has all data of this snapshot, unless that no longer counts."""
        node_id = self._coordinator.peers.member.node_id
        while True:
            current = await self.read(self._coordinator, self.name)
            if (
                replace(current.move, copies={}) != replace(self.move, copies={})
                or current.get_disk_label(node_id) != self.get_disk_label(node_id)
                or await current._add_copy(node_id)
            ):
                return


async def start_move(
    coordinator: Coordinator,
    part_type: PartType,
    group: str,
    revision: int | None,
    attribution: Attribution,
) -> Move:
    """Replace a move that has not switched yet. The part type's own group thus cancels that."""
    name = part_type.name
    coordinator = FencedCoordinator(coordinator, name, part_type.part_type_id)
    while True:
        snapshot = await MoveSnapshot.read(coordinator, name)
        previous, source = snapshot.move, snapshot.part_type.group
        if previous.target == group:
            return previous
        check_revision(snapshot.result, name, revision)
        if previous.state == "switched":
            raise ConflictError(
                f"part_type={name!r} must first complete its move to group={previous.target!r}"
            )
        lock = snapshot.result.records.get(keys.HOLDS + name)
        if lock is not None and lock.value == keys.RESTORE_HOLD:
            raise ConflictError(f"`refbank restore` must first load part_type={name!r}")
        move = Move(source=source, target=group, move_id=secrets.token_hex(8))
        description = f"cancelled the move to {previous.target}"
        if group != source:
            select_group(coordinator, group, 0)
            check_move(coordinator.catalog.list_members(), source, group)
            byte_count = await check_move_space(coordinator, snapshot.part_type, group)
            move = replace(move, state="copying", byte_count=byte_count)
            description = f"group from {source} to {group}"
        puts = attribution.encode_puts(format_subject("part-type", name), "move", description)
        # The new revision makes a delayed earlier request fail.
        puts[keys.PART_TYPES + name] = msgspec.json.encode(snapshot.part_type)
        puts[keys.LAST_MOVE] = name.encode()
        if await snapshot.write_move(move, puts, keys.LAST_MOVE):
            trigger_failpoint("move-after-start")
            return move
