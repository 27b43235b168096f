"""A station's replica: all shards of its part type, which a thread keeps at its channel."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import gc
import logging
import threading
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Protocol, TypeVar

from refbank.concurrency import (
    cancel_tasks,
    create_event_loop,
    gather_or_cancel,
    retry_with_backoff,
    stop_at_exit,
)
from refbank.errors import (
    AuthenticationError,
    ForeignClusterError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.heads import InvalidHeadError, read_statement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.manifests import Manifest
from refbank.protocol.transport import NodeUnreachableError
from refbank.replication.resources import ResourceError
from refbank.replication.sharing import (
    SHARING_TIMEOUT_SECONDS,
    HostRegistry,
    find_sharing_directory,
)
from refbank.replication.source import HeadNotice, VersionSource
from refbank.replication.subscriber import LoadedVersion
from refbank.replication.threads import run_at_low_priority
from refbank.scoring.guarded_views import GuardedViews
from refbank.scoring.local_scorer import LocalScorer
from refbank.search import KernelCheckError, compile_kernels
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.replica.ancestry import fetch_chain
from refbank.station.replica.record import ReplicaRecord
from refbank.station.replica.status import ReplicaStatus
from refbank.station.replica.subscriber import StationSubscriber
from refbank.storage.blobs import BlobStore
from refbank.system.conditions import InterruptibleCondition
from refbank.system.files import create_directory
from refbank.system.memory import release_free_memory
from refbank.timers import scale_timer

T = TypeVar("T")

_POLL_SECONDS = 10.0
_STEP_SECONDS = 1.0
_RESIDENCY_STEP_COUNT = 3  # Reading the available memory takes about 1 ms.
_UNCONFIRMED_POLL_SECONDS = 2.0
_MAX_RETRY_SECONDS = 3.0
_BLOCKED_RETRY_SECONDS = 15.0
_IDENTITY_TIMEOUT_SECONDS = 2.0
_UNUSED_SECONDS = 5.0  # a superseded version stays for the sync or calibration that uses it
_MAX_SUPERSEDED_COUNT = 3
_RECORD_INTERVAL_SECONDS = 60.0
_SCRUB_INTERVAL_SECONDS = 3600.0
_BLOCKING_ERRORS = (AuthenticationError, KernelCheckError, ResourceError, OSError)
_REFUSALS = (AuthenticationError, NotFoundError, ForeignClusterError)

logger = logging.getLogger(__name__)


class _UnprovenVersionError(UnavailableError):
    """A node has named a higher version that the cluster may have lost."""


class VersionListener(Protocol):
    def prepare_version(self, scorer: LocalScorer, manifest: Manifest) -> None:
        """Do what the first verdict on `manifest` would do. An error prevents the switch."""

    def get_floor(self) -> tuple[int, str]:
        """Return the station's version and digest, or version 0."""

    def has_version(self, version: int, digest: str) -> bool:
        """Ask the cluster whether its chain has that version."""

    def announce_version(self, version: int) -> None:
        """The replica has switched to `version` or cannot leave it; with 0 it has none."""


@functools.cache
def _collect_garbage_once() -> None:
    """Numba's objects make a full collection due, which would delay some verdict by 100 ms."""
    gc.collect()


def _load_kernels() -> None:
    compile_kernels()
    _collect_garbage_once()


async def _load_with_kernels(load: Awaitable[T]) -> T:
    compilation = asyncio.ensure_future(run_at_low_priority(_load_kernels))
    try:
        result = await load
        await compilation
        return result
    finally:
        await cancel_tasks([compilation])


