"""What a station keeps of the versions that it adopts, in case the cluster loses them.

It keeps the cluster's signed head, which proves a rollback, the retractions of its own
contributions, and all stations' signed removals. It repeats both after a restore or a recovery.
"""

from __future__ import annotations

import contextlib
import logging
import math
import random
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from refbank.client.sync_client import Client
from refbank.errors import ForeignClusterError, NotFoundError, RefbankError, UnavailableError
from refbank.protocol.copy_waits import format_epoch_id, parse_epoch_id
from refbank.protocol.heads import HeadStatement, SignedHead, read_statement
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.scores import ScoreResult
from refbank.replication.removal_log import REMOVALS_DIRECTORY_NAME, RemovalLog
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.epoch_checks import Epoch, EpochChecks, get_head_epoch, identify_epoch
from refbank.station.holder_list import HolderList
from refbank.station.retraction_log import RetractionLog
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.conditions import InterruptibleCondition
from refbank.timers import scale_timer

_POLL_SECONDS = 10.0
_REMOVAL_POLL_SECONDS = 1.0  # while a new epoch is unchecked, or a lost removal stops all passes
_REPLICA_TIMEOUT_SECONDS = 30.0  # A replica's long polls make others unnecessary.
# A plant's node that has kept its disk goes on naming a head that the storage nodes have lost.
_CHECK_INTERVAL_SECONDS = 60.0
_TIMEOUT_SECONDS, _CLOSING_SECONDS = 2.0, 0.5
_MAX_EPOCH_WAIT_SECONDS = 30.0
_MAX_HEAD_COUNT = 16  # unchecked ones, while only a plant's node is reachable

logger = logging.getLogger(__name__)


def is_behind(observed: SignedHead, stored: SignedHead) -> bool:
    """Return whether the node that sent `observed` lacks `stored`. It may merely lag."""
    new, old = read_statement(observed), read_statement(stored)
    is_same_cluster = get_cluster_id(new.cluster) == get_cluster_id(old.cluster)
    return is_same_cluster and new.version <= old.version and new.digest != old.digest


def lacks_removal(observed: SignedHead, stored: SignedHead) -> bool:
    """Return whether `observed` lacks the last removal of `stored`, whatever its version."""
    new, old = read_statement(observed), read_statement(stored)
    if new.retracted_version is None:
        return is_behind(observed, stored)
    is_same_cluster = get_cluster_id(new.cluster) == get_cluster_id(old.cluster)
    return is_same_cluster and new.retracted_version < (old.retracted_version or 0)


def _is_same_bank(first: SignedHead, second: SignedHead) -> bool:
    heads = map(read_statement, (first, second))
    return len({(get_cluster_id(h.cluster), h.part_type.part_type_id) for h in heads}) == 1


def _lacks_protection(observed: HeadStatement, stored: HeadStatement) -> bool:
    """Return whether `observed` predates a change to the protection, but has nothing else new."""
    old, new = ((h.digest, get_head_epoch(h), h.get_pointer("stable")) for h in (stored, observed))
    return old == new and observed.protection_revision < stored.protection_revision


