"""Supervises this node's etcd member, and replaces it through the other members."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Sequence
from typing import NoReturn
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from refbank.errors import RefbankError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.messages import Member, Problem
from refbank.protocol.transport import Transport
from refbank.quorum import is_majority
from refbank.server.concurrency import log_failure, run_periodically
from refbank.server.config import NodeConfig
from refbank.server.etcd.cluster import EtcdCluster, RaftMember, decode_members
from refbank.server.etcd.database import CorruptDatabaseError
from refbank.server.etcd.failures import (
    EtcdFailure,
    LogPosition,
    compute_restart_delay_seconds,
    describe_failure,
    has_skipped_writes,
    may_discard_directory,
)
from refbank.server.etcd.peer_links import PeerLinks
from refbank.server.etcd.peer_proxy import start_peer_proxy
from refbank.server.etcd.process import ETCD_DIRECTORY_NAME, EtcdProcess, start_etcd
from refbank.server.etcd.tls_proxy import IsAllowed, create_server_context, open_tls_proxy
from refbank.server.etcd.verification import Probe, compute_digest, verify_database
from refbank.server.etcd.version import (
    check_versions,
    parse_version,
    read_cluster_version,
    read_program_version,
    record_cluster_version,
)
from refbank.server.etcd.wal import (
    LogScrubber,
    WalReader,
    is_log_of_other_member,
    list_wal_files,
    verify_wal,
)
from refbank.server.rejoin.exchange import ProgressExchange
from refbank.server.rejoin.progress import StaleDiskError, find_staleness
from refbank.server.rejoin.state import EtcdOrigin, StateFile, WalChecksum
from refbank.server.rejoin.tasks import retry_until_available, run_until_first_ends
from refbank.storage.etcd_store import encode_transaction
from refbank.system.files import clear_directory

VERIFICATION_INTERVAL_SECONDS = 30.0
# How long the member may fail while the others have a quorum, before it is restarted.
MAX_FAILURE_SECONDS = 30.0
_MIN_FAILURE_COUNT = 4
_MAX_EXIT_COUNT = 3
_MAX_LEARNER_SECONDS = 60.0
_MIN_REPORTED_START_COUNT = 3
_POLL_INTERVAL_SECONDS = 0.3
_DEFRAGMENT_TIMEOUT_SECONDS = 120.0

logger = logging.getLogger(__name__)


async def clear_space_alarms(etcd: EtcdProcess) -> None:
    """Shrink the database and allow writes again after any member has exceeded its quota."""
    alarms = (await etcd.post_request("maintenance/alarm", {"action": "GET"})).get("alarms", ())
    if not (alarms := [alarm for alarm in alarms if alarm.get("alarm") == "NOSPACE"]):
        return
    logger.warning("etcd exceeded its space quota; compacting and defragmenting")
    # Above the quota, etcd refuses even a transaction that stores nothing.
    revision = (await etcd.post_request("maintenance/status", {}))["header"]["revision"]
    with contextlib.suppress(UnavailableError):  # Another node may have compacted already.
        body = {"revision": revision, "physical": True}
        await etcd.post_request("kv/compaction", body, _DEFRAGMENT_TIMEOUT_SECONDS)
    await etcd.post_request("maintenance/defragment", {}, _DEFRAGMENT_TIMEOUT_SECONDS)
    for alarm in alarms:
        await etcd.post_request("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})


class EtcdMember:
    def __init__(
        self,
        config: NodeConfig,
        transport: Transport,
        exchange: ProgressExchange,
        state_file: StateFile,
        cluster: EtcdCluster,
        is_allowed: IsAllowed,
    ) -> None:
        """`is_allowed` decides which certificates may connect to etcd's two ports."""
        read_program_version(config)
        self._is_allowed, self._links = is_allowed, PeerLinks(config.node_id, exchange)
        self._config, self._transport, self._exchange = config, transport, exchange
        self._state_file, self._cluster = state_file, cluster
        self.directory = config.data_directory / ETCD_DIRECTORY_NAME
        assert config.member.etcd_peer_url is not None
        self._peer_url = config.member.etcd_peer_url
        self._etcd: EtcdProcess | None = None
        self._wal_reader: WalReader | None = None
        # Since the database was last verified:
        self._exit_count = self._timeout_count = self._start_count = 0
        self._failure: str | None = None
        self._is_verified = self._has_voted = False
        self._learner_seen_at: dict[str, float] = {}

    def _list_other_voters(self) -> list[Member]:
        return [peer for peer in self._exchange.list_peers() if peer.is_voter]

    # Joining

    def create_bootstrap_origin(self) -> EtcdOrigin:
        peer_urls = {m.node_id: str(m.etcd_peer_url) for m in self._config.members if m.is_voter}
        return EtcdOrigin(cluster_state="new", peer_urls=peer_urls)

    async def _evict_learner(self, learner: RaftMember) -> None:
        """etcd admits one learner at a time. Remove `learner` if its node is down or stuck."""
        seen_at = self._learner_seen_at.setdefault(learner.member_id, time.monotonic())
        if time.monotonic() - seen_at < _MAX_LEARNER_SECONDS:
            for peer in self._list_other_voters():
                is_owner = peer.etcd_peer_url == learner.peer_url
                if is_owner and await self._exchange.exchange_with_peer(peer):
                    raise UnavailableError(f"node {peer.node_id} is joining etcd first")
        await self._cluster.remove_member(learner)

    async def _remove_own_member(self, members: list[RaftMember]) -> None:
        for member in members:
            if member.peer_url == self._peer_url:
                await self._cluster.remove_member(member)

    async def replace_member(self) -> EtcdOrigin:
        """Remove the old member and its directory, and add a learner. Repeat after a failure."""
        members = await self._cluster.list_members()
        for member in members:
            if member.is_learner and member.peer_url != self._peer_url:
                await self._evict_learner(member)
        await self._remove_own_member(members)
        trigger_failpoint("rejoin-after-removal")
        # Until here, the old directory may be the best copy left for disaster recovery.
        await asyncio.to_thread(clear_directory, self.directory)
        members = await self._cluster.add_learner(self._peer_url)
        trigger_failpoint("rejoin-after-learner")
        return self._create_learner_origin(members)

    def _create_learner_origin(self, members: list[RaftMember]) -> EtcdOrigin:
        if not any(member.peer_url == self._peer_url and member.is_learner for member in members):
            raise StaleDiskError("etcd has no log, and this node is no longer a learner")
        own_name = self._config.node_id
        peer_urls = {
            own_name if m.peer_url == self._peer_url else m.member_id: m.peer_url for m in members
        }
        return EtcdOrigin(cluster_state="existing", peer_urls=peer_urls)

    # Running

    async def _check_wal(self) -> None:
        expected = self._state_file.state.wal_checksum
        if expected and not await asyncio.to_thread(verify_wal, self.directory, expected):
            raise StaleDiskError(f"etcd's log file {expected.file_name} is absent, old or corrupt")

    async def compute_wal_checksum(self) -> WalChecksum | None:
        """Return the checksum to record. It advances only while a verified member runs."""
        reader = self._wal_reader
        checksum = await asyncio.to_thread(reader.compute_checksum) if reader else None
        return checksum or self._state_file.state.wal_checksum

    async def answer_digest(self, request: web.Request) -> web.Response:
        probe = msgspec.json.decode(await request.read(), type=Probe)
        if self._etcd is None:
            raise UnavailableError(f"etcd is not running on node {self._config.node_id}")
        return web.Response(body=msgspec.json.encode(await compute_digest(self._etcd, probe)))

    def list_problems(self) -> list[Problem]:
        problems = self._links.list_problems()
        if self._failure is not None and self._start_count >= _MIN_REPORTED_START_COUNT:
            problems.append(Problem("etcd_failing", self._config.node_id, self._failure))
        return problems

    async def transfer_leadership(self, successors: Sequence[Member]) -> None:
        """If this member is the leader, pass that role to the first of `successors` that votes."""
        if (etcd := self._etcd) is None:
            return
        with contextlib.suppress(UnavailableError):  # etcd refuses unless it is the leader.
            members = decode_members(await etcd.post_request("cluster/member/list", {}))
            ids = {member.peer_url: member.member_id for member in members if not member.is_learner}
            if successor := next((m for m in successors if m.etcd_peer_url in ids), None):
                body = {"targetID": ids[str(successor.etcd_peer_url)]}
                await etcd.post_request("maintenance/transfer-leadership", body)
                logger.info("this node is slow, so node %s now leads etcd", successor.node_id)

    async def run_member(self, set_admitted: Callable[[bool], None]) -> NoReturn:
        """Keep etcd running. Raises StaleDiskError if the member must be replaced."""
        self._exit_count = 0
        while True:
            if self._start_count:
                await asyncio.sleep(compute_restart_delay_seconds(self._start_count - 1))
            while self._exchange.is_suspended:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            self._start_count += 1
            try:
                await self._check_wal()
                await asyncio.to_thread(self._check_version)
                failure = await self._run_process(set_admitted)
            except CorruptDatabaseError as error:
                failure = EtcdFailure("corruption", str(error), is_confirmed=True)
            except (RefbankError, OSError) as error:
                if str(error) != self._failure:
                    logger.warning("etcd cannot run: %s", error)
                self._failure = str(error)
                continue
            try:
                await self._judge_failure(failure)
            except (UnavailableError, OSError) as error:
                log_failure("supervising etcd", error)

    def _check_version(self) -> None:
        """The program may have been replaced since the node started."""
        check_versions(read_program_version(self._config), read_cluster_version(self.directory))

    async def _judge_failure(self, failure: EtcdFailure) -> None:
        """Raises StaleDiskError if the directory is to be discarded. Otherwise etcd restarts."""
        self._failure = describe_failure(failure)
        if failure.cause not in ("corruption", "unknown"):
            self._exit_count = 0
            return
        self._exit_count += 1
        own = await self._check_own_member()  # etcd 3.5 exits at once if its ID has been removed.
        holds_votes = not own.is_learner and bool(list_wal_files(self.directory))
        is_confirmed = failure.is_confirmed or self._exit_count >= _MAX_EXIT_COUNT
        if is_confirmed and may_discard_directory(failure.cause, holds_votes=holds_votes):
            # All members may share the failure. Removal proves that the others have a quorum
            # without this one; otherwise etcd starts again.
            await self._cluster.remove_member(own)
            raise StaleDiskError(f"etcd keeps failing: {failure.message}")

    async def _run_process(self, set_admitted: Callable[[bool], None]) -> EtcdFailure:
        """Run etcd until it fails."""
        state = self._state_file.state
        assert state.etcd_origin is not None and state.progress is not None
        origin = state.etcd_origin
        if origin.cluster_state == "existing" and not list_wal_files(self.directory):
            # etcd exits unless the list is current, and another node may be rejoining too.
            origin = self._create_learner_origin(await self._cluster.list_members())
        async with (
            start_etcd(self._config, self.directory, origin, state.progress.epoch) as etcd,
            start_peer_proxy(self._config, etcd.peer_socket_path, self._is_allowed) as admit_peers,
        ):
            self._etcd, self._is_verified = etcd, False
            try:
                return await run_until_first_ends(
                    etcd.wait_for_exit(),
                    admit_peers(),
                    self._watch_responsiveness(etcd),
                    self._serve_clients(etcd, set_admitted),
                    self._scrub_log(),
                    self._raise_when_suspended(),
                    self._links.watch_links(etcd),
                )
            except asyncio.CancelledError:
                if self._exchange.staleness is None:
                    await etcd.stop_gracefully()
                raise
            finally:
                self._etcd = self._wal_reader = None
                self._exchange.resumed_node_ids = frozenset()
                set_admitted(False)

    async def _raise_when_suspended(self) -> NoReturn:
        """A conflicting log with the higher term would win elections, and then commit nothing."""
        signal = self._exchange.suspension_started
        while not self._exchange.is_suspended:
            await signal.wait_after(signal.count, 3600.0)
        raise UnavailableError("a majority has resumed on an old disk without this member")

    async def _watch_responsiveness(self, etcd: EtcdProcess) -> EtcdFailure:
        """Promote this member if it is a learner. Return once it alone keeps failing.

        A member that executes the log's writes is only slow, and keeps running.
        """
        # Elapsed time alone would also count a pause of the whole machine as a failure.
        responsive_at, failure_count = time.monotonic(), 0
        # The timeout doubles, so that a learner on a slow link finally receives its snapshot.
        timeout_seconds = MAX_FAILURE_SECONDS * 2**self._timeout_count
        before: LogPosition | None = None
        others: LogPosition | None = None
        while (
            failure_count < _MIN_FAILURE_COUNT or time.monotonic() - responsive_at < timeout_seconds
        ):
            await asyncio.sleep(1.0 if self._is_verified else _POLL_INTERVAL_SECONDS)
            if self._is_verified or not await self._is_failing_alone(etcd):
                responsive_at, failure_count, before = time.monotonic(), 0, None
                continue
            failure_count += 1
            with contextlib.suppress(UnavailableError):
                own = await etcd.read_position()
                if before and others and has_skipped_writes(before, others, own):
                    message = f"it has passed revision={others.revision} without executing it"
                    return EtcdFailure("corruption", message, is_confirmed=True)
                if before and own.revision > before.revision:
                    responsive_at, failure_count = time.monotonic(), 0
                before, others = own, None
                urls = [str(peer.etcd_client_url) for peer in self._list_other_voters()]
                others = await self._cluster.read_position(urls)
        self._timeout_count += 1
        message = f"it executed nothing for {timeout_seconds:g} s while the others had a quorum"
        logger.warning("stopping etcd: %s", message)
        return EtcdFailure("unknown", message, is_confirmed=True)

    async def _check_own_member(self) -> RaftMember:
        """Return this node's entry in etcd's list. Raises StaleDiskError if the log is not its."""
        members = await self._cluster.list_members()
        own = next((member for member in members if member.peer_url == self._peer_url), None)
        if own is None:
            raise StaleDiskError("etcd's membership list has no entry for this node")
        # A new etcd takes its ID from any peer's list, which may still hold the removed member.
        if own.is_learner and await asyncio.to_thread(
            is_log_of_other_member, self.directory, int(own.member_id)
        ):
            raise StaleDiskError("etcd started with the ID of a removed member")
        return own

    async def _is_failing_alone(self, etcd: EtcdProcess) -> bool:
        with contextlib.suppress(UnavailableError):
            await etcd.post_request("kv/txn", encode_transaction())
            return False
        with contextlib.suppress(UnavailableError):
            own = await self._check_own_member()
            if not own.is_learner:
                return True
            try:
                await self._cluster.promote_learner(own)
            except UnavailableError:
                return True
            trigger_failpoint("rejoin-after-promotion")
        return False

    async def _scrub_log(self) -> NoReturn:
        """Replace a member with a corrupt log while it runs. Otherwise such members would
        accumulate unnoticed, and a majority of them could fail at the next power loss."""
        scrubber = LogScrubber(self.directory)
        while True:
            await asyncio.sleep(VERIFICATION_INTERVAL_SECONDS)
            expected = self._state_file.state.wal_checksum
            if not await asyncio.to_thread(scrubber.verify_files, expected):
                await retry_until_available("replacing a corrupt etcd log", self._leave_cluster)
                raise StaleDiskError("etcd's log or snapshot is corrupt")

    async def _leave_cluster(self) -> None:
        """Remove this running member once the others can keep a quorum without it."""
        replies = await self._exchange.exchange_with_all()
        admitted_urls = {
            peer.etcd_peer_url
            for peer in self._list_other_voters()
            if peer.node_id in replies and replies[peer.node_id].is_admitted
        }
        members = await self._cluster.list_members()
        other_urls = {m.peer_url for m in members if not m.is_learner} - {self._peer_url}
        if not is_majority(len(other_urls & admitted_urls), len(other_urls)):
            raise UnavailableError("the other etcd members have no quorum without this one")
        await self._remove_own_member(members)

    async def leave_with_late_members(self) -> None:
        """If this member has voted on an old disk, remove it and those that are only returning.

        Their logs may have committed other entries at indexes that the cluster has since reused.
        Raft cannot repair such a log, so the cluster would lose its quorum with this member.
        """
        has_voted, self._has_voted = self._has_voted, False
        node_id, progress = self._config.node_id, self._state_file.state.progress
        replies = await self._exchange.exchange_with_all() if has_voted else {}
        witness_ids = {
            k for k, r in replies.items() if find_staleness(node_id, progress, r.records)
        }
        voter_ids = {node_id, *(peer.node_id for peer in self._list_other_voters())}
        resumed_ids = voter_ids & {node_id, *replies} - witness_ids
        if not witness_ids or not is_majority(len(resumed_ids), len(voter_ids)):
            return
        # A witness that was paused or cut off counts as admitted until this makes it stop its etcd.
        self._exchange.resumed_node_ids = frozenset(resumed_ids)
        try:
            replies = await self._exchange.exchange_with_all()
            peers = [peer for peer in self._list_other_voters() if peer.node_id in replies]
            peers.sort(key=lambda peer: peer.node_id not in witness_ids)
            is_admitted = {peer.etcd_peer_url: replies[peer.node_id].is_admitted for peer in peers}
            if any(is_admitted.values()) and not all(is_admitted.values()):
                with contextlib.suppress(RefbankError, OSError, TimeoutError):
                    async with asyncio.timeout(MAX_FAILURE_SECONDS):
                        await self._run_until_removed(is_admitted)
        finally:
            self._exchange.resumed_node_ids = frozenset()

    async def _run_until_removed(self, is_admitted: dict[str | None, bool]) -> None:
        """Start etcd again, since a late leader's first message may have crashed it."""

        async def list_members() -> list[RaftMember]:
            await etcd.post_request("kv/txn", encode_transaction())
            return decode_members(await etcd.post_request("cluster/member/list", {}))

        async def remove_members() -> None:
            voters = {m.peer_url: m for m in await list_members() if not m.is_learner}
            late_urls = [url for url in is_admitted if url in voters and not is_admitted[url]]
            admitted_count = sum(is_admitted.get(url, False) for url in voters)
            if is_majority(admitted_count, len(voters) - len(late_urls) - 1):
                for url in (*late_urls, self._peer_url):
                    if url in voters:
                        await etcd.post_request(
                            "cluster/member/remove", {"ID": voters[url].member_id}
                        )

        async def leave_cluster() -> None:
            await retry_until_available("removing conflicting etcd members", remove_members)
            # The others need this member's vote until they have applied its removal.
            await retry_until_available("confirming the removal", self._cluster.list_members)

        config, state = self._config, self._state_file.state
        assert state.etcd_origin is not None and state.progress is not None
        async with (
            start_etcd(config, self.directory, state.etcd_origin, state.progress.epoch) as etcd,
            start_peer_proxy(config, etcd.peer_socket_path, self._is_allowed) as admit_peers,
        ):
            await run_until_first_ends(leave_cluster(), admit_peers(), etcd.wait_for_exit())

    async def _serve_clients(
        self, etcd: EtcdProcess, set_admitted: Callable[[bool], None]
    ) -> NoReturn:
        await self._wait_until_verified(etcd)
        self._wal_reader = WalReader(self.directory)
        port = urlsplit(self._config.member.etcd_client_url).port
        assert port is not None
        config = self._config
        context = create_server_context(
            config.ca_certificate, config.certificate, config.private_key
        )
        # etcd must run to have its database compared, but must not answer clients until it matches.
        async with open_tls_proxy(
            config.listen_host, port, etcd.client_socket_path, context, self._is_allowed
        ) as close_refused_connections:
            self._has_voted = True
            set_admitted(True)
            await run_until_first_ends(
                run_periodically(close_refused_connections, 1.0), self._repeat_verification(etcd)
            )
        raise AssertionError("the loops never return")

    async def _repeat_verification(self, etcd: EtcdProcess) -> None:
        while True:
            await asyncio.sleep(VERIFICATION_INTERVAL_SECONDS)
            await self._wait_until_verified(etcd)

    async def _wait_until_verified(self, etcd: EtcdProcess) -> None:
        async def verify_member() -> None:
            await clear_space_alarms(etcd)
            await verify_database(
                etcd, self._transport, self._config.node_id, self._list_other_voters()
            )
            versions = msgspec.json.decode(await etcd.read_text("/version"))
            if (version := parse_version(versions["etcdcluster"])) is not None:
                with contextlib.suppress(OSError):  # The next verification tries again.
                    await asyncio.to_thread(record_cluster_version, self.directory, version)

        self._is_verified = False
        await retry_until_available("verifying etcd", verify_member)
        self._is_verified, self._exit_count, self._timeout_count = True, 0, 0
        self._start_count, self._failure = 1, None
