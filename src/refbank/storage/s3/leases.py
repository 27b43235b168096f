"""Locks in a bucket. Nothing tells S3 that a process has died, so each lock is a lease.

Its holder rewrites an object every few seconds, and it expires once an observer has seen it
unchanged for long enough. So no clocks are compared. A holder can be paused between its check of
the lease and a request, so `S3Directory` also fences the writes that could do harm.
"""

from __future__ import annotations

import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from refbank.errors import ConflictError
from refbank.storage.s3.bucket import Bucket, ObjectContent, PreconditionError, S3Error

EXPIRY_SECONDS = 20.0
_VALIDITY_SECONDS = 15.0  # for its holder; the rest is for a request in flight
_RENEWAL_INTERVAL_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.25
_WRITER_NAME, _READERS_PREFIX = "lease", "reader-leases/"


def _is_held(stored: ObjectContent | None) -> bool:
    """A released lease is empty, since not every server can delete conditionally."""
    return stored is not None and bool(stored.content)


def _wait_until_ended(
    bucket: Bucket, keys: Iterable[str], conflict: ConflictError
) -> dict[str, str]:
    """Return the ETags of the released or expired leases. Raise `conflict` if one is renewed."""
    leases = {key: bucket.read_object(key, is_quick=True) for key in keys}
    deadline, is_expired = time.monotonic() + EXPIRY_SECONDS, False
    while not is_expired and (held := {k: v for k, v in leases.items() if _is_held(v)}):
        time.sleep(_POLL_INTERVAL_SECONDS)
        is_expired = time.monotonic() > deadline
        for key, first in held.items():
            leases[key] = stored = bucket.read_object(key, is_quick=True)
            if _is_held(stored) and stored != first:
                raise conflict
    return {key: stored.etag for key, stored in leases.items() if stored}


@contextlib.contextmanager
def _renew_periodically(renew_lease: Callable[[], object]) -> Iterator[None]:
    def run_renewals() -> None:
        while not stopped.wait(_RENEWAL_INTERVAL_SECONDS):
            with contextlib.suppress(OSError, ConflictError):  # The next write reports it.
                renew_lease()

    stopped = threading.Event()
    (thread := threading.Thread(target=run_renewals, name="s3-lease", daemon=True)).start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


def has_writer(bucket: Bucket, prefix: str) -> bool:
    return _is_held(bucket.read_object(prefix + _WRITER_NAME, is_quick=True))


class WriterLease:
    """Thread-safe. It outlasts any outage during which no other writer or reader begins."""

    def __init__(self, bucket: Bucket, prefix: str, conflict: ConflictError) -> None:
        self._bucket, self._prefix, self._conflict = bucket, prefix, conflict
        self._key, self._holder_id = prefix + _WRITER_NAME, secrets.token_hex(16).encode()
        self._etag: str | None = None
        self._valid_until, self._lock = 0.0, threading.Lock()
        self._excludes_readers = False  # It has waited for those that were there.

    def _create_content(self) -> bytes:
        return self._holder_id + b" " + secrets.token_hex(8).encode()  # for a new ETag

    def _write_lease(self, content: bytes) -> None:
        try:
            self._etag = self._bucket.replace_object(self._key, content, self._etag, is_quick=True)
        except PreconditionError:
            stored = self._bucket.read_object(self._key, is_quick=True)
            if stored is None or not stored.content.startswith(self._holder_id):
                self._valid_until = 0.0
                raise self._conflict from None
            # An earlier renewal took effect although it raised.
            self._etag = self._bucket.replace_object(self._key, content, stored.etag, is_quick=True)

    def _renew_lease(self) -> None:
        with self._lock:
            started_at = time.monotonic()
            self._write_lease(self._create_content())
            has_lapsed = self._excludes_readers and time.monotonic() >= self._valid_until
            if has_lapsed and self._bucket.list_objects(self._prefix + _READERS_PREFIX):
                raise self._conflict  # That reader may have seen this lease expire.
            self._valid_until = started_at + _VALIDITY_SECONDS

    def _release_lease(self) -> None:
        with self._lock, contextlib.suppress(OSError, ConflictError):  # It then expires.
            self._write_lease(b"")

    def _check_conditional_writes(self) -> None:
        for wrong_etag in (None, f'"{"0" * 32}"'):
            with contextlib.suppress(PreconditionError):
                self._bucket.replace_object(
                    self._key, self._create_content(), wrong_etag, is_quick=True
                )
                raise S3Error(
                    f"{self._bucket.endpoint} ignores If-Match or If-None-Match in PutObject, so "
                    "two writers could corrupt a backup; use a server with conditional writes"
                )

    def check_validity(self) -> None:
        """Raise ConflictError if another process has taken the lease."""
        if time.monotonic() >= self._valid_until:
            self._renew_lease()

    @contextlib.contextmanager
    def hold_lease(self) -> Iterator[None]:
        bucket, readers_prefix = self._bucket, self._prefix + _READERS_PREFIX
        self._etag = _wait_until_ended(bucket, [self._key], self._conflict).get(self._key)
        self._renew_lease()
        with contextlib.ExitStack() as stack:
            stack.callback(self._release_lease)
            self._check_conditional_writes()
            stack.enter_context(_renew_periodically(self._renew_lease))
            # Each side writes its own lease before it reads the other's, so one sees the other.
            keys = [readers_prefix + name for name in bucket.list_objects(readers_prefix)]
            for key in _wait_until_ended(bucket, keys, self._conflict):
                bucket.delete_object(key)
            self._excludes_readers = True
            yield


@contextlib.contextmanager
def hold_reader_lease(bucket: Bucket, prefix: str, conflict: ConflictError) -> Iterator[None]:
    """With read-only credentials, a later writer is not excluded."""
    key = prefix + _READERS_PREFIX + secrets.token_hex(16)

    def renew_lease() -> None:
        bucket.write_object(key, secrets.token_hex(8).encode(), is_quick=True)

    def release_lease() -> None:
        with contextlib.suppress(OSError):  # It then expires.
            bucket.delete_object(key, is_quick=True)

    with contextlib.ExitStack() as stack:
        with contextlib.suppress(S3Error):  # Unless it is refused for good, a renewal succeeds.
            renew_lease()
        stack.callback(release_lease)
        stack.enter_context(_renew_periodically(renew_lease))
        _wait_until_ended(bucket, [prefix + _WRITER_NAME], conflict)
        yield