def add_head(
    heads: Sequence[SignedHead], observed: SignedHead, previous_digest: str | None
) -> list[SignedHead]:
    """Append `observed` if it is newer. It replaces only a head that it is known to follow."""
    statement = read_statement(observed)
    if statement.version == 0 or (heads and is_behind(observed, heads[-1])):
        return list(heads)
    if heads and _lacks_protection(statement, read_statement(heads[-1])):
        return list(heads)
    stable_version = statement.get_pointer("stable").version
    kept = [
        head
        for head in heads
        if read_statement(head).digest not in (statement.digest, previous_digest)
        or read_statement(head).get_pointer("stable").version > stable_version
        or get_head_epoch(read_statement(head)) != get_head_epoch(statement)
    ]
    if len(kept) >= _MAX_HEAD_COUNT:
        del kept[len(kept) // 2]
    return [*kept, observed]


class HeadTracker:
    """Thread-safe."""

    def __init__(
        self,
        directory: Path,
        client: Client,
        part_type: str,
        station_id: str,
        binding: ClusterBinding,
    ) -> None:
        self._client, self._part_type = client, part_type
        self._binding = binding
        self.retractions = RetractionLog(directory, client, part_type, station_id)
        self._removals = RemovalLog(directory / REMOVALS_DIRECTORY_NAME)
        self._can_check_removals = True
        self.holders = HolderList(directory, client, part_type, station_id)
        # It takes a timeout in seconds.
        self.present_unpublished_removals: Callable[[Epoch, float], None] = lambda *_: None
        self._last_removal: tuple[Epoch | None, int] = (None, 0)  # that a head has named
        self._recorded_removal: tuple[Epoch | None, int] = (None, 0)  # in `retractions`
        self._path = directory / "signed-heads"
        # The newest is last. The others stay until the cluster has shown that it has them.
        self._heads = read_state_file(self._path, list[SignedHead]) or []
        self._update_lock, self._changed = threading.Lock(), InterruptibleCondition()
        self._replica_head: tuple[float, SignedHead] | None = None  # with its monotonic time
        self._adopted: tuple[int, str | None] = (0, None)  # a version and its previous digest
        # `adopt_version` does not wait for versions up to this one.
        self._released_version = read_statement(self._heads[0]).version if self._heads else 0
        self._lost: tuple[HeadStatement, str] | None = None  # with the cluster's message
        self._removal_version = 0.0  # the first with the removals that a restore had lost
        self._given_up_path = directory / "given-up-version"
        given_up = read_state_file(self._given_up_path, SignedHead)
        if given_up and self._heads and _is_same_bank(given_up, self._heads[-1]):
            self._removal_version = read_statement(given_up).version + 1
        self._epochs = EpochChecks(list(map(read_statement, self._heads)))
        self.stable_version: int | None = None  # of the last head; None if that is `stable` itself
        self._naming_versions: dict[
            str, int
        ] = {}  # by digest: the last head that had it as `stable`
        for head in self._heads:
            self._record_stable(read_statement(head))
        self._needs_check = self._is_requested = True
        self._is_head_served = False  # The last request got the newest stored head, or a later one.
        self._checked_at, self._is_stopping = time.monotonic(), False
        self._thread = threading.Thread(target=self._run_loop, name="refbank-heads", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def close(self) -> None:
        with self._changed:
            self._is_stopping = True
            self._changed.notify_all()
        self._thread.join()

    def observe_head(self, head: SignedHead) -> None:
        """Take a head from the replica's source. Never waits for the network or the disk."""
        self.observe_head_epoch(read_statement(head))
        with self._changed:
            self._replica_head = (time.monotonic(), head)
            if self._heads and is_behind(head, self._heads[-1]) and self._lost is None:
                self._needs_check = self._is_requested = True
                self._changed.notify_all()

    def adopt_version(
        self, version: int, timeout_seconds: float, previous_digest: str | None = None
    ) -> None:
        """Wait up to `timeout_seconds`, once for each version, until its retractions are stored.

        After an outage or a restart, also wait until the cluster has checked the earlier heads.
        """
        if version <= self._released_version:
            return
        with self._changed:
            if version > self._adopted[0]:
                self._adopted, self._is_requested = (version, previous_digest), True
                self._changed.notify_all()
            self._changed.wait_for(lambda: self._released_version >= version, timeout_seconds)
        self._release_version(version)

    def _release_version(self, version: int) -> None:
        with self._changed:
            self._released_version = max(self._released_version, version)
            self._changed.notify_all()

    def check_history(self, timeout_seconds: float) -> None:
        """Raise UnavailableError if the cluster has lost a version that the station adopted."""
        self._update_state(timeout_seconds, needs_check=True, needs_new_head=True)

    def refresh_head(self, timeout_seconds: float) -> None:
        """Store the evidence of a protection that keeps the last uploads from `stable`."""
        self._update_state(timeout_seconds, needs_new_head=True)

    def _awaits_removals(self) -> bool:
        """Return whether a restore may have lost removals that no version has applied again."""
        if math.isinf(self._removal_version):
            return True
        heads = self._heads
        if any(lacks_removal(heads[-1], head) for head in heads[:-1]):
            return True  # A rollback preceded the last head, and the check is still to come.
        return self._removals.needs_check and self._can_check_removals

    def _request_update(self) -> None:
        with self._changed:
            self._is_requested = True
            self._changed.notify_all()

    def observe_head_epoch(self, head: HeadStatement) -> None:
        """Check the stored heads at once if the epoch is new. Never waits for any I/O."""
        self._observe_epoch(get_head_epoch(head))
        self._record_stable(head)
        removal = get_head_epoch(head), head.removal_revision or 0
        if removal[1] > (self._last_removal[1] if self._last_removal[0] == removal[0] else 0):
            self._last_removal = removal
            self._request_update()

    def _record_own_removals(self, timeout_seconds: float) -> None:
        """While `stable` is behind, no version tells of them, and the cluster may be lost next."""
        if (removal := self._last_removal) != self._recorded_removal:
            with contextlib.suppress(RefbankError):  # The next update repeats it.
                self.retractions.record_removals(timeout_seconds)
                self._recorded_removal = removal

    def _record_stable(self, head: HeadStatement) -> None:
        self.stable_version = None if head.stable is None else head.stable.version
        if head.stable is not None:
            with self._changed:
                versions = dict(list(self._naming_versions.items())[-_MAX_HEAD_COUNT:])
                versions[head.stable.digest] = max(
                    versions.pop(head.stable.digest, 0), head.version
                )
                self._naming_versions = versions

    def _observe_epoch(self, epoch: Epoch) -> None:
        if not self._epochs.is_known(epoch):
            with self._changed:
                self._epochs.observe_epoch(epoch)
                self._is_requested = True
                self._changed.notify_all()

    def _awaits_epoch_check(self, version: int) -> bool:
        """Return whether a restore or a recovery may have lost a known removal, or `version`."""
        own, newest = self.retractions, self._epochs.newest
        if newest is not None and self.holders.needs_presentation(format_epoch_id(*newest)):
            return True
        return bool(self._epochs.unchecked) and (
            bool(own.digests or own.withdrawals or self._removals.has_pages)
            or any(read_statement(head).retracted_version for head in self._heads)
            or any(
                version <= head.version and get_head_epoch(head) not in self._epochs.unchecked
                for head in map(read_statement, self._heads)
            )
        )

    def wait_for_epoch_checks(
        self, result: ScoreResult, is_local: bool, timeout_seconds: float
    ) -> bool:
        """Wait for a check that has just begun, so that an upgrade or a restore costs no verdict.

        The wait ends half of `timeout_seconds` after the check's start, so that one that keeps
        failing does not delay each part. Return whether the result's version needs no more checks.
        """
        version = result.version
        if not is_local:  # A replica's epoch comes with its head.
            cluster_id = get_cluster_id(self._binding.identity)
            self._observe_epoch(identify_epoch(cluster_id, result.epoch, version))
        if not self._awaits_epoch_check(version):
            return True
        seconds = min(timeout_seconds / 2, _MAX_EPOCH_WAIT_SECONDS)
        with self._changed:
            observed_at = min(self._epochs.unchecked.values(), default=-math.inf)
            deadline = observed_at + max(_TIMEOUT_SECONDS, seconds)
            seconds = min(seconds, deadline - time.monotonic())
            self._changed.wait_for(lambda: not self._awaits_epoch_check(version), seconds)
        return not self._awaits_epoch_check(version)

    def _may_have_lost_removal(self, version: int, timeout_seconds: float) -> bool:
        """An idle station's floor is below its stored head, so a recovery can go unnoticed.

        Only a current head shows that a `version` below the last removal is merely a lagging one.
        """
        if not (heads := self._heads):
            return False
        stored = read_statement(heads[-1])
        is_own = get_cluster_id(stored.cluster) == get_cluster_id(self._binding.identity)
        if not is_own or version >= (stored.retracted_version or 0):
            return False
        if stored.stable is not None and version > stored.stable.version:
            return False  # A station above its channel stays there, and its guard applies.
        if self._is_head_served:
            with contextlib.suppress(RefbankError):
                head = self._client.get_signed_head(
                    self._part_type, timeout_seconds=min(timeout_seconds, _TIMEOUT_SECONDS)
                )
                if not lacks_removal(head, heads[-1]):
                    return False
            self._request_update()
        return True

    def describe_divergence(
        self, result: ScoreResult, is_local: bool, timeout_seconds: float
    ) -> str | None:
        """Return why no part may pass on this version: it replaces one that the cluster has lost,
        so it may have rows that the station knows to be retracted."""
        version, digest = result.version, result.digest
        is_checked = self.wait_for_epoch_checks(result, is_local, timeout_seconds)
        # `stable` is in the chain of the head that names it, whose removals the guard applies.
        guarded_version = max(version, self._naming_versions.get(digest, 0))
        if (
            not is_checked
            or (not is_local and self._may_have_lost_removal(guarded_version, timeout_seconds))
            or self._awaits_removals()
            or guarded_version < max(self._removal_version, self._removals.removal_version)
        ):
            return (
                f"after a restore or a recovery, version={version} may hold retracted rows; "
                "parts pass again once a version has applied those retractions"
            )
        if (lost := self._lost) is None or version < lost[0].version or digest == lost[0].digest:
            return None
        return f"version={version} may lack retractions: {lost[1]}"

    def _run_loop(self) -> None:
        has_failed = False
        while True:
            is_urgent = self._epochs.unchecked or self._awaits_removals()
            seconds = _REMOVAL_POLL_SECONDS if is_urgent else _POLL_SECONDS
            with self._changed:
                self._changed.wait_for(
                    lambda: self._is_requested or self._is_stopping,
                    scale_timer(seconds) * random.uniform(0.9, 1.1),
                )
                if self._is_stopping and (has_failed or not self._is_requested):
                    break
                self._is_requested = False
            try:
                self._update_state(_TIMEOUT_SECONDS)
                has_failed = False
            except Exception as error:  # The thread must outlive any failure.
                logger.info("the station's signed head is not checked: %r", error)
                has_failed = True
                if isinstance(error, ForeignClusterError) and not self._is_stopping:
                    self._present_to_refused_cluster()
        if not has_failed:  # A closed station must know the holders that have joined meanwhile.
            with self._update_lock, contextlib.suppress(RefbankError):
                newest = (
                    None if self._epochs.unchecked or self._needs_check else self._epochs.newest
                )
                self._present_holders(newest, _CLOSING_SECONDS, needs_current_list=True)

    def _fetch_head(
        self, min_version: int, timeout_seconds: float, needs_new_head: bool
    ) -> SignedHead | None:
        """Return None if the part type is lost. No change of protection ends a replica's poll."""
        if (item := self._replica_head) is not None and not needs_new_head:
            statement = read_statement(item[1])
            is_own = get_cluster_id(statement.cluster) == get_cluster_id(self._binding.identity)
            is_recent = time.monotonic() - item[0] < _REPLICA_TIMEOUT_SECONDS
            if is_own and is_recent and statement.version >= min_version:
                return item[1]
        try:
            return self._client.get_signed_head(self._part_type, timeout_seconds=timeout_seconds)
        except NotFoundError:
            return None

    def _store_heads(self, heads: list[SignedHead]) -> None:
        if heads != self._heads:
            self._heads = heads
            with contextlib.suppress(OSError):  # An older head is a proof too.
                write_state_file(self._path, heads)

    def _update_state(
        self, timeout_seconds: float, *, needs_check: bool = False, needs_new_head: bool = False
    ) -> None:
        with self._update_lock:
            self._needs_check |= needs_check
            version, previous_digest = self._adopted
            try:
                self._record_head(version, previous_digest, timeout_seconds, needs_new_head)
                with self._changed:
                    epochs, newest = self._epochs.unchecked, self._epochs.newest
                self._needs_check |= bool(epochs)
                if newest is not None:
                    self.holders.present_endorsement(format_epoch_id(*newest), timeout_seconds)
                with contextlib.suppress(NotFoundError):  # The part type is deleted.
                    self._check_heads(timeout_seconds)
                self._present_removals(timeout_seconds)
                self._present_holders(newest, timeout_seconds, needs_current_list=needs_check)
                with self._changed:
                    self._epochs.record_check(epochs)
            except Exception:
                self._needs_check = True  # Snapshots are restored during an outage.
                raise
            finally:
                self._release_version(version)
                self._removals.flush_state()
            self._record_own_removals(min(timeout_seconds, _TIMEOUT_SECONDS))
            self._download_removals(min(timeout_seconds, _TIMEOUT_SECONDS))

    def _present_holders(
        self, epoch: Epoch | None, timeout_seconds: float, *, needs_current_list: bool
    ) -> None:
        """Tell the cluster that the station has presented all of its copies in `epoch`."""
        if epoch is None:
            return
        epoch_id = current_id = format_epoch_id(*epoch)
        try:
            if needs_current_list or self.holders.is_update_due(epoch_id):
                self.present_unpublished_removals(epoch, timeout_seconds)
                current_id = self.holders.update_list(
                    epoch_id,
                    timeout_seconds,
                    is_complete=not self._removals.has_refused_pages,
                    needs_current_list=needs_current_list,
                )
        except UnavailableError as error:  # The next update repeats it.
            if self.holders.needs_presentation(epoch_id):
                raise
            logger.info("the station's list of holders is not updated: %s", error)
        if current_id != epoch_id:
            with self._changed:
                self._epochs.observe_epoch(current := parse_epoch_id(current_id))
                self._epochs.newest, self._is_requested = current, not self._is_stopping
                self._changed.notify_all()

    def _present_removals(self, timeout_seconds: float) -> None:
        try:
            while signed := self._removals.read_unchecked_page():
                self._removals.record_check(
                    self._client.check_signed_removals(
                        self._part_type, signed, timeout_seconds=timeout_seconds
                    )
                )
                self._can_check_removals = True
        except NotFoundError:  # The part type is lost.
            self._can_check_removals = False

    def _download_removals(self, timeout_seconds: float) -> None:
        """Store one page, and request another update if more follow."""
        head = read_statement(self._heads[-1]) if self._heads else None
        if head is None or (query := self._removals.create_query(head)) is None:
            return
        try:
            page = self._client.get_signed_removals(
                self._part_type, query, timeout_seconds=timeout_seconds
            )
            if self._removals.append_page(head, page) and self._removals.create_query(head):
                with self._changed:
                    self._is_requested |= not self._is_stopping
                    self._changed.notify_all()
        except (RefbankError, OSError) as error:
            logger.info("the signed removals are not stored: %r", error)

    def _present_to_sibling(self, client: Client, timeout_seconds: float) -> None:
        """Clocks order two restores of one backup. A presented head corrects a wrong order."""
        if self._binding.may_be_later(client.get_cluster_identity()):
            for head in self._heads[-1:]:
                client.check_signed_head(self._part_type, head, timeout_seconds=timeout_seconds)

    def _present_to_refused_cluster(self) -> None:
        """The station's client sends nothing to a cluster that seems to precede its own."""
        if (identity := self._binding.identity) is not None and identity.ancestors:
            with contextlib.suppress(RefbankError), self._client.create_unbound_client() as client:
                client.fetch_cluster_identity(timeout_seconds=_TIMEOUT_SECONDS)
                self._present_to_sibling(client, _TIMEOUT_SECONDS)

    def _check_cluster(self, timeout_seconds: float) -> None:
        self._present_to_sibling(self._client, timeout_seconds)
        self._binding.check_cluster(timeout_seconds)

    def _record_head(
        self,
        version: int,
        previous_digest: str | None,
        timeout_seconds: float,
        needs_new_head: bool,
    ) -> None:
        try:
            head = self._fetch_head(version, timeout_seconds, needs_new_head)
        except RefbankError:
            self._is_head_served = False
            raise
        self._is_head_served = not self._heads or bool(
            head and not (is_behind(head, self._heads[-1]) or lacks_removal(head, self._heads[-1]))
        )
        if self._client.get_cluster_identity() != self._binding.identity:
            self._check_cluster(timeout_seconds)
        if (statement := read_statement(head) if head else None) is not None:
            self.observe_head_epoch(statement)
        if not self._is_head_served or self._epochs.unchecked:
            self._needs_check = True
        if statement is None or statement.version != version:
            previous_digest = None
        try:
            self.retractions.record_version(version, statement, timeout_seconds)
            if not self._needs_check:
                self._release_version(version)  # A verdict need not wait for the disk.
        finally:
            if head is not None:
                self._store_heads(add_head(self._heads, head, previous_digest))

    def _check_heads(self, timeout_seconds: float) -> None:
        is_due = self._needs_check or time.monotonic() - self._checked_at > _CHECK_INTERVAL_SECONDS
        for head in self._heads[: None if is_due else -1]:
            check = self._client.check_signed_head(
                self._part_type, head, timeout_seconds=timeout_seconds
            )
            if check.outcome == "lost":
                self._lost = (read_statement(head), check.message)
                raise UnavailableError(check.message)
            if check.outcome == "obsolete":
                cluster_id = get_cluster_id(self._binding.identity)
                self._removals.start_check(f"{cluster_id}/{head.signature}")
                self.retractions.repeat_retractions(timeout_seconds)
                # No list of removed rows can name the rows of a version that was given up.
                statement = read_statement(head)
                if is_own := get_cluster_id(statement.cluster) == cluster_id:
                    with contextlib.suppress(OSError):  # After a restart, a check finds it again.
                        write_state_file(self._given_up_path, head)
                self._removal_version = max(
                    self.retractions.find_removal_version(timeout_seconds),
                    statement.version + 1 if is_own else 0,
                )
                if math.isinf(self._removal_version) or (is_own and head == self._heads[-1]):
                    continue  # The head stays stored, so that a restart waits too.
                with self._changed:  # An adopted cluster numbers its versions from 1.
                    self._released_version = 0
            if check.outcome == "obsolete" or head != self._heads[-1]:
                self._store_heads([other for other in self._heads if other != head])
        self._needs_check, self._lost = False, None
        if is_due:
            self._checked_at = time.monotonic()
