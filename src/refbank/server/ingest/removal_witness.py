"""A scoring-only node stores signed removals, and presents them after a restore or a recovery."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
from pathlib import Path
from typing import Any

import msgspec

from refbank.errors import RefbankError
from refbank.protocol.connection import format_path
from refbank.protocol.copy_waits import HolderNode, NodePresentation
from refbank.protocol.heads import HeadStatement, read_statement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.messages import Member
from refbank.protocol.signed_removals import RemovalCheck, RemovalPage
from refbank.replication.removal_log import REMOVALS_DIRECTORY_NAME, RemovalLog
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import Peers
from refbank.system.files import create_directory, read_checked_file, write_checked_file

PRESENTATIONS_PATH = "/internal/copy-presentations"
_TIMEOUT_SECONDS = 60.0
_HOLDER_FILE_NAME = ".holder-nodes"  # No part type ID starts with a dot.
_MAX_HOLDER_COUNT = 32

logger = logging.getLogger(__name__)


class RemovalWitness:
    def __init__(self, catalog: Catalog, peers: Peers, data_directory: Path) -> None:
        self._catalog, self._peers = catalog, peers
        self._directory = data_directory / REMOVALS_DIRECTORY_NAME
        self._changes = catalog.watch_part_types()
        self._outdated_names: set[str] = set()
        self._logs: dict[str, RemovalLog] = {}  # by part type ID
        self._holder_nodes: tuple[HolderNode, ...] = ()  # that this data directory has been

    def _store_holder_node(self, node: HolderNode) -> None:
        path = self._directory / _HOLDER_FILE_NAME
        nodes = msgspec.json.decode(read_checked_file(path) or b"[]", type=tuple[HolderNode, ...])
        self._holder_nodes = (*(item for item in nodes if item != node), node)[-_MAX_HOLDER_COUNT:]
        if self._holder_nodes != nodes:
            create_directory(self._directory)
            write_checked_file(path, msgspec.json.encode(self._holder_nodes))

    def _has_presented(self, name: str) -> bool:
        catalog = self._catalog
        log = self._logs.get(catalog.part_types[name].part_type_id)
        check_id = f"{get_cluster_id(catalog.identity)}/{catalog.position[0]}"
        is_checked = log is not None and log.check_id == check_id and not log.needs_check
        return log is not None and is_checked and not log.has_refused_pages

    async def _report_presentation(self) -> None:
        """Tell a voter once the logs of all waiting part types are presented."""
        catalog = self._catalog
        if set(self._holder_nodes).isdisjoint(catalog.awaited_nodes or ()):
            return
        names = [name for name in catalog.copy_waits if catalog.awaits_copies(name)]
        voters = self._peers.list_admitted(catalog.list_voters())
        if voters and all(map(self._has_presented, names)):
            message = NodePresentation(epoch_id=catalog.epoch_id, nodes=self._holder_nodes)
            await self._peers.call_peer(
                random.choice(voters), "POST", PRESENTATIONS_PATH, message=message
            )

    async def _update_log(self, head: HeadStatement, epoch: int, member: Member) -> bool:
        """Return whether the log is complete and stored."""

        async def call_member(method: str, resource: str, **options: Any) -> bytes:
            path = format_path(head.part_type.name, resource)
            return await self._peers.call_peer(
                member, method, path, timeout_seconds=_TIMEOUT_SECONDS, **options
            )

        if (key := head.part_type.part_type_id) not in self._logs:
            self._logs[key] = await asyncio.to_thread(RemovalLog, self._directory / key)
        log, check_id = self._logs[key], f"{get_cluster_id(head.cluster)}/{epoch}"
        if log.has_unstored_state:
            await asyncio.to_thread(log.flush_state)
        if log.check_id != check_id:
            await asyncio.to_thread(log.start_check, check_id)
        while log.needs_check and (signed := await asyncio.to_thread(log.read_unchecked_page)):
            body = await call_member("POST", "removal-checks", message=signed)
            log.record_check(msgspec.json.decode(body, type=RemovalCheck))
        while query := log.create_query(head):
            body = await call_member("GET", "signed-removals", query=msgspec.structs.asdict(query))
            page = msgspec.json.decode(body, type=RemovalPage)
            if not await asyncio.to_thread(log.append_page, head, page):
                return False
        return not log.has_unstored_state

    async def update_logs(self) -> None:
        catalog = self._catalog
        self._outdated_names |= self._changes.take_names()
        if (identity := catalog.identity) is not None:
            node = HolderNode(identity.cluster_id, self._peers.member.node_id)
            if self._holder_nodes[-1:] != (node,):
                with contextlib.suppress(OSError):  # A later restore then needs a waiver.
                    await asyncio.to_thread(self._store_holder_node, node)
        for name in sorted(self._outdated_names):
            if (part_type := catalog.part_types.get(name)) is None:
                self._outdated_names.remove(name)
                continue
            members = self._peers.list_admitted(catalog.list_group(part_type.group))
            if members and (head := catalog.get_signed_head(name)):
                try:
                    if await self._update_log(
                        read_statement(head), catalog.position[0], random.choice(members)
                    ):
                        self._outdated_names.remove(name)
                except RefbankError as error:  # The name stays outdated, so it is retried.
                    logger.debug("the signed removals of part_type=%r: %s", name, error)
        await self._report_presentation()
