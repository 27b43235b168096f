"""A station's or a scoring-only node's copy of one part type's signed removals. No network I/O."""

from __future__ import annotations

import contextlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import ClusterIdentity, classify_cluster
from refbank.protocol.signed_removals import RemovalCheck, RemovalPage, RemovalQuery, SignedRemovals
from refbank.system.files import create_directory, read_checked_file, write_checked_file

REMOVALS_DIRECTORY_NAME = "signed-removals-1"  # 1 is the format version
_WRAPPED_PAGE_COUNT = 1024  # Up to release 0.6.0, a further page overwrote the oldest.


class _State(msgspec.Struct, frozen=True, kw_only=True):
    # The cursor of the next download, and the ledger that it refers to.
    cluster: ClusterIdentity | None = None
    part_type_id: str = ""
    after_version: int = 0
    offset: int = 0

    page_count: int = 0
    # Page indices. The pages from one of them up to the next belong to one chain of versions.
    chain_starts: tuple[int, ...] = (0,)
    check_id: str = ""  # of the last `start_check`
    needs_check: bool = False
    has_refused_pages: bool = False  # The cluster of that check lacks their removals.


class RemovalLog:
    """One thread at a time may change it, and any may read its properties."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        encoded = read_checked_file(directory / "state")
        self._state = msgspec.json.decode(encoded, type=_State) if encoded else _State()
        self._unchecked_count = self._state.page_count  # The newest page is checked first.
        self._recheck_count = 0  # the next pass's `_unchecked_count`, if a page was pending
        self.removal_version = 0  # the first that has applied the removals of all checked pages
        self._unstored_pages: dict[Path, bytes] = {}  # while the disk is full
        self.has_unstored_state = False

    @property
    def has_pages(self) -> bool:
        return self._state.page_count > 0

    @property
    def check_id(self) -> str:
        return self._state.check_id

    @property
    def needs_check(self) -> bool:
        return self._state.needs_check

    @property
    def has_refused_pages(self) -> bool:
        return self._state.has_refused_pages

    def _get_page_path(self, index: int) -> Path:
        return self._directory / f"page-{index}"

    def _read_page(self, index: int) -> bytes | None:
        path = self._get_page_path(index)
        encoded = self._unstored_pages.get(path) or read_checked_file(path)
        if encoded is None and index >= _WRAPPED_PAGE_COUNT and not path.exists():
            return read_checked_file(self._get_page_path(index % _WRAPPED_PAGE_COUNT))
        return encoded

    def _store_state(self, state: _State) -> None:
        self._state, self.has_unstored_state = state, True
        self.flush_state()

    def flush_state(self) -> None:
        """Write what is only in memory, if possible. The cursor is written after its pages."""
        if not self.has_unstored_state:
            return
        with contextlib.suppress(OSError):
            create_directory(self._directory)
            for path in list(self._unstored_pages):
                write_checked_file(path, self._unstored_pages[path])
                del self._unstored_pages[path]
            write_checked_file(self._directory / "state", msgspec.json.encode(self._state))
            self.has_unstored_state = False

    def create_query(self, head: HeadStatement) -> RemovalQuery | None:
        """Return None if the log has all removals up to `head`, or needs a check first."""
        state, after_version, offset = self._state, 0, 0
        is_foreign = head.cluster and classify_cluster(state.cluster, head.cluster) == "foreign"
        if state.part_type_id == head.part_type.part_type_id and not is_foreign:
            after_version, offset = state.after_version, state.offset
        if state.needs_check or (head.retracted_version or 0) <= after_version:
            return None
        return RemovalQuery(after_version=after_version, offset=offset, max_version=head.version)

    def append_page(self, head: HeadStatement, page: RemovalPage) -> bool:
        """Store the response to `create_query(head)`. Return False if it is empty."""
        if page.signed is None:
            return False
        index = self._state.page_count
        self._unstored_pages[self._get_page_path(index)] = msgspec.json.encode(page.signed)
        self._store_state(
            replace(
                self._state,
                cluster=head.cluster,
                part_type_id=head.part_type.part_type_id,
                after_version=page.after_version,
                offset=page.offset,
                page_count=index + 1,
            )
        )
        return True

    def start_check(self, check_id: str) -> None:
        """Call it with a new `check_id` after each restore or recovery. Idempotent."""
        if check_id == self.check_id:
            return
        self._state = state = replace(self._state, check_id=check_id, has_refused_pages=False)
        self._unchecked_count, self._recheck_count, self.removal_version = state.page_count, 0, 0
        if self.has_pages:
            starts = tuple(sorted({*state.chain_starts, state.page_count}))
            self._store_state(replace(state, offset=0, chain_starts=starts, needs_check=True))

    def read_unchecked_page(self) -> SignedRemovals | None:
        """Return the page to present next, or None at the end of a pass over the pages."""
        if not self.needs_check:
            return None
        while self._unchecked_count > 0:
            if encoded := self._read_page(self._unchecked_count - 1):
                return msgspec.json.decode(encoded, type=SignedRemovals)
            self._unchecked_count -= 1
        self._unchecked_count, self._recheck_count = self._recheck_count, 0
        if self._unchecked_count == 0:
            self._store_state(replace(self._state, needs_check=False))
        return None

    def record_check(self, check: RemovalCheck) -> None:
        """`check` is the response to the page from `read_unchecked_page`."""
        if check.lacks_removals:
            self._state = replace(self._state, has_refused_pages=True)
        if check.outcome == "pending":
            self._recheck_count = self._recheck_count or self._unchecked_count
        if check.outcome == "present":
            starts = self._state.chain_starts
            self._unchecked_count = max(i for i in starts if i < self._unchecked_count)
        else:
            self._unchecked_count -= 1
        self.removal_version = max(self.removal_version, check.version)
