"""Assembles the components of one node and runs their loops."""

from __future__ import annotations

import asyncio
import functools
import gc
import logging
import secrets
import time

import msgspec

from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.messages import Credential
from refbank.protocol.uploads import REMOVED_NODE_MESSAGE
from refbank.search import KernelCheckError, compile_kernels
from refbank.server.admission.backlog import Backlog
from refbank.server.admission.pending_work import POLL_INTERVAL_SECONDS
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.downloader import Downloader
from refbank.server.archive.entry_copies import PART_TYPES_DIRECTORY_NAME
from refbank.server.archive.maintenance import MAINTENANCE_SECONDS, ArchiveMaintenance
from refbank.server.archive.packer import PACKING_INTERVAL_SECONDS, Packer
from refbank.server.channels.candidates import Candidates
from refbank.server.channels.copy_waits import CopyWaits
from refbank.server.channels.holders import Holders
from refbank.server.channels.promoter import REVIEW_INTERVAL_SECONDS, Promoter
from refbank.server.channels.promotions import Promotions
from refbank.server.channels.protection_monitor import ProtectionMonitor
from refbank.server.chunks.digests import compile_chunk_kernel
from refbank.server.cluster.administration import repeat_lost_revocations
from refbank.server.cluster.backups import MAINTENANCE_INTERVAL_SECONDS, Backups
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, FEATURE_LEVEL, Catalog
from refbank.server.cluster.coordinator import CONFIRMATION_INTERVAL_SECONDS, Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.cluster.member_announcements import (
    ANNOUNCEMENT_INTERVAL_SECONDS,
    MemberAnnouncer,
)
from refbank.server.cluster.orphan_markers import OrphanMarker
from refbank.server.cluster.own_removal import OwnRemoval, describe_revocation
from refbank.server.cluster.peers import (
    HEARTBEAT_INTERVAL_SECONDS,
    MIN_HEARTBEAT_INTERVAL_SECONDS,
    NodeState,
    Peers,
)
from refbank.server.cluster.spares import Spare, SpareReadmission, wait_until_unassigned
from refbank.server.cluster.unlisted_credentials import UnlistedCredentials
from refbank.server.cluster.witness_wait import WAIT_STEP_SECONDS, WitnessWait
from refbank.server.concurrency import run_periodically, start_background_task
from refbank.server.config import NodeConfig
from refbank.server.demand_writer import (
    ROUND_INTERVAL_SECONDS,
    SURGE_INTERVAL_SECONDS,
    DemandWriter,
)
from refbank.server.disk_monitor import PROBE_INTERVAL_SECONDS, DiskMonitor
from refbank.server.distribution.heads import HeadFeed
from refbank.server.distribution.removed_rows import RemovedRowsFeed
from refbank.server.distribution.report_batches import ReportBatches
from refbank.server.distribution.sender import BlobSender
from refbank.server.identity.monitor import IdentityMonitor
from refbank.server.identity.poller import create_node_transport
from refbank.server.identity.store import confine_store
from refbank.server.ingest.catalog_witness import CatalogWitness
from refbank.server.ingest.head_witness import HeadWitness
from refbank.server.ingest.ingest import Ingest
from refbank.server.ingest.lost_decisions import LostDecisions
from refbank.server.ingest.orphaned_removals import OrphanedRemovals
from refbank.server.ingest.orphans import SEARCH_INTERVAL_SECONDS, Orphans
from refbank.server.ingest.removal_witness import RemovalWitness
from refbank.server.ingest.rollbacks import Rollbacks
from refbank.server.ledger.receipt_signatures import ReceiptSigner
from refbank.server.membership.rejoin import Rejoin
from refbank.server.merging.compaction_space import CompactionSpace
from refbank.server.merging.compactor import Compactor
from refbank.server.merging.drafts import MergeServices
from refbank.server.merging.scheduler import MergeScheduler
from refbank.server.merging.tree_tasks import TreeRunner
from refbank.server.mover import COPY_POLL_SECONDS, DELETION_POLL_SECONDS, Mover
from refbank.server.quality.audit_log import AuditLog
from refbank.server.quality.cluster_records import ClusterRecords
from refbank.server.quality.evaluation_set import EvaluationSets
from refbank.server.quality.gate import PromotionGate
from refbank.server.quality.records import PartTypeRecords
from refbank.server.quality.registrations import Registrations
from refbank.server.rejoin.stores import open_metadata_store
from refbank.server.rejoin.tasks import retry_until_available, run_until_first_ends
from refbank.server.reporting import Reporter
from refbank.server.review.earlier_copies import COPY_CHECK_SECONDS, EarlierCopies
from refbank.server.review.screening import Screens
from refbank.server.scoring.host import ShardHost
from refbank.server.scoring.placement import Placement
from refbank.server.scoring.service import ScoringService
from refbank.server.scoring.workers import ScoringWorkers
from refbank.server.station_reports import COPY_INTERVAL_SECONDS, StationReports
from refbank.server.verdicts.counts import VerdictCounter
from refbank.server.verdicts.queries import QUERY_REPEAT_SECONDS, VerdictQueries
from refbank.server.workers.pool import WorkerPool
from refbank.system.cores import count_available_cores
from refbank.system.files import AtomicFile, create_directory, write_checked_file
from refbank.system.memory import read_total_memory_bytes

