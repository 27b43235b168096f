"""`refbank backup --follow`: runs a pass after each change, and copies decisions meanwhile."""

from __future__ import annotations

import concurrent.futures
import contextlib
import signal
import sys
import time
from pathlib import Path

from refbank.banks.backup import has_backup_index, lock_backup, read_backup_index
from refbank.banks.backup_decisions import lock_for_following
from refbank.cli.backup_pass import BackupPass
from refbank.cli.options import open_client
from refbank.client.backup_decisions import ClusterView, DecisionCopier
from refbank.client.sync_client import Client
from refbank.errors import ConflictError, NotFoundError, RefbankError, UnavailableError
from refbank.storage.directories import Directory

_POLL_INTERVAL_SECONDS = 0.1
_MIN_PAUSE_SECONDS = 2.0  # between passes, in which a restore or another backup gets the lock
# A pass rewrites the whole index. With this, that costs the same for any number of part types.
_PAUSE_SECONDS_PER_PART_TYPE = 0.01


class _Follower:
    def __init__(
        self, client: Client, directory: Directory, config: Path, follower_id: str
    ) -> None:
        self._client, self._directory, self._config = client, directory, config
        self._follower_id, self.copier = follower_id, DecisionCopier(directory, follower_id)
        self._copied_view: ClusterView | None = None  # at the start of the last successful pass
        self._next_pass_at, self._is_announced = 0.0, False
        self._printed_error: str | None = None
        self._has_index = has_backup_index(directory)
        if self._has_index:
            self.copier.set_index(read_backup_index(directory))

    def _run_pass(self, view: ClusterView) -> None:
        last, self._next_pass_at = self._copied_view, time.monotonic() + _MIN_PAUSE_SECONDS
        if self._has_index and not has_backup_index(self._directory):
            raise ConflictError(f"the backup in {self._directory} has been deleted or unmounted")
        # Otherwise the copier has seen every decision since the last pass.
        compares_all = (
            last is None
            or last._replace(catalog_revision=view.catalog_revision) != view
            or last.catalog_revision > view.catalog_revision
        )
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(lock_backup(self._directory))
            except ConflictError:
                return
            index = BackupPass(
                self._client,
                self._directory,
                self._config,
                follower_id=self._follower_id,
                compares_all=compares_all,
            ).update_backup()
        self.copier.set_index(index)
        self._copied_view, self._has_index, self.copier.pass_error = view, True, None
        pause_seconds = max(_MIN_PAUSE_SECONDS, _PAUSE_SECONDS_PER_PART_TYPE * len(index.entries))
        self._next_pass_at = time.monotonic() + (pause_seconds if view.registration_id else 0)
        if view.registration_id and not self._is_announced:
            self._is_announced = True
            print(f"Following cluster {view.cluster_id} into {self._directory}", flush=True)

    def run_step(self) -> None:
        view = self.copier.view
        is_changed = view != self._copied_view or self.copier.pass_error is not None
        if view is not None and is_changed and time.monotonic() >= self._next_pass_at:
            try:
                self._run_pass(view)
            except (UnavailableError, NotFoundError, OSError) as error:
                self.copier.pass_error = f"cannot copy the newest versions: {error}"
                self._next_pass_at = time.monotonic() + _MIN_PAUSE_SECONDS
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
