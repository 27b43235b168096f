"""Keeps each part type's list of removed rows at its signed head, and answers long polls for it.

A node of the storage group reads the list from the ledger and signs it. Other nodes fetch it from
those. Every node stores it, so that it can serve the list after a restart during an outage.
"""

from __future__ import annotations

import asyncio
import functools
import threading
from pathlib import Path

import msgspec
from blake3 import blake3

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.heads import SignedHead, read_statement, sign_head
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.messages import Member, PartType
from refbank.protocol.removed_rows import (
    HeadRemovals,
    RemovalPosition,
    RemovedRowsQuery,
    RemovedRowsResponse,
    SignedRemovedRows,
    sign_removed_rows,
)
from refbank.protocol.signatures import SigningKey
from refbank.protocol.transport import Transport
from refbank.replication.removed_row_list import RemovedRowList, StoredRemovedRows
from refbank.replication.removed_row_poller import RemovedRowPoller, RemovedRowsAnswer
from refbank.scoring.guarded_views import GuardedViews
from refbank.server.archive.archives import Archives
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import rank_members
from refbank.server.concurrency import Signal, SingleFlight, log_failure
from refbank.server.distribution.removal_marks import GuardState
from refbank.server.distribution.removed_rows_offer import RemovedRowsOffer
from refbank.server.distribution.removed_rows_reader import read_removed_rows
from refbank.server.keyring import Keyring
from refbank.system.files import create_directory, read_checked_file, write_checked_file

_DIRECTORY_NAME = "removed-rows-1"  # 1 is the format version
_LOCAL_SECONDS = 0.5  # for this node's disk and ledger, after which it asks its peers too
_POLL_SECONDS = 1.0
_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 0.1, 1.0
_CONCURRENT_FETCH_COUNT = 16
_SAVE_RETRY_SECONDS = 5.0


class _Subscription:
    """One part type's state. Any thread may call `add_list` and use `views`."""

    def __init__(self, part_type: PartType, poller: RemovedRowPoller) -> None:
        self.name, self.part_type_id, self.poller = part_type.name, part_type.part_type_id, poller
        self.views, self.changed = GuardedViews(), Signal()
        self.head: SignedHead | None = None
        self.head_removals: HeadRemovals | None = None
        self.offer = self.saved_offer = RemovedRowsOffer(RemovedRowList())
        # A stored list may lack a current key's signature, so each process fetches one.
        self.is_loaded = self.has_fetched = False
        self._lock, self._loop = threading.Lock(), asyncio.get_running_loop()

    @property
    def head_position(self) -> RemovalPosition | None:
        return None if self.head_removals is None else self.head_removals.position

    @property
    def has_head_list(self) -> bool:
        required = self.head_position
        return (
            required is None
            or required.epoch is None
            or required.is_reached_by(self.offer.rows.position)
        )

    @property
    def needs_fetch(self) -> bool:
        head, own = self.head_position, self.offer.rows.position
        if head is None or head.epoch is None:
            return False
        if own is None and not head.revision and not head.retracted_version:
            return False
        is_current = own is not None and own.lineage == head.lineage and self.has_fetched
        return not (is_current and self.has_head_list)

    def add_list(self, signed: SignedRemovedRows, ranges: IdRanges) -> None:
        with self._lock:
            self._set_offer(self.offer.add_list(signed, ranges))
            self.has_fetched = True

    def add_notices(self, removals: HeadRemovals) -> None:
        with self._lock:
            if (offer := self.offer.add_notices(removals)) is not self.offer:
                self._set_offer(offer)

    def load_list(self, path: Path, cluster_ids: set[str | None]) -> None:
        """`cluster_ids` are those whose vector IDs are valid here."""
        if (content := read_checked_file(path)) is not None:
            rows = RemovedRowList.decode(msgspec.json.decode(content, type=StoredRemovedRows))
            with self._lock:
                is_valid = rows.position is not None and rows.position.cluster_id in cluster_ids
                if is_valid and self.offer.rows.signed is None:  # A fetch may have finished first.
                    self.saved_offer = RemovedRowsOffer(rows)
                    removals = self.head_removals
                    offer = self.saved_offer.add_notices(removals) if removals else self.saved_offer
                    self._set_offer(offer)

    def _set_offer(self, offer: RemovedRowsOffer) -> None:
        self.views.set_removed_ids(offer.rows.guarded_ranges)
        self.offer = offer
        self._loop.call_soon_threadsafe(self.changed.notify)

    def accept_answer(self, answer: RemovedRowsAnswer) -> bool:
        if answer.head is not None and answer.head.part_type.part_type_id != self.part_type_id:
            raise ValueError(f"expected the head of part_type_id={self.part_type_id!r}")
        if answer.rows is not None:
            self.add_list(*answer.rows)
        return not self.needs_fetch