logger = logging.getLogger(__name__)


class Node:
    def __init__(self, config: NodeConfig) -> None:
        self.config, self.keyring = config, config.read_keyring()
        self.is_draining, self._boot_id = False, secrets.token_hex(4)
        self._has_kernels = False
        core_count = count_available_cores()
        merge_thread_count = config.merge_thread_count or core_count
        # A storage node leaves room for its merges, and any node for its requests and page cache.
        memory_share = 0.7 if config.member.group is None else 0.5
        self._shard_memory_bytes = config.shard_memory_bytes or int(
            memory_share * read_total_memory_bytes()
        )
        create_directory(config.data_directory)
        for path in config.data_directory.glob(f"*{AtomicFile.SUFFIX}"):
            path.unlink()
        self.disk = DiskMonitor(config.data_directory)

        self.catalog = Catalog(
            config.data_directory / CATALOG_FILE_NAME, config.members, self.keyring
        )
        self.transport = create_node_transport(config, self.catalog)
        self.removal = removal = OwnRemoval(
            config.member,
            self.keyring.credential.credential_id,
            self.catalog,
            config.data_directory,
        )
        self.peers = Peers(config.member, self.catalog, self.transport, self.get_state, removal)
        self._catalog_witness = CatalogWitness(self.catalog, self.peers, config.data_directory)
        self._announcer = MemberAnnouncer(self.catalog, self.peers, self.transport)
        has_storage = config.member.group is not None
        self._store = (
            confine_store(open_metadata_store(config, self.catalog.list_members), config)
            if has_storage
            else None
        )
        self.coordinator = Coordinator(
            self.catalog, self.peers, self._store, store_has_quorum=config.metadata == "etcd"
        )
        self.feature_level = FeatureLevel(self.coordinator)
        self.backups = Backups(self.coordinator)
        self.identity = IdentityMonitor(config, self.coordinator)
        self._downloader = Downloader(self.transport)
        self.archives = Archives(
            config.data_directory / PART_TYPES_DIRECTORY_NAME, self.coordinator, self._downloader
        )
        self._maintenance = ArchiveMaintenance(self.catalog, self.archives)
        decisions = LostDecisions(config, self.coordinator, self.archives)
        self.archives.is_collection_suspended = decisions.may_need_held_blobs
        self.rejoin = (
            None
            if self._store is None
            else Rejoin(
                config,
                self.transport,
                self._store,
                self.catalog.list_members,
                self.archives.repair_all_blobs,
                decisions.repeat_decisions,
                lambda: self.disk.can_write,
            )
        )

        is_first_start = self.rejoin is not None and self.rejoin.may_bootstrap
        self._witness_wait = WitnessWait(
            self.catalog,
            self.peers,
            is_waiting=config.member.is_voter and not is_first_start,
            has_shared_store=config.metadata == "sqlite",
        )

        placement = Placement(self.catalog, self.peers)
        self._last_state_path = config.data_directory / "last-state-1"  # 1 is the format version
        placement.restore_own_state(self._last_state_path)
        self.host = ShardHost(
            self.catalog,
            self.peers,
            placement,
            self.archives,
            merge_thread_count,
            config.data_directory,
        )
        workers = ScoringWorkers(config.scoring_thread_count or core_count)
        self.removed_rows = RemovedRowsFeed(
            self.coordinator, self.archives, self.transport, self.keyring, config.data_directory
        )
        self.scoring = ScoringService(
            self.coordinator,
            self.transport,
            placement,
            self.host,
            workers,
            self.removed_rows.get_guard_state,
        )
        self.head_feed = HeadFeed(self.coordinator)
        self.transport.link_pacer.receives_live_parts = lambda: (
            workers.get_utilization(is_ordinary=True) > 0.001
        )
        self.blob_sender = BlobSender(self.transport.link_pacer)
        self.verdict_counter = counter = VerdictCounter(
            self.coordinator, self.feature_level, config.data_directory
        )
        self.verdict_queries = VerdictQueries(self.coordinator, counter)
        self.station_reports = StationReports(
            self.coordinator, self.archives, counter, config.data_directory
        )
        self.report_batches = ReportBatches(self.peers, self.station_reports, counter)
        self.unlisted_credentials = UnlistedCredentials(self.coordinator)
        self.reporter = Reporter(self.coordinator, self.scoring, self.station_reports)
        self._demand_writer = DemandWriter(
            self.coordinator, placement.get_pools, self.reporter.request_report
        )
        self.reporter.add_problem_source(self.identity.list_problems)
        self.reporter.add_problem_source(self.host.list_problems)
        self.reporter.add_problem_source(self.coordinator.lost_part_types.list_problems)
        self.reporter.add_problem_source(self.station_reports.list_problems)
        if self.rejoin is not None:
            self.reporter.add_problem_source(self.rejoin.list_etcd_problems)
            self.reporter.add_problem_source(self.rejoin.list_sqlite_problems)
            self.reporter.add_problem_source(self.coordinator.list_problems)

        self.backlog = Backlog(
            self.coordinator,
            merge_thread_count,
            self.archives.open_archive,
            is_single_host=config.metadata != "etcd",
            score_bank=self.scoring.score_bank,
        )
        self._workers = WorkerPool(self.backlog.estimate_worker_bytes)
        self.compaction_space = space = CompactionSpace(self.peers, placement, self.archives.space)
        self.receipt_signer = ReceiptSigner(self.keyring.get_signing_key)
        account = self.archives.space
        account.list_tails = self.backlog.list_tails
        self.disk.measure_upload_space = account.measure_reported_bytes
        self.host.count_reserved_bytes = account.count_kept_bytes
        self._downloader.count_kept_bytes = account.count_kept_bytes
        self.orphans = Orphans(self.coordinator, self.archives, self.backlog)
        self.reporter.add_problem_source(self.orphans.list_problems)
        self._orphan_marker = OrphanMarker(
            self.coordinator, self.orphans.list_problems, self.orphans.find_own_orphans
        )
        self.records = PartTypeRecords(self.feature_level)
        self.cluster_records = ClusterRecords(self.coordinator, config.data_directory)
        self.earlier_copies = EarlierCopies(
            self.archives,
            self.scoring.score_bank,
            self.station_reports.is_collector,
            self.records.add_records,
        )
        self.reporter.add_problem_source(self.earlier_copies.list_problems)
        self._screens = Screens(self.scoring.score_bank, self.earlier_copies.list_copies)
        self.audit_log = AuditLog(self.cluster_records)
        self.evaluation_sets = EvaluationSets(self.records, self.scoring)
        self.registrations = Registrations(self.records)
        self.promotion_gate = PromotionGate(self.registrations, self.scoring)
        self.removals = OrphanedRemovals(self.coordinator, self.archives, self.records.add_records)
        self.rollbacks = Rollbacks(self.coordinator, self.archives)
        self.reporter.add_problem_source(self.rollbacks.list_problems)
        self._packer = Packer(self.archives, config.node_id)
        self.reporter.add_problem_source(self._packer.list_problems)
        self.reporter.add_problem_source(self.archives.list_problems)
        self.tree_runner = TreeRunner(self.peers, self._workers, merge_thread_count)
        services = MergeServices(
            self.coordinator, placement, self._workers, self.tree_runner, space, merge_thread_count
        )
        self.merges = MergeScheduler(
            services,
            self.archives,
            self.backlog,
            self.disk,
            self._witness_wait,
            self.scoring.workers.limit_utilization,
        )
        self.reporter.list_merges = self.merges.list_progress
        self._mover = Mover(
            self.coordinator, self.archives, counter, self.station_reports, self.merges.get_progress
        )
        self.reporter.add_problem_source(self._mover.list_problems)
        self._compactor = Compactor(
            self.coordinator, placement, self.archives, space, merge_thread_count
        )
        for pool in self._workers, self._compactor.workers:
            pool.get_scoring_utilization = workers.get_utilization
        self.reporter.add_problem_source(self._compactor.list_problems)
        candidates = Candidates(placement, self._compactor.workers, max(merge_thread_count // 2, 1))
        self.channels = Promotions(
            self.catalog, self.archives, placement, candidates, self.promotion_gate
        )
        self._promoter = Promoter(self.coordinator, self.channels)
        self.reporter.add_problem_source(self._promoter.list_problems)
        self._protection_monitor = ProtectionMonitor(self.coordinator, self.channels)
        self.reporter.add_problem_source(self._protection_monitor.list_problems)
        self.copy_waits = CopyWaits(self.coordinator, self.archives, self.records, self.channels)
        self.reporter.add_problem_source(self.copy_waits.list_problems)
        self.holders = Holders(self.coordinator, self.archives, self.records, self.copy_waits)
        self.station_reports.observe_report = self.holders.observe_report
        for pool in (self._workers, self.backlog.workers, self._compactor.workers):
            self.reporter.add_problem_source(functools.partial(pool.list_problems, config.node_id))

    @property
    def is_admitted(self) -> bool:
        if self.rejoin is not None:
            return self.rejoin.is_admitted
        # A spare that has been assigned to a group must first restart and catch up.
        member = self.catalog.members.get(self.config.node_id, self.peers.member)
        return self.peers.has_completed_round and member.group is None

    @property
    def is_ready(self) -> bool:
        """Whether it may answer: it has heard from its reachable peers, and is not stale."""
        if self.identity.is_superseded or self.removal.is_removed:
            return False
        is_current = self.rejoin is None or self.rejoin.can_score
        return is_current and self._has_kernels and self.peers.has_completed_round

    def check_readiness(self) -> None:
        if self.removal.is_removed:
            raise UnavailableError(f"node {self.config.node_id} {REMOVED_NODE_MESSAGE}")
        if not self.is_ready:
            raise UnavailableError(f"node {self.config.node_id} is starting or catching up")

    def check_revocation(self, credential: Credential) -> None:
        if credential.credential_id in self.catalog.revoked_ids:
            raise AuthenticationError(describe_revocation(credential.credential_id))

    def create_ingest(self, archive: Archive) -> Ingest:
        return Ingest(archive, self.backlog, self._screens, self.receipt_signer)

    def get_state(self) -> NodeState:
        has_storage = self.config.member.group is not None
        disk_seconds = self.disk.delay_seconds if has_storage else 0.0
        link_seconds = self.peers.link_delay.get_delay_seconds(time.monotonic())
        return NodeState(
            node_id=self.config.node_id,
            boot_id=self._boot_id,
            admitted=self.is_admitted,
            can_score=self.is_ready and not self.is_draining,
            can_write=self.disk.can_write,
            can_load=self.disk.can_write and self.host.can_load,
            core_count=self.scoring.workers.thread_count,
            shard_memory_bytes=self._shard_memory_bytes,
            loaded=self.host.list_loaded_shards(),
            loading=self.host.count_loading_shards(),
            shard_limits=self.host.shard_limits,
            is_starting=not self._has_kernels,
            is_draining=self.is_draining,
            feature_level=FEATURE_LEVEL,
            has_role=not self.config.member.is_spare,
            members_revision=self.catalog.members_revision,
            awaits_witnesses=self._witness_wait.is_waiting,
            delay_seconds=max(disk_seconds, link_seconds),
            has_link_delay=link_seconds > 0,
            is_cut_off=self.peers.is_cut_off,
            upload_space_bytes=self.disk.upload_space_bytes if has_storage else None,
            late_merges=self.merges.late_merges,
            receiving=self.backlog.poller.list_receiving(),
            surging_names=self.reporter.surging_names,
        )

    def start_draining(self) -> None:
        self.is_draining = True
        self.peers.own_state_changed.notify()
        content = msgspec.json.encode(self.get_state())
        saving = asyncio.to_thread(write_checked_file, self._last_state_path, content)
        start_background_task(saving, "saving the last state")
        start_background_task(self.station_reports.replica_reports.save_reports(), "saving reports")

    async def _compile_kernels(self) -> None:
        try:
            await asyncio.to_thread(compile_kernels)
            await asyncio.to_thread(compile_chunk_kernel)
        except KernelCheckError as error:
            logger.critical("the node stops: %s", error)
            raise
        gc.freeze()  # A collection of the compiler's objects would hold the GIL for 80 ms.
        self._has_kernels = True
        self.peers.own_state_changed.notify()
        logger.info("kernels are compiled")

    async def run(self) -> None:
        """Run until cancelled. Return to restart: with a spare's new roles, or if superseded."""
        peers, changed = self.peers, self.catalog.changed
        loops = [
            self._compile_kernels(),
            run_periodically(
                peers.send_heartbeats,
                HEARTBEAT_INTERVAL_SECONDS,
                peers.own_state_changed,
                MIN_HEARTBEAT_INTERVAL_SECONDS,
            ),
            run_periodically(self.scoring.supervise_threads, 0.5),
            run_periodically(self.disk.probe_disk, PROBE_INTERVAL_SECONDS),
            run_periodically(self.catalog.save_catalog, 5.0, changed, 0.1),
            run_periodically(self.removal.save_marker, 1.0),
            run_periodically(self.identity.update_labels, 1.0, changed),
            run_periodically(self.head_feed.announce_heads, 60.0, changed),
            run_periodically(self.removed_rows.update_lists, 0.5, changed),
            run_periodically(self.report_batches.send_batches, 60.0, self.report_batches.added),
            run_periodically(self.reporter.detect_surges, SURGE_INTERVAL_SECONDS),
            run_periodically(self.host.update_shards, 1.0, self.scoring.placement.surge_planned),
            run_periodically(self.host.follow_changes, 60.0, changed),
            run_periodically(self.host.delete_cached_blobs, 30.0),
            run_periodically(self.archives.scrub_blobs, 20.0),
            run_periodically(self.archives.delete_directories, 5.0, changed, 0.5),
        ]
        if self.rejoin is not None:
            reports, queries = self.station_reports.replica_reports, self.verdict_queries
            loops += [
                self.rejoin.run(),
                run_periodically(functools.partial(self.rejoin.yield_leadership, peers), 1.0),
                run_periodically(reports.save_reports, COPY_INTERVAL_SECONDS, reports.changed),
                run_periodically(self.station_reports.copy_replica_reports, COPY_INTERVAL_SECONDS),
                self.verdict_counter.run_loops(),
                run_periodically(queries.announce_queries, QUERY_REPEAT_SECONDS, queries.changed),
                run_periodically(self._announcer.announce_members, ANNOUNCEMENT_INTERVAL_SECONDS),
                run_periodically(self._announcer.announce_removals, 3.0),
                run_periodically(self.coordinator.confirm_catalog, CONFIRMATION_INTERVAL_SECONDS),
                run_periodically(
                    self.merges.start_merges, POLL_INTERVAL_SECONDS, self.archives.appended
                ),
                run_periodically(self._maintenance.follow_changes, 60.0, changed),
                run_periodically(self._maintenance.start_due_maintenance, MAINTENANCE_SECONDS),
                run_periodically(self._mover.start_copies, COPY_POLL_SECONDS),
                run_periodically(self._mover.delete_departed_archives, DELETION_POLL_SECONDS),
                run_periodically(self._packer.pack_archives, PACKING_INTERVAL_SECONDS),
                run_periodically(self.orphans.search_unmaintained, SEARCH_INTERVAL_SECONDS),
                run_periodically(self._orphan_marker.update_marker, 1.0),
                run_periodically(self.removals.repeat_all_removals, 0.5),
                run_periodically(functools.partial(repeat_lost_revocations, self.coordinator), 1.0),
                run_periodically(self.feature_level.record_level, 1.0),
                run_periodically(self.earlier_copies.start_searches, COPY_CHECK_SECONDS),
                run_periodically(self.backups.maintain_records, MAINTENANCE_INTERVAL_SECONDS),
                run_periodically(self._compactor.compact_banks, 2.0),
                run_periodically(self._promoter.follow_catalog, 60.0, changed),
                run_periodically(self.copy_waits.follow_catalog, 60.0, changed),
                run_periodically(self._promoter.review_lags, REVIEW_INTERVAL_SECONDS),
                run_periodically(self._protection_monitor.start_reviews, 1.0),
                run_periodically(self._workers.stop_idle_workers, 10.0),
                run_periodically(self.backlog.workers.stop_idle_workers, 10.0),
                run_periodically(self.archives.batches.workers.stop_idle_workers, 60.0),
                run_periodically(self._demand_writer.publish_demands, ROUND_INTERVAL_SECONDS),
                run_periodically(self._demand_writer.publish_surges, SURGE_INTERVAL_SECONDS),
            ]
        if self.config.member.is_voter:
            loops.append(run_periodically(self._witness_wait.advance_wait, WAIT_STEP_SECONDS))
            loops.append(run_periodically(self.cluster_records.reconcile_copies, 1.0))
        else:
            witness = HeadWitness(self.catalog, peers)
            loops.append(run_periodically(witness.present_heads, 1.0, changed))
        loops.append(run_periodically(self._catalog_witness.present_catalogs, 2.0))
        if self.config.member.is_scoring_only:
            removals = RemovalWitness(self.catalog, peers, self.config.data_directory)
            loops.append(run_periodically(removals.update_logs, 2.0))

        async def run_loops() -> None:
            async with asyncio.TaskGroup() as group:
                for loop in loops:
                    group.create_task(loop)

        activities = [run_loops(), self.identity.wait_until_superseded()]
        if self.config.member.is_spare:
            spare = Spare(self.catalog, peers, self.config.replacement_delay_seconds)
            loops.append(run_periodically(spare.request_replacement, 1.0))
            activities.append(retry_until_available("saving roles", spare.wait_until_assigned))
            directory = self.config.data_directory / PART_TYPES_DIRECTORY_NAME
            readmission = SpareReadmission(self.catalog, peers, directory)
            self.reporter.add_problem_source(readmission.list_problems)
            loops.append(run_periodically(readmission.request_readmission, 1.0))
        else:
            waiting = functools.partial(wait_until_unassigned, self.catalog, self.config.member)
            activities.append(retry_until_available("saving roles", waiting))
        self.scoring.start()
        try:
            await run_until_first_ends(*activities)
        finally:
            self.scoring.stop()
            await self._workers.stop_idle_workers(0.0)
            await self.backlog.workers.stop_idle_workers(0.0)
            await self.archives.batches.workers.stop_idle_workers(0.0)
            await self._compactor.workers.stop_idle_workers(0.0)
            await self.transport.close()
            if self._store is not None:
                await self._store.close()
