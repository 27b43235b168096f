"""`refbank backup --follow`: runs a pass after each change, and copies decisions meanwhile."""

from __future__ import annotations

import concurrent.futures
import contextlib
import math
import signal
import sys
import time
from pathlib import Path

from refbank.banks.backup import (
    describe_missing_blobs,
    has_backup_index,
    lock_backup,
    read_backup_index,
)
from refbank.banks.backup_decisions import lock_for_following
from refbank.cli.backup_pass import BackupPass
from refbank.cli.options import open_client
from refbank.client.backup_decisions import ClusterView, DecisionCopier, is_replaced_follower
from refbank.client.sync_client import Client
from refbank.errors import AuthenticationError, ConflictError, RefbankError, UnavailableError
from refbank.storage.directories import Directory, LockLostError

_POLL_INTERVAL_SECONDS = 0.1
_MIN_PAUSE_SECONDS = 2.0  # between passes, in which a restore or another backup gets the lock
# A pass rewrites the whole index. With this, that costs the same for any number of part types.
_PAUSE_SECONDS_PER_PART_TYPE = 0.01
_MISSING_BLOB_RETRY_SECONDS = 20.0


def _ends_follower(error: Exception) -> bool:
    """Return whether no retry helps: the pass refuses the cluster, or the cluster the follower."""
    if isinstance(error, LockLostError):
        return is_replaced_follower(error)
    return isinstance(error, AuthenticationError | ConflictError)


class _Follower:
    def __init__(
        self, client: Client, directory: Directory, config: Path, follower_id: str
    ) -> None:
        self._client, self._directory, self._config = client, directory, config
        self._follower_id, self.copier = follower_id, DecisionCopier(directory, follower_id)
        self._copied_view: ClusterView | None = None  # at the start of the last successful pass
        self._next_pass_at, self._is_announced = 0.0, False
        self._retry_at = math.inf  # when a pass is due without a change
        self._printed_error: str | None = None
        self._has_index = has_backup_index(directory)
        if self._has_index:
            self.copier.set_index(read_backup_index(directory))

    def _report_progress(self) -> None:
        self.copier.pass_step = (
            "waits for the cluster or the backup's medium",
            time.monotonic(),
        )

    def _run_pass(self, view: ClusterView) -> None:
        last, self._next_pass_at = self._copied_view, time.monotonic() + _MIN_PAUSE_SECONDS
        if self.copier.pass_step is None:
            self._report_progress()
        if self._has_index and not has_backup_index(self._directory):
            raise UnavailableError(f"the backup in {self._directory} has been deleted or unmounted")
        # Otherwise the copier has seen every decision since the last pass.
        compares_all = (
            last is None
            or last._replace(catalog_revision=view.catalog_revision) != view
            or last.catalog_revision > view.catalog_revision
        )
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(lock_backup(self._directory))
            except ConflictError as error:
                _, progress_at = self.copier.pass_step or ("", time.monotonic())
                self.copier.pass_step = f"waits for the lock: {error}", progress_at
                return
            self._report_progress()
            self.copier.has_missing_blobs = False
            index = BackupPass(
                self._client,
                self._directory,
                self._config,
                follower_id=self._follower_id,
                compares_all=compares_all,
                report_progress=self._report_progress,
            ).update_backup()
        self.copier.set_index(index)
        self._copied_view, self._has_index, self.copier.pass_step = view, True, None
        self.copier.pass_error = message = describe_missing_blobs(self._directory, index)
        self._retry_at = time.monotonic() + (_MISSING_BLOB_RETRY_SECONDS if message else math.inf)
        pause_seconds = max(_MIN_PAUSE_SECONDS, _PAUSE_SECONDS_PER_PART_TYPE * len(index.entries))
        self._next_pass_at = time.monotonic() + (pause_seconds if view.registration_id else 0)
        if view.registration_id and not self._is_announced:
            self._is_announced = True
            print(f"Following cluster {view.cluster_id} into {self._directory}", flush=True)

    def run_step(self) -> None:
        view, now = self.copier.view, time.monotonic()
        is_due = view != self._copied_view or self.copier.has_missing_blobs or now >= self._retry_at
        if view is not None and is_due and now >= self._next_pass_at:
            try:
                self._run_pass(view)
            except (RefbankError, OSError) as error:
                if _ends_follower(error):
                    raise
                self.copier.pass_error = f"cannot copy the newest versions: {error}"
                self._next_pass_at = self._retry_at = time.monotonic() + _MIN_PAUSE_SECONDS
        if (message := self.copier.error) != self._printed_error:
            line = f"warning: {message}" if message else "note: the backup continues"
            with contextlib.suppress(OSError):  # The log may be on the full disk.
                print(line, file=sys.stderr)
            self._printed_error = message


def follow_cluster(directory: Directory, config: Path) -> None:
    """Run until SIGTERM or SIGINT. Raises an error that no retry can end."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        contextlib.suppress(KeyboardInterrupt),
        open_client(config) as client,
        open_client(config) as decision_client,  # Its requests never wait behind a download.
        lock_for_following(directory) as follower_id,
    ):
        follower = _Follower(client, directory, config, follower_id)
        copying = decision_client.submit_call(follower.copier.copy_decisions)
        try:
            while concurrent.futures.wait([copying], _POLL_INTERVAL_SECONDS).not_done:
                follower.run_step()
            copying.result()
        except RefbankError as error:
            follower.copier.pass_error = str(error)
            raise
        finally:
            copying.cancel()
            decision_client.submit_call(follower.copier.unregister).result()
