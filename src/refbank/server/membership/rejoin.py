"""The life cycle of a storage node's disk.

    check ──> record the boot on a majority ──> run etcd, verify its database ──> admitted
      │ empty, old or corrupt                     │ corrupt, or proved stale by a late peer
      └──> stale <────────────────────────────────┘
             └──> repair blobs ──> replace the etcd member ──> new generation ──> check

Each step may be repeated, so a crash at any point resumes from the progress file.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Awaitable, Callable
from typing import NoReturn

from aiohttp import web

from refbank.errors import UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.messages import Member, Problem
from refbank.protocol.transport import Transport
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import Attribution
from refbank.server.cluster.catalog import decode_epoch
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import run_periodically
from refbank.server.config import BOOTSTRAP_MARKER_NAME, NodeConfig
from refbank.server.etcd.cluster import EtcdCluster
from refbank.server.etcd.member import EtcdMember
from refbank.server.etcd.node_certificates import KEY_DIGESTS_PATH, NodeCertificates
from refbank.server.etcd.process import ETCD_DIRECTORY_NAME
from refbank.server.etcd.verification import DIGEST_PATH
from refbank.server.identity.poller import LATE_PEER_WAIT_SECONDS
from refbank.server.membership.changes import NO_ATTRIBUTION, REPAIR_PATH, Membership
from refbank.server.rejoin.exchange import EXCHANGE_PATH, ProgressExchange
from refbank.server.rejoin.progress import Progress, StaleDiskError
from refbank.server.rejoin.sqlite_check import SqliteCheck
from refbank.server.rejoin.state import StateFile
from refbank.server.rejoin.stores import (
    GetMembers,
    create_ssl_context,
    list_etcd_endpoints,
)
from refbank.server.rejoin.tasks import retry_until_available, run_until_first_ends
from refbank.storage.etcd_client import EtcdClient
from refbank.storage.metadata import MetadataStore
from refbank.system.files import list_directory

PROGRESS_INTERVAL_SECONDS = 0.5
_RECONCILIATION_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


class Rejoin:
    def __init__(
        self,
        config: NodeConfig,
        transport: Transport,
        metadata: MetadataStore,
        get_members: GetMembers,
        repair_blobs: Callable[[], Awaitable[None]],
        repeat_decisions: Callable[[], Awaitable[None]] | None = None,
        can_write: Callable[[], bool] = lambda: True,
    ) -> None:
        """`repair_blobs` returns once this node holds every blob of its storage group.

        A stale voter calls `repeat_decisions` while it still has its old etcd directory.
        """
        self._repeat_decisions, self._get_members = repeat_decisions, get_members
        self._config, self._metadata, self._repair_blobs = config, metadata, repair_blobs
        self._marker_path = config.data_directory / BOOTSTRAP_MARKER_NAME
        has_etcd_data = bool(list_directory(config.data_directory / ETCD_DIRECTORY_NAME))
        self._state_file = StateFile(
            config.data_directory,
            config.node_id,
            has_marker=self._marker_path.exists() and not has_etcd_data,
        )
        self._exchange = ProgressExchange(
            config.member, transport, get_members, self._state_file, can_write
        )
        self._is_checked = False
        self._sqlite_check = SqliteCheck(config, metadata) if config.metadata == "sqlite" else None
        self._etcd_cluster: EtcdCluster | None = None
        self._etcd_member: EtcdMember | None = None
        self._certificates = NodeCertificates(config, transport, get_members)
        self.routes = [
            web.get(KEY_DIGESTS_PATH, self._certificates.answer_key_digests),
            web.post(EXCHANGE_PATH, self._exchange.answer_exchange),
            web.post(REPAIR_PATH, self._answer_repair),
        ]
        if config.metadata == "etcd":
            client = EtcdClient(
                lambda: list_etcd_endpoints(config.node_id, get_members()),
                create_ssl_context(config),
            )
            self._etcd_cluster = EtcdCluster(client)
            if config.member.is_voter:
                self._etcd_member = EtcdMember(
                    config,
                    transport,
                    self._exchange,
                    self._state_file,
                    self._etcd_cluster,
                    self._certificates.is_node_certificate,
                )
                self.routes.append(web.post(DIGEST_PATH, self._etcd_member.answer_digest))
        self._membership = Membership(
            metadata, transport, self._exchange, get_members, self._etcd_cluster
        )

    @property
    def can_score(self) -> bool:
        """Whether the reachable peers were asked and the disk is not stale. Needs no quorum."""
        return self._is_checked and self._exchange.staleness is None

    @property
    def may_bootstrap(self) -> bool:
        return self._state_file.state.may_bootstrap

    @property
    def is_stale(self) -> bool:
        has_record = self._state_file.state.progress is not None or self.may_bootstrap
        return self._exchange.staleness is not None or not has_record

    @property
    def is_admitted(self) -> bool:
        """Whether the node votes and counts toward blob majorities."""
        return self._exchange.is_admitted and self._exchange.staleness is None

    def list_etcd_problems(self) -> list[Problem]:
        return self._etcd_member.list_problems() if self._etcd_member else []

    def list_sqlite_problems(self) -> list[Problem]:
        return self._sqlite_check.list_problems() if self._sqlite_check else []

    async def yield_leadership(self, peers: Peers) -> None:
        """Every transaction waits for the disk and the link of etcd's leader."""
        if self._etcd_member is not None and peers.is_slow(peers.member):
            await self._etcd_member.transfer_leadership(peers.list_preferred(self._get_members()))

    async def add_member(
        self, member: Member, revision: int | None = None, attribution: Attribution = NO_ATTRIBUTION
    ) -> None:
        await self._membership.add_member(member, revision, attribution)

    async def remove_member(
        self,
        node_id: str,
        revision: int | None = None,
        attribution: Attribution = NO_ATTRIBUTION,
        *,
        is_replaced: bool = False,
    ) -> None:
        await self._membership.remove_member(
            node_id, revision, attribution, is_replaced=is_replaced
        )

    async def replace_with_spare(self, failed_id: str, spare_id: str) -> None:
        await self._membership.replace_with_spare(failed_id, spare_id)

    async def readmit_spare(self, spare_id: str, group: str) -> None:
        await self._membership.readmit_spare(spare_id, group)

    async def run(self) -> None:
        """Run until cancelled, which stops etcd."""
        try:
            while True:
                try:
                    await run_until_first_ends(self._raise_when_stale(), self._run_membership())
                except StaleDiskError as error:
                    self._exchange.staleness = str(error)
                self._set_admitted(False)
                logger.warning("catching up before voting: %s", self._exchange.staleness)
                if self._etcd_member is not None:
                    await self._etcd_member.leave_with_late_members()
                # Blobs come first: they may take hours, and etcd should lack a member only briefly.
                await retry_until_available("repairing blobs", self._repair_disk)
                await retry_until_available("rejoining", self._start_generation)
                self._exchange.staleness = None
        finally:
            self._set_admitted(False)
            await self._exchange.close()
            await self._certificates.close()
            if self._etcd_cluster is not None:
                await self._etcd_cluster.close()

    def _set_admitted(self, is_admitted: bool) -> None:
        if is_admitted:
            logger.info("the node is admitted")
        self._exchange.is_admitted = is_admitted

    async def _answer_repair(self, _: web.Request) -> web.Response:
        await self._repair_blobs()
        return web.Response()

    async def _raise_when_stale(self) -> NoReturn:
        signal = self._exchange.staleness_found
        while self._exchange.staleness is None:
            await signal.wait_after(signal.count, 3600.0)
        raise StaleDiskError(self._exchange.staleness)

    # A disk that nothing proves stale

    async def _run_membership(self) -> NoReturn:
        state = self._state_file.state
        if state.progress is None and not state.may_bootstrap:
            raise StaleDiskError("the data directory has no valid progress record")
        await self._exchange.exchange_with_all()
        if self._exchange.staleness is not None:
            raise StaleDiskError(self._exchange.staleness)
        self._is_checked = True
        boot_id = secrets.token_hex(6)
        await retry_until_available("recording the boot", lambda: self._record_boot(boot_id))
        if self._sqlite_check is not None:  # The status names an outdated file without a peer too.
            with contextlib.suppress(UnavailableError, OSError):
                await self._sqlite_check.check_file()
        is_only_voter = not any(peer.is_voter for peer in self._exchange.list_peers())
        if self._etcd_member is not None and is_only_voter and not state.may_bootstrap:
            # The disk may predate the other voters, which then call this node.
            await asyncio.sleep(LATE_PEER_WAIT_SECONDS)
        await self._exchange.wait_until_recorded(boot_id)
        trigger_failpoint("admission-after-boot-record")
        await retry_until_available("checking the metadata file", self._check_sqlite_file)
        loops = [
            run_periodically(lambda: self._record_progress(boot_id), PROGRESS_INTERVAL_SECONDS)
        ]
        if self._etcd_member is None:
            self._set_admitted(True)
        else:
            loops += [self._etcd_member.run_member(self._set_admitted), self._reconcile_members()]
        await run_until_first_ends(*loops)
        raise AssertionError("the loops never return")

    async def _record_boot(self, boot_id: str) -> None:
        state = self._state_file.state
        origin = state.etcd_origin
        if state.progress is None and self._etcd_member is not None:
            origin = self._etcd_member.create_bootstrap_origin()
        progress = (state.progress or Progress(generation=(0, 0))).advance_counter(boot_id)
        await self._state_file.update_state(
            progress=progress, may_bootstrap=False, etcd_origin=origin
        )
        self._marker_path.unlink(missing_ok=True)

    async def _check_sqlite_file(self) -> None:
        """Refuse a deleted or restored metadata file, which would reissue version numbers."""
        if self._sqlite_check is not None:
            epoch, progress = await self._sqlite_check.check_file(), self._state_file.state.progress
            if progress is not None and epoch > progress.epoch:
                raise StaleDiskError("the metadata file was recovered after this node last ran")

    async def _record_progress(self, boot_id: str) -> None:
        state = self._state_file.state
        assert state.progress is not None
        wal_checksum, revision = None, state.sqlite_revision
        if self._etcd_member is not None:
            wal_checksum = await self._etcd_member.compute_wal_checksum()
        elif self._sqlite_check is not None:
            revision = max(revision, await self._sqlite_check.poll_revision())
        await self._state_file.update_state(
            progress=state.progress.advance_counter(boot_id),
            peer_records=self._exchange.peer_records,
            wal_checksum=wal_checksum,
            sqlite_revision=revision,
        )
        self._exchange.start_exchanges()

    async def _reconcile_members(self) -> None:
        while True:
            await asyncio.sleep(_RECONCILIATION_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._membership.remove_unlisted_etcd_members()

    # A stale disk

    async def _check_membership(self) -> None:
        await self._check_sqlite_file()
        result = await self._metadata.transact(reads=[keys.MEMBERS])
        if self._config.member not in self._membership.decode_members(result):
            raise UnavailableError(
                f"the membership list has no entry equal to {self._config.member}; "
                "run `refbank cluster add-node`"
            )

    async def _repair_disk(self) -> None:
        # The peer that holds the evidence may be down after the next restart.
        await self._state_file.update_state(progress=None, may_bootstrap=False)
        self._marker_path.unlink(missing_ok=True)
        trigger_failpoint("rejoin-after-verdict")
        await self._check_membership()
        # Fails each upload or commit in progress that has counted a copy on the old disk.
        await self._metadata.transact(puts={keys.DISK_RESETS + self._config.node_id: b""})
        if self._etcd_member is not None and self._repeat_decisions is not None:
            await self._repeat_decisions()
        await self._repair_blobs()
        trigger_failpoint("rejoin-after-repair")

    async def _start_generation(self) -> None:
        await self._check_membership()
        # The write gives this generation a higher revision than any earlier one of this node.
        result = await self._metadata.transact(
            puts={keys.PROBES + self._config.node_id: b""}, reads=[keys.EPOCH]
        )
        origin = await self._etcd_member.replace_member() if self._etcd_member else None
        progress = Progress(generation=(decode_epoch(result.records), result.revision))
        await self._state_file.update_state(
            progress=progress.advance_counter(secrets.token_hex(6)),
            etcd_origin=origin,
            wal_checksum=None,
            sqlite_revision=0,
        )
        trigger_failpoint("rejoin-after-generation")
