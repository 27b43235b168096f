"""Adds and removes nodes. `catalog/members` decides; etcd's own list follows it."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from urllib.parse import urlsplit

import msgspec

from refbank.errors import ConflictError, InvalidInputError, RefbankError, UnavailableError
from refbank.protocol.layout_rules import check_member_names, check_removal
from refbank.protocol.limits import MAX_VOTER_COUNT, validate_name
from refbank.protocol.messages import Member, PartType
from refbank.protocol.moves import Move
from refbank.protocol.transport import Transport
from refbank.quorum import is_majority
from refbank.server.archive.entry_copies import EntriesByPartType, get_entry_key
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import Attribution, format_subject
from refbank.server.cluster.member_history import encode_member_history
from refbank.server.cluster.orphan_markers import encode_orphan_marker, may_hold_orphans
from refbank.server.config import format_etcd_urls
from refbank.server.etcd.cluster import EtcdCluster
from refbank.server.ingest.orphans import ORPHANS_PATH
from refbank.server.rejoin.exchange import ProgressExchange
from refbank.server.rejoin.stores import GetMembers
from refbank.storage.metadata import MetadataStore, TransactionResult

REPAIR_PATH = "/internal/admission/repair"
NO_ATTRIBUTION = Attribution("unknown")
_REPAIR_TIMEOUT_SECONDS = 600.0
_ORPHAN_SEARCH_TIMEOUT_SECONDS = 60.0
_FULL_DISK_HINT = " (a node that cannot write to its disk counts as down)"


def _list_urls(member: Member) -> set[str]:
    return {url for url in (member.url, member.etcd_client_url, member.etcd_peer_url) if url}


def _validate_url(url: str | None, name: str, schemes: tuple[str, ...]) -> None:
    try:
        parts = urlsplit(url or "")
        is_valid = parts.scheme in schemes and parts.hostname and parts.port
        is_valid = is_valid and url == f"{parts.scheme}://{parts.netloc}"
    except ValueError:
        is_valid = False
    if not is_valid:
        raise InvalidInputError(f"{name}={url!r} must have the form {schemes[0]}://HOST:PORT")


def _list_quorum_sets(members: Sequence[Member], changed: Member) -> dict[str, set[str]]:
    """Return the node IDs of each set whose majority depends on `changed`, by description."""
    sets = {}
    if changed.is_voter:
        sets["the voting nodes"] = {m.node_id for m in members if m.is_voter}
    if changed.group is not None:
        sets[f"group={changed.group!r}"] = {m.node_id for m in members if m.group == changed.group}
    return sets


def _list_used_groups(snapshot: TransactionResult) -> set[str]:
    groups = set()
    for key, record in snapshot.records.items():
        if key.startswith(keys.PART_TYPES):
            groups.add(msgspec.json.decode(record.value, type=PartType).group)
        elif key.startswith(keys.MOVES):
            groups.update(msgspec.json.decode(record.value, type=Move).list_groups())
    return groups


def _has_majority(node_ids: set[str], present_ids: set[str]) -> bool:
    return is_majority(len(node_ids & present_ids), len(node_ids))


def _assign_roles(spare: Member, failed: Member) -> Member:
    client_url, peer_url = format_etcd_urls(spare.url) if failed.etcd_peer_url else (None, None)
    return msgspec.structs.replace(
        spare,
        group=failed.group,
        voting=failed.voting,
        scoring=failed.scoring,
        etcd_client_url=client_url,
        etcd_peer_url=peer_url,
    )


def _describe_member(member: Member) -> str:
    roles = {
        f"group={member.group}": member.group,
        "voting": member.is_voter,
        "scoring": member.scoring,
    }
    names = ", ".join(name for name, has_role in roles.items() if has_role) or "spare"
    return f"node_id={member.node_id} at {member.url} ({names})"


def _encode_audit_puts(
    old: Sequence[Member], new: Sequence[Member], attribution: Attribution
) -> dict[str, bytes]:
    old_ids, new_ids = ({member.node_id for member in members} for members in (old, new))
    changes = [("removed", member) for member in old if member.node_id not in new_ids]
    changes += [("assigned" if m.node_id in old_ids else "added", m) for m in new if m not in old]
    puts: dict[str, bytes] = {}
    for verb, member in changes:
        subject = format_subject("member", member.node_id)
        puts |= attribution.encode_puts(subject, "membership", f"{verb} {_describe_member(member)}")
    return puts


class Membership:
    def __init__(
        self,
        metadata: MetadataStore,
        transport: Transport,
        exchange: ProgressExchange,
        get_members: GetMembers,
        etcd_cluster: EtcdCluster | None,
    ) -> None:
        """`etcd_cluster` is None with SQLite."""
        self._metadata, self._transport, self._exchange = metadata, transport, exchange
        self._get_members, self._etcd_cluster = get_members, etcd_cluster

    def decode_members(self, result: TransactionResult) -> list[Member]:
        if keys.MEMBERS not in result.records:
            return list(self._get_members())
        return msgspec.json.decode(result.records[keys.MEMBERS].value, type=list[Member])

    async def _change_members(
        self,
        change: Callable[[list[Member], TransactionResult], Awaitable[list[Member]]],
        attribution: Attribution,
        revision: int | None = None,
        *,
        has_orphans: bool = False,
    ) -> None:
        """`has_orphans` is the orphan marker of each added storage node."""
        while True:
            checked_keys = [keys.MEMBERS, keys.LAST_PART_TYPE]
            snapshot = await self._metadata.transact(
                reads=[
                    *checked_keys,
                    keys.MEMBER_HISTORY,
                    keys.REMOVED_MEMBERS,
                    keys.PART_TYPES,
                    keys.MOVES,
                    keys.EPOCH,
                    keys.ORPHAN_MARKERS,
                ]
            )
            members = self.decode_members(snapshot)
            if (changed := await change(members, snapshot)) == members:
                return
            if revision not in (None, snapshot.get_revision(keys.MEMBERS)):
                raise ConflictError(f"the members have changed since revision={revision}")
            puts = {
                keys.MEMBERS: msgspec.json.encode(changed),
                **encode_member_history(snapshot.records, members, changed),
                **_encode_audit_puts(members, changed, attribution),
                keys.CATALOG_CHANGED: b"1",
            }
            removed = [m for m in members if m.group is not None and m not in changed]
            puts |= {keys.DISK_RESETS + member.node_id: b"" for member in removed}
            for added in (m for m in changed if m.group is not None and m not in members):
                puts |= encode_orphan_marker(added.node_id, has_orphans=has_orphans)
            result = await self._metadata.transact(
                conditions={key: snapshot.get_revision(key) for key in checked_keys}, puts=puts
            )
            if result.succeeded:
                return

    async def _find_admitted_ids(self, members: Sequence[Member], changed: Member) -> set[str]:
        """Omit the nodes that cannot write, from each set that has a majority without them.

        Any other set accepts no writes already, and its full disks must stay replaceable.
        """
        quorum_sets = _list_quorum_sets(members, changed).values()
        node_ids = set().union(*quorum_sets)
        asked = [member for member in members if member.node_id in node_ids]
        replies = await asyncio.gather(*map(self._exchange.exchange_with_peer, asked))
        admitted = {
            m.node_id: r for m, r in zip(asked, replies, strict=True) if r and r.is_admitted
        }
        writable_ids = {node_id for node_id, reply in admitted.items() if reply.can_write}
        return set(admitted).difference(
            *(ids - writable_ids for ids in quorum_sets if _has_majority(ids, writable_ids))
        )

    async def _check_addition(self, members: Sequence[Member], member: Member) -> None:
        admitted_ids = await self._find_admitted_ids(members, member)
        for name, node_ids in _list_quorum_sets(members, member).items():
            keeps_majority = _has_majority(node_ids | {member.node_id}, admitted_ids)
            absent_ids = sorted(node_ids - admitted_ids)  # empty if one node grows to two
            if absent_ids and _has_majority(node_ids, admitted_ids) and not keeps_majority:
                raise ConflictError(
                    f"adding node {member.node_id} would leave {name} without a majority; "
                    f"first start or remove {', '.join(absent_ids)}{_FULL_DISK_HINT}"
                )

    async def readmit_spare(self, spare_id: str, group: str) -> None:
        """Add a spare that may hold orphans to `group`, without a vote."""

        async def assign_group(members: list[Member], _: TransactionResult) -> list[Member]:
            spare = next((m for m in members if m.node_id == spare_id and m.is_spare), None)
            if spare is None:
                return members  # An earlier request has succeeded.
            if not any(member.group == group for member in members):
                raise InvalidInputError(f"group={group!r} has no member")
            assigned = msgspec.structs.replace(spare, group=group)
            await self._check_addition(members, assigned)
            return [assigned if member == spare else member for member in members]

        attribution = Attribution(spare_id, "its disk may hold orphans")
        await self._change_members(assign_group, attribution, has_orphans=True)

    async def add_member(
        self, member: Member, revision: int | None = None, attribution: Attribution = NO_ATTRIBUTION
    ) -> None:
        """List `member`. When its node starts, it catches up and joins etcd by itself."""
        _validate_url(member.url, "url", ("https", "http"))
        validate_name(member.site, "site")
        if member.group is not None:
            validate_name(member.group, "group")
        if member.voting and member.group is None:
            raise InvalidInputError("a member with voting=true needs a storage group")
        if self._etcd_cluster is not None and member.voting:
            _validate_url(member.etcd_client_url, "etcd_client_url", ("https",))
            _validate_url(member.etcd_peer_url, "etcd_peer_url", ("https",))

        async def insert_member(members: list[Member], _: TransactionResult) -> list[Member]:
            if member in members:
                return members
            for other in members:
                if other.node_id == member.node_id or _list_urls(other) & _list_urls(member):
                    raise ConflictError(
                        f"node {other.node_id} is a member with the same node_id or URL"
                    )
            check_member_names(member, members)
            if member.is_voter and sum(m.is_voter for m in members) >= MAX_VOTER_COUNT:
                raise ConflictError(f"at most {MAX_VOTER_COUNT} nodes vote; set voting=false")
            await self._check_addition(members, member)
            return [*members, member]

        await self._change_members(insert_member, attribution, revision)

    async def _require_complete_copies(self, group: Sequence[Member]) -> None:
        """Return once a majority of `group` holds all of its blobs."""

        async def request_repair(member: Member) -> bool:
            try:
                await self._transport.request_bytes(
                    member.url, "POST", REPAIR_PATH, timeout_seconds=_REPAIR_TIMEOUT_SECONDS
                )
            except RefbankError:
                return False
            return True

        requests = [asyncio.create_task(request_repair(member)) for member in group]
        try:
            repaired_count = 0
            for request in asyncio.as_completed(requests):
                repaired_count += await request
                if is_majority(repaired_count, len(group)):
                    return
        finally:
            for task in requests:
                task.cancel()
        raise UnavailableError(
            f"only {repaired_count} of the {len(group)} remaining nodes hold all blobs of the group"
        )

    async def _prepare_removal(
        self,
        members: list[Member],
        removed: Member,
        snapshot: TransactionResult,
        *,
        is_replaced: bool,
    ) -> None:
        """Return once the others have a majority and all blobs without storage node `removed`."""
        node_id, remaining = removed.node_id, [member for member in members if member != removed]
        is_group_used = removed.group in _list_used_groups(snapshot)
        admitted_ids = await self._find_admitted_ids(members, removed)
        for name, node_ids in _list_quorum_sets(remaining, removed).items():
            is_needed = is_group_used or not name.startswith("group=")
            if is_needed and not _has_majority(node_ids, admitted_ids):
                # If the majority is missing anyway, as during a restart, a retry can succeed.
                has_quorum = _has_majority(node_ids | {node_id}, admitted_ids)
                error_type = ConflictError if has_quorum else UnavailableError
                raise error_type(
                    f"removing node {node_id} would leave {name} without a majority: "
                    f"{len(node_ids & admitted_ids)} of {len(node_ids)} are up and admitted"
                    f"{_FULL_DISK_HINT}"
                )
            has_absent_node = bool(node_ids - admitted_ids)
            keeps_majority = is_majority(len(node_ids & admitted_ids), len(node_ids) + 1)
            if is_needed and is_replaced and has_absent_node and not keeps_majority:
                raise UnavailableError(
                    f"replacing node {node_id} would leave {name} without a majority; first start "
                    f"or remove {', '.join(sorted(node_ids - admitted_ids))}{_FULL_DISK_HINT}"
                )
        # A node that is not admitted gives no redundancy that its removal could take away.
        if node_id in admitted_ids and not is_replaced:
            check_removal(members, removed, is_group_used=is_group_used)
        if is_group_used:
            await self._require_complete_copies(
                [member for member in remaining if member.group == removed.group]
            )

    async def _request_orphan_keys(self, member: Member) -> set[tuple[str, str, str]]:
        """Return none for an unreachable node or a failed disk, which must stay removable."""
        if await self._exchange.exchange_with_peer(member) is None:
            return set()
        try:
            body = await self._transport.request_bytes(
                member.url, "GET", ORPHANS_PATH, timeout_seconds=_ORPHAN_SEARCH_TIMEOUT_SECONDS
            )
        except RefbankError:
            return set()
        orphans = msgspec.json.decode(body, type=EntriesByPartType)
        return {(name, *get_entry_key(e)) for name, entries in orphans.items() for e in entries}

    async def _check_orphan_copies(self, members: Sequence[Member], removed: Member) -> None:
        """Raise ConflictError if `removed` reports an orphan that no other node reports."""
        if not (orphan_keys := await self._request_orphan_keys(removed)):
            return
        others = [m for m in members if m.group == removed.group and m != removed]
        if orphan_keys.difference(*await asyncio.gather(*map(self._request_orphan_keys, others))):
            raise ConflictError(
                f"node {removed.node_id} holds the only copy of acknowledged contributions or "
                "retractions; first run `refbank orphans list`, then `restore` or `discard`"
            )

    async def remove_member(
        self,
        node_id: str,
        revision: int | None = None,
        attribution: Attribution = NO_ATTRIBUTION,
        *,
        is_replaced: bool = False,
    ) -> None:
        """`is_replaced` means that the caller adds a node with the same roles next."""

        async def delete_member(members: list[Member], snapshot: TransactionResult) -> list[Member]:
            removed = next((member for member in members if member.node_id == node_id), None)
            if removed is not None and removed.group is not None:
                if may_hold_orphans(snapshot.records, node_id):
                    await self._check_orphan_copies(members, removed)
                await self._prepare_removal(members, removed, snapshot, is_replaced=is_replaced)
            return [member for member in members if member != removed]

        await self._change_members(delete_member, attribution, revision)
        await self.remove_unlisted_etcd_members()

    async def replace_with_spare(self, failed_id: str, spare_id: str) -> None:
        """Remove a storage node and give its roles to a spare, in one transaction."""

        async def swap_members(members: list[Member], snapshot: TransactionResult) -> list[Member]:
            by_id = {member.node_id: member for member in members}
            failed, spare = by_id.pop(failed_id, None), by_id.get(spare_id)
            if failed is None or failed.group is None or spare is None or not spare.is_spare:
                return members  # An earlier request has succeeded.
            if may_hold_orphans(snapshot.records, failed_id):
                raise UnavailableError(
                    f"node {failed_id} may hold orphans, so no spare replaces it; start it, or "
                    "run `refbank cluster replace-node` if its disk is lost"
                )
            await self._prepare_removal(members, failed, snapshot, is_replaced=True)
            if await self._exchange.exchange_with_peer(failed) is not None:
                raise UnavailableError(f"node {failed_id} answers, so it is not replaced")
            by_id[spare_id] = _assign_roles(spare, failed)
            swapped = list(by_id.values())
            admitted_ids = await self._find_admitted_ids(members, failed)
            for name, node_ids in _list_quorum_sets(swapped, failed).items():
                if not _has_majority(node_ids, admitted_ids):
                    raise UnavailableError(f"{name} would have no majority with node {spare_id}")
            return swapped

        attribution = Attribution(spare_id, f"the spare replaces node {failed_id}, which is down")
        await self._change_members(swap_members, attribution)
        await self.remove_unlisted_etcd_members()

    async def remove_unlisted_etcd_members(self) -> None:
        """Complete removals, also those that a crash interrupted."""
        if self._etcd_cluster is None:
            return
        # A node is listed before it joins etcd, so this order of reads never removes a new one.
        raft_members = await self._etcd_cluster.list_members()
        result = await self._metadata.transact(reads=[keys.MEMBERS])
        if keys.MEMBERS in result.records:
            listed_urls = {member.etcd_peer_url for member in self.decode_members(result)}
            for raft_member in raft_members:
                if raft_member.peer_url not in listed_urls:
                    await self._etcd_cluster.remove_member(raft_member)