class RemovedRowsFeed:
    """A poll costs no call to another node and no read of the metadata store."""

    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        transport: Transport,
        keyring: Keyring,
        data_directory: Path,
    ) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._archives, self._transport, self._keyring = archives, transport, keyring
        self._directory = data_directory / _DIRECTORY_NAME
        self._subscriptions: dict[str, _Subscription] = {}  # by part type ID
        self._tasks, self._fetch_slots = SingleFlight(), asyncio.Semaphore(_CONCURRENT_FETCH_COUNT)
        self._changes, self._has_quorum = self._catalog.watch_part_types(), False
        self._names_by_id: dict[str, str] = {}  # the catalog's, as of the last update

    def get_guard_state(self, part_type: PartType) -> GuardState:
        """Any thread may call it."""
        if (subscription := self._subscriptions.get(part_type.part_type_id)) is None:
            return GuardState(RemovedRowList(), None, GuardedViews())
        return GuardState(
            subscription.offer.rows,
            subscription.head_removals,
            subscription.views,
            self._catalog.awaits_copies(part_type.name),
        )

    def _list_storage_nodes(self, name: str) -> list[Member]:
        return self._peers.list_admitted(
            self._catalog.list_group(self._catalog.part_types[name].group)
        )

    def _list_peer_urls(self, name: str) -> list[str]:
        own_id = self._peers.member.node_id
        members = rank_members(self._list_storage_nodes(name), own_id)
        return [member.url for member in members if member.node_id != own_id]

    def _update_subscription(self, part_type: PartType) -> _Subscription:
        if (subscription := self._subscriptions.get(part_type.part_type_id)) is None:
            key = None if self._keyring.trusts_every_node else self._keyring.public_key
            list_urls = functools.partial(self._list_peer_urls, part_type.name)
            poller = RemovedRowPoller(self._transport, part_type.name, list_urls, key)
            subscription = _Subscription(part_type, poller)
            self._subscriptions[part_type.part_type_id] = subscription
        head = self._catalog.get_signed_head(part_type.name)
        if head is not None and head != subscription.head:
            removals = HeadRemovals.from_head(read_statement(head))
            is_new, subscription.head_removals = (
                removals.position != subscription.head_position,
                removals,
            )
            if removals.position.epoch is not None:
                subscription.head = head
                subscription.changed.notify()
            if is_new and removals.ranges:
                self._tasks.start_task(
                    f"adding the removal notices of {removals.position}",
                    functools.partial(asyncio.to_thread, subscription.add_notices, removals),
                )
        if subscription.needs_fetch:
            self._tasks.start_task(
                f"following the removed rows of {part_type.part_type_id}",
                functools.partial(self._follow_head, subscription),
            )
        return subscription

    async def update_lists(self) -> None:
        """Call it periodically, and after each change of the catalog."""
        had_quorum, self._has_quorum = self._has_quorum, self._peers.has_quorum()
        for subscription in self._subscriptions.values() if had_quorum > self._has_quorum else ():
            subscription.changed.notify()
        for name in self._changes.take_names():
            if (part_type := self._catalog.part_types.get(name)) is not None:
                self._update_subscription(part_type)
        if self._names_by_id is not self._catalog.names_by_id:
            self._names_by_id = self._catalog.names_by_id
            for part_type_id in self._subscriptions.keys() - self._names_by_id.keys():
                self._end_subscription(part_type_id)

    def _end_subscription(self, part_type_id: str) -> None:
        self._subscriptions.pop(part_type_id).changed.notify()
        if part_type_id in self._catalog.tombstones:
            self._tasks.start_task(
                f"deleting the removed rows of {part_type_id}",
                functools.partial(asyncio.to_thread, (self._directory / part_type_id).unlink, True),
            )

    def _is_subscribed(self, subscription: _Subscription) -> bool:
        part_type = self._catalog.part_types.get(subscription.name)
        is_current = part_type is not None and part_type.part_type_id == subscription.part_type_id
        return is_current and self._subscriptions.get(subscription.part_type_id) is subscription

    async def _load_list(self, subscription: _Subscription) -> None:
        subscription.is_loaded, identity = True, self._catalog.identity
        cluster_ids = {item.cluster_id for item in identity.list_lineage()} if identity else set()
        path = self._directory / subscription.part_type_id
        await asyncio.to_thread(subscription.load_list, path, cluster_ids)

    async def _save_list(self, subscription: _Subscription) -> None:
        def write_file(offer: RemovedRowsOffer) -> None:
            create_directory(self._directory)
            path = self._directory / subscription.part_type_id
            write_checked_file(path, msgspec.json.encode(offer.stored))
            subscription.saved_offer = offer

        while self._is_subscribed(subscription):
            if (offer := subscription.offer) is subscription.saved_offer:
                return
            try:
                await asyncio.to_thread(write_file, offer)
            except OSError:  # The list in memory is served meanwhile.
                await asyncio.sleep(_SAVE_RETRY_SECONDS)

    def _start_saving(self, subscription: _Subscription) -> None:
        self._tasks.start_task(
            f"saving the removed rows of {subscription.part_type_id}",
            functools.partial(self._save_list, subscription),
        )

    async def _read_ledger(self, subscription: _Subscription) -> None:
        archive = await self._archives.open_archive(subscription.name)
        if archive.part_type_id == subscription.part_type_id:
            key = self._keyring.get_signing_key()
            statement, ranges = await read_removed_rows(archive, subscription.offer.rows, key)
            signed = sign_removed_rows(self._keyring.private_keys, statement)
            await asyncio.to_thread(subscription.add_list, signed, ranges)
            self._start_saving(subscription)

    async def _fetch_list(self, subscription: _Subscription) -> None:
        name, key = subscription.name, subscription.part_type_id
        if self._peers.member in self._list_storage_nodes(name):
            read_ledger = functools.partial(self._read_ledger, subscription)
            task = self._tasks.start_task(f"reading the removed rows of {key}", read_ledger)
            await asyncio.wait([task], timeout=_LOCAL_SECONDS)
            if not subscription.needs_fetch:
                return
        if self._is_subscribed(subscription) and self._list_peer_urls(name):
            base, poller = subscription.offer.rows.signed_ranges, subscription.poller
            if not subscription.has_fetched:
                poller.discard_cursor()
            await poller.poll_nodes(key, base, _POLL_SECONDS, subscription.accept_answer)
            self._start_saving(subscription)

    async def _follow_head(self, subscription: _Subscription) -> None:
        if not subscription.is_loaded:
            load_list = functools.partial(self._load_list, subscription)
            key = f"loading the removed rows of {subscription.part_type_id}"
            await asyncio.wait([self._tasks.start_task(key, load_list)], timeout=_LOCAL_SECONDS)
        delay_seconds = _MIN_RETRY_SECONDS
        while subscription.needs_fetch:
            position = subscription.offer.rows.position
            async with self._fetch_slots:
                if not self._is_subscribed(subscription):
                    return
                try:
                    await self._fetch_list(subscription)
                except RefbankError as error:
                    log_failure(f"fetching the removed rows of {subscription.name}", error)
            has_advanced = subscription.offer.rows.position != position
            delay_seconds = _MIN_RETRY_SECONDS if has_advanced else delay_seconds
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_RETRY_SECONDS)

    def _compute_cursor(self, subscription: _Subscription, offer: RemovedRowsOffer) -> str:
        position = subscription.head_position
        revision = position and (position.lineage, position.revision)
        state = offer.rows.signed, revision, self._catalog.members_revision
        return blake3(msgspec.msgpack.encode(state)).hexdigest(8)

    async def wait_for_list(
        self, part_type: PartType, query: RemovedRowsQuery, previous_key: SigningKey | None
    ) -> RemovedRowsResponse:
        """`previous_key` signs for a caller whose token is from before a secret rotation."""
        subscription, had_quorum = self._update_subscription(part_type), self._has_quorum
        await subscription.changed.wait_until(
            lambda: (
                self._compute_cursor(subscription, subscription.offer) != query.cursor
                or had_quorum > self._has_quorum
                or not self._is_subscribed(subscription)
            ),
            query.wait_seconds,
        )
        if not self._is_subscribed(subscription):
            raise UnavailableError(f"part_type={part_type.name!r} was replaced during the request")
        offer, head = subscription.offer, subscription.head
        cursor = self._compute_cursor(subscription, offer)
        if cursor == query.cursor and subscription.has_head_list:
            return RemovedRowsResponse(cursor=cursor)
        if head is not None and previous_key is not None:
            head = sign_head(previous_key, read_statement(head))
        own, required = offer.rows.position, subscription.head_position
        if cursor == query.cursor or not (own and required and own.lineage == required.lineage):
            return RemovedRowsResponse(cursor=cursor, head=head)
        ranges, is_delta = offer.encode_ranges(query.digest)
        return RemovedRowsResponse(
            cursor=cursor, head=head, signed=offer.rows.signed, ranges=ranges, is_delta=is_delta
        )