class StationReplica:
    """Public methods are thread-safe. The private ones run on the replica's event loop."""

    def __init__(
        self,
        directory: Path,
        part_type: str,
        create_source: Callable[[BlobStore], VersionSource],
        binding: ClusterBinding,
        views: GuardedViews,
        thread_count: int,
        max_memory_bytes: float | None,
    ) -> None:
        """Start to load the stored version. Nothing is served or fetched before `start`."""
        self._part_type, self._binding, self._views = part_type, binding, views
        self._thread_count, blobs = thread_count, BlobStore(directory / "blobs")
        self._registry = HostRegistry(find_sharing_directory(), part_type, blobs.directory)
        self._source = create_source(blobs)
        self._subscriber = StationSubscriber(
            directory, blobs, self._source, self._registry, thread_count, max_memory_bytes
        )
        self._record = ReplicaRecord(directory / "record")
        self.has_stored_version = self.is_loading_from_disk = self._record.stored is not None
        self.missing_retraction_version = self._record.get_missing_retraction_version()
        self._is_reading_head = self._is_online = False
        self._is_refused = False  # Nodes have refused a poll, and the versions are still loaded.
        self._loaded_digests: list[str] = []
        self._recorded_at = self._scrubbed_at = time.monotonic()
        self._scorer: tuple[LocalScorer, str | None] | None = None  # with its cluster's ID
        self._changed = InterruptibleCondition()
        self._status = ReplicaStatus(behind_since=time.monotonic(), polled_at=time.monotonic())
        self._loop = create_event_loop()
        self._listener: asyncio.Future[VersionListener] = self._loop.create_future()
        self._task = self._loop.create_task(self._follow_forever())
        self._thread = threading.Thread(target=self._run_loop, name="refbank-replica", daemon=True)
        self._request_stop = functools.partial(self._loop.call_soon_threadsafe, self._task.cancel)
        self._thread.start()
        stop_at_exit(self._thread, self._request_stop)

    def start(self, listener: VersionListener) -> None:
        self._loop.call_soon_threadsafe(self._listener.set_result, listener)

    def close(self) -> None:
        if self._loop.is_closed():
            return
        self._request_stop()
        self._thread.join()
        self._loop.close()
        with contextlib.suppress(OSError):
            self._record.write_times()
        self._subscriber.unload_all_versions()
        self._scorer, error = None, UnavailableError("the Station was closed")
        self._set_status(version=0, error=error, is_blocked=True)

    def get_scorer(self) -> LocalScorer | None:
        """Return None unless a version of the station's cluster is loaded."""
        scorer, cluster_id = self._scorer or (None, None)
        is_own = cluster_id == get_cluster_id(self._binding.identity)
        return scorer if is_own and not (self._is_refused or self._binding.is_refused) else None

    def get_status(self) -> ReplicaStatus:
        if (residency := self._subscriber.get_residency()) != self._status.residency:
            self._set_status(residency=residency)
        status = self._status
        return status if self.get_scorer() else dataclasses.replace(status, version=0)

    def get_manifest(self) -> Manifest | None:
        current = self._subscriber.current
        return current.manifest if current and self.get_scorer() else None

    def count_bytes(self) -> int:
        return self._subscriber.count_bytes()

    def confirm_head(self, digest: str, confirmed_at: float) -> None:
        """Record that the station has read this head from a quorum, by `read_uptime_seconds`."""
        self._loop.call_soon_threadsafe(self._record_confirmation, digest, confirmed_at)

    def get_confirmation_time(self, digest: str) -> float | None:
        """Return when a quorum last had `digest` as its head, by `read_uptime_seconds`."""
        return self._record.confirmation_times.get(digest)

    def wait_for_version(
        self, version: int, deadline: float, max_lag_seconds: float | None = None
    ) -> bool:
        """Return whether the replica has reached `version`, which must exist unless it is 1.

        With `max_lag_seconds`, wait only for an update that is younger and has not failed.
        """
        with self._changed:
            while (status := self.get_status()).version < version:
                if status.behind_since is None:
                    self._set_status(behind_since=time.monotonic())
                    continue
                end = deadline
                if max_lag_seconds is not None:
                    end = min(deadline, status.behind_since + max_lag_seconds)
                has_failed = status.error is not None and max_lag_seconds is not None
                if status.is_blocked or has_failed or time.monotonic() >= end:
                    return False
                self._changed.wait(min(end - time.monotonic(), _POLL_SECONDS))
            return True

    def _set_status(self, **changes: Any) -> None:
        with self._changed:
            self._status = dataclasses.replace(self._status, **changes)
            self._changed.notify_all()

    def _run_loop(self) -> None:
        with contextlib.suppress(asyncio.CancelledError):
            self._loop.run_until_complete(self._task)
        # No thread may write to the state directory once the station has released it.
        with contextlib.suppress(RuntimeError):  # From Python 3.12, no thread starts at the exit.
            self._loop.run_until_complete(self._loop.shutdown_default_executor())

    async def _follow_forever(self) -> None:
        """The head is polled whatever a disk does."""
        await gather_or_cancel([self._watch_heads(), self._maintain_replica()])

    async def _register_replica(self) -> None:
        await asyncio.to_thread(self._registry.register_replica)

    async def _maintain_replica(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SHARING_TIMEOUT_SECONDS):
                await self._register_replica()
        for is_staged in True, False:
            try:
                if self._subscriber.current is None:
                    await self._load_stored_version(is_staged=is_staged)
            except Exception as error:  # The head replaces it.
                logger.warning("the stored replica is not usable: %s", error)
                if not is_staged:
                    self._set_status(error=error.with_traceback(None))
        self.is_loading_from_disk = False
        await asyncio.shield(self._listener)
        subscriber = self._subscriber
        steps = [
            self._release_versions,
            self._repair_row_files,
            subscriber.replace_own_layouts,
            subscriber.store_codes,
        ]
        await gather_or_cancel(
            [
                self._follow_heads(),
                self._repeat_step(self._register_replica, _POLL_SECONDS),
                self._repeat_step(self._restore_files, _POLL_SECONDS),
                self._repeat_step(
                    subscriber.adjust_residency, _RESIDENCY_STEP_COUNT * _STEP_SECONDS
                ),
                *(self._repeat_step(step, _STEP_SECONDS) for step in steps),
            ]
        )

    async def _watch_heads(self) -> None:
        """Read the head while an update, which may hang, keeps `_follow_head` from doing so."""
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if not self._is_reading_head:
                try:
                    await self._poll_head(None, 0.0)
                except Exception as error:  # Any other lasting one shows as stalled polling.
                    if self._is_refused:
                        self._set_status(error=error.with_traceback(None))

    async def _poll_head(self, known_version: int | None, wait_seconds: float) -> HeadNotice:
        """Read the head, and record what verdicts must know of it before any file is touched."""
        try:
            notice = await self._source.wait_for_head(known_version, wait_seconds)
        except InvalidHeadError as error:
            now, previous = time.monotonic(), self._status.invalid_heads
            self._set_status(invalid_heads=(previous[0] if previous else now, now, str(error)))
            raise
        except RefbankError as error:  # A refusal counts once it has put the replica out of use.
            is_outage = (
                isinstance(error, UnavailableError) and type(error) is not ForeignClusterError
            )
            if not is_outage and isinstance(error, _REFUSALS):
                self._is_refused = True
            if is_outage or self.get_scorer() is None:
                self._set_status(polled_at=time.monotonic())
            raise
        is_own = self._record.belongs_to(get_cluster_id(notice.cluster))
        if is_own:
            self._is_refused = False
        if is_own or self.get_scorer() is None:  # Another cluster's head says nothing of a replica.
            self._set_status(polled_at=time.monotonic(), invalid_heads=None)
        return notice

    async def _follow_heads(self) -> None:
        while True:
            await retry_with_backoff(self._follow_head, self._record_failure)

    def _record_failure(self, error: Exception, previous_seconds: float) -> float:
        if str(error) != str(self._status.error):
            if isinstance(error, RefbankError | OSError):
                logger.info("the replica does not follow the head: %s", error)
            else:
                logger.error("the replica does not follow the head", exc_info=error)
        was_blocked, is_blocked = self._status.is_blocked, isinstance(error, _BLOCKING_ERRORS)
        # The traceback would keep the shards of a failed load in memory.
        self._set_status(error=error.with_traceback(None), is_blocked=is_blocked)
        if is_blocked and not was_blocked:
            logger.warning("the station cannot update its replica: %s", error)
            self._listener.result().announce_version(self._status.version)
        max_seconds = _BLOCKED_RETRY_SECONDS if is_blocked else scale_timer(_MAX_RETRY_SECONDS)
        return min(max(2 * previous_seconds, 0.1), max_seconds)

    async def _load_stored_version(self, *, is_staged: bool) -> None:
        if self._record.stored is None:
            return
        loaded = await _load_with_kernels(self._subscriber.load_stored_version(is_staged=is_staged))
        if loaded is not None:
            await asyncio.shield(self._listener)
            if self._record.belongs_to(get_cluster_id(self._binding.identity)):
                await self._switch_version(loaded)

    async def _switch_version(self, loaded: LoadedVersion) -> None:
        """After a crash at any step, the stored version is complete and at least the floor."""
        record = self._record.stored
        assert record is not None
        subscriber, listener = self._subscriber, self._listener.result()
        manifest = loaded.manifest
        scorer = LocalScorer(subscriber, record.part_type, self._thread_count, self._views)
        trigger_failpoint("replica-before-save")
        await subscriber.stage_version(loaded)
        trigger_failpoint("replica-after-save")
        try:
            await asyncio.to_thread(listener.prepare_version, scorer, manifest)
        except Exception:
            await subscriber.delete_staged_version()
            raise
        await subscriber.save_version(loaded)
        trigger_failpoint("replica-before-switch")
        subscriber.switch_version(loaded)
        self._scorer = (scorer, record.cluster_id)
        self._set_status(version=manifest.version, behind_since=None, error=None, is_blocked=False)
        trigger_failpoint("replica-after-switch")
        listener.announce_version(manifest.version)

    async def _discard_versions(self) -> None:
        self._scorer, self._is_refused = None, False
        had_version = self._status.version > 0
        self._set_status(version=0, head_version=None, behind_since=None)
        await self._subscriber.discard_versions()
        trigger_failpoint("replica-after-discard")
        if had_version:
            self._listener.result().announce_version(0)

    async def _read_head(self, *, may_wait: bool) -> HeadNotice:
        status = self._status
        is_current = may_wait and status.error is None and status.head_version is not None
        # A node that has just started has no confirmation yet.
        served = self._subscriber.served
        is_unconfirmed = served is not None and served.digest not in self._record.confirmation_times
        wait_seconds = _UNCONFIRMED_POLL_SECONDS if is_unconfirmed else _POLL_SECONDS
        try:
            notice = await self._poll_head(status.version if is_current else None, wait_seconds)
        except AuthenticationError:
            await self._check_cluster()  # Another cluster refuses every token.
            await self._discard_versions()
            await self._subscriber.delete_all_files()
            raise
        except NotFoundError:
            await self._check_cluster()
            await self._discard_versions()
            raise
        except ForeignClusterError as error:
            if not isinstance(error, NodeUnreachableError):  # It is more than one node's claim.
                self._binding.record_replacement(str(error))
            raise
        self._binding.record_replacement(None)
        if notice.cluster != self._binding.identity or self._binding.is_refused:
            await self._check_cluster()
        if get_cluster_id(notice.cluster) != get_cluster_id(self._binding.identity):
            raise ForeignClusterError("the cluster changed while its head was read")
        return await self._apply_floor(notice)

    async def _apply_floor(self, notice: HeadNotice) -> HeadNotice:
        """A station above its channel keeps its version, which the notice then confirms."""
        head_version = read_statement(notice.signed).version if notice.signed else 0
        if notice.version == head_version:
            return notice
        listener, served = self._listener.result(), self._subscriber.served
        version, digest = listener.get_floor()
        if not notice.version < version <= head_version:
            return notice
        is_own = self._record.belongs_to(get_cluster_id(notice.cluster))
        # The disk may still have the blobs of a version that a restore has lost.
        if (is_own and served and served.digest == digest) or await asyncio.to_thread(
            listener.has_version, version, digest
        ):
            confirmed_digest = digest if notice.is_confirmed else notice.confirmed_digest
            return dataclasses.replace(
                notice,
                version=version,
                digest=digest,
                layout_digest=None,
                confirmed_digest=confirmed_digest,
            )
        return notice

    async def _check_cluster(self) -> None:
        await asyncio.to_thread(self._binding.check_cluster, _IDENTITY_TIMEOUT_SECONDS)

    async def _adopt_notice(self, notice: HeadNotice) -> None:
        cluster_id, record = get_cluster_id(notice.cluster), self._record.stored
        served = self._subscriber.served
        is_replaced = served and served.version == notice.version and served.digest != notice.digest
        if record is None or record.cluster_id != cluster_id or is_replaced:
            await self._discard_versions()
            record = None
        if record is None or record.part_type != notice.part_type:
            await asyncio.to_thread(self._record.write_owner, cluster_id, notice.part_type)

    def _record_confirmation(self, digest: str, confirmed_at: float) -> None:
        loaded_digests = [loaded.manifest.digest for loaded in self._subscriber.list_versions()]
        self._record.add_confirmation(digest, confirmed_at, loaded_digests)

    async def _read_notice(self, *, may_wait: bool) -> HeadNotice:
        self._is_reading_head = True
        try:
            notice, self._is_online = await self._read_head(may_wait=may_wait), True
        except Exception:
            self._is_online = False
            self._set_status(failing_since=None)  # The cluster is no better than the replica.
            raise
        finally:
            self._is_reading_head = False
        if notice.age_seconds is not None and notice.confirmed_digest:
            confirmed_at = notice.answered_at - notice.age_seconds
            self._record_confirmation(notice.confirmed_digest, confirmed_at)
        return notice

    async def _follow_head(self) -> None:
        try:
            await self._follow_notice(await self._read_notice(may_wait=True))
        except _UnprovenVersionError:  # A relay's confirmation dates from the start of a long poll.
            await self._follow_notice(await self._read_notice(may_wait=False))

    async def _follow_notice(self, notice: HeadNotice) -> None:
        known_version = self._status.head_version
        try:
            await asyncio.to_thread(
                create_directory, self._subscriber.blobs.directory
            )  # if it was deleted
            if self._needs_ancestry_check(notice):
                self._record_head_version(notice)
                await self._check_ancestry(notice)
            await self._adopt_notice(notice)
            if is_newer := self._record_head_version(notice):
                self._unload_versions()
                async with self._subscriber.update_lock:
                    await self._update_replica(notice)
        except _UnprovenVersionError:  # The replica stays in use: that node would score on it too.
            self._set_status(head_version=known_version, behind_since=None, failing_since=None)
            raise
        except Exception:
            self._set_status(failing_since=self._status.failing_since or time.monotonic())
            raise
        self._set_status(behind_since=None, error=None, is_blocked=False, failing_since=None)
        if is_newer or time.monotonic() - self._recorded_at > _RECORD_INTERVAL_SECONDS:
            self._recorded_at = time.monotonic()
            with contextlib.suppress(OSError):  # The loaded version needs no write.
                await asyncio.to_thread(self._record.write_times)

    def _record_head_version(self, notice: HeadNotice) -> bool:
        """Return whether the replica is behind it."""
        self._set_status(head_version=max(notice.version, self._status.head_version or 0))
        if is_newer := notice.version > self._status.version:
            self._set_status(behind_since=self._status.behind_since or time.monotonic())
        return is_newer

    def _get_own_version(self) -> tuple[int, str]:
        floor, served = self._listener.result().get_floor(), self._subscriber.served
        return (served.version, served.digest) if served and served.version >= floor[0] else floor

    def _needs_ancestry_check(self, notice: HeadNotice) -> bool:
        version, digest = self._get_own_version()
        if notice.version < max(version, 1) or notice.digest == digest:
            return False
        # A voter that is cut off still confirms the version that a quorum had before a rollback.
        own_time, new_time = map(self.get_confirmation_time, (digest, notice.digest))
        is_outdated = own_time is not None and (new_time is None or new_time < own_time)
        return is_outdated or not notice.is_confirmed

    async def _check_ancestry(self, notice: HeadNotice) -> None:
        """Raise unless the notice's version descends from the station's."""
        subscriber, (version, digest) = self._subscriber, self._get_own_version()
        async with subscriber.update_lock:
            head = await subscriber.fetch_manifest(notice.layout_digest or notice.digest)
            try:
                chain = await fetch_chain(subscriber.blobs, self._source, head, version, digest)
            except UnavailableError as error:
                raise _UnprovenVersionError(
                    f"no quorum has named the new version: {error}"
                ) from error
        times = map(self.get_confirmation_time, [digest, *(item.digest for item in chain)])
        if (confirmed_at := max(filter(None, times), default=None)) is not None:
            self._record_confirmation(notice.digest, confirmed_at)  # It lacks nothing from then.

    async def _update_replica(self, notice: HeadNotice) -> None:
        if (served := self._subscriber.served) is not None and served.version > notice.version:
            manifest = served  # A node lags, and the stored version has failed to load.
        else:
            manifest = await self._subscriber.fetch_manifest(notice.layout_digest or notice.digest)
            if (manifest.part_type, manifest.version) != (self._part_type, notice.version):
                raise UnavailableError(
                    f"the head version={notice.version} names version={manifest.version} of "
                    f"part_type={manifest.part_type!r}"
                )
        if not self._status.is_blocked:  # Otherwise the error is likely to recur.
            self._set_status(error=None)
        await self._switch_version(await _load_with_kernels(self._subscriber.load_head(manifest)))

    async def _repeat_step(self, step: Callable[[], Awaitable[None]], seconds: float) -> None:
        """No version waits for a step, but one that keeps failing is reported."""
        while True:
            await asyncio.sleep(seconds)
            errors = self._status.background_errors
            try:
                await step()
            except Exception as error:
                first_failed_at, message = errors.get(step.__name__, (time.monotonic(), ""))
                if message != (message := f"{type(error).__name__}: {error}"):
                    is_expected = isinstance(error, RefbankError | OSError)
                    logger.warning(
                        "%s failed: %s", step.__name__, message, exc_info=not is_expected
                    )
                entry = {step.__name__: (first_failed_at, message)}
                self._set_status(background_errors={**self._status.background_errors, **entry})
            else:
                if step.__name__ in errors:
                    errors = dict(self._status.background_errors)
                    del errors[step.__name__]
                    self._set_status(background_errors=errors)
                continue
            await asyncio.sleep(min(time.monotonic() - first_failed_at, _BLOCKED_RETRY_SECONDS))

    async def _repair_row_files(self) -> None:
        if self._is_online:  # In an outage, a damaged file still has its other rows.
            await self._subscriber.repair_row_files()

    async def _restore_files(self) -> None:
        if self._is_online and self._subscriber.current is not None:
            if verifies := time.monotonic() - self._scrubbed_at > _SCRUB_INTERVAL_SECONDS:
                self._scrubbed_at = time.monotonic()
            await self._subscriber.restore_files(verifies=verifies)
            if not await asyncio.to_thread(self._record.path.exists):
                await asyncio.to_thread(self._record.write_times)

    def _unload_versions(self) -> None:
        self._subscriber.unload_versions(_UNUSED_SECONDS, _MAX_SUPERSEDED_COUNT)

    async def _release_versions(self) -> None:
        async with self._subscriber.update_lock:  # The version that it prepares counts as unused.
            self._unload_versions()
        digests = [loaded.manifest.digest for loaded in self._subscriber.list_versions()]
        if digests != self._loaded_digests:
            self._loaded_digests = digests
            await run_at_low_priority(release_free_memory)
        await self._subscriber.collect_blobs()
