"""The narrow interface that the etcd and SQLite metadata stores implement."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from refbank.errors import InvalidInputError

# etcd's limits are 128 operations, of which its store uses one, and 1.5 MiB.
MAX_OPERATION_COUNT = 127
MAX_TRANSACTION_BYTES = 1_500_000


def get_key_range(key: str) -> tuple[bytes, bytes]:
    """Return the half-open byte range that `key` names: a prefix if it ends in "/"."""
    start = key.encode()
    return start, start[:-1] + b"0" if key.endswith("/") else start + b"\0"


class RecentKeys(str):
    """A prefix for `reads` that returns only the keys written at or after `min_revision`."""

    min_revision = 0

    @classmethod
    def create(cls, prefix: str, min_revision: int) -> RecentKeys:
        keys = cls(prefix)
        keys.min_revision = min_revision
        return keys


def get_min_revision(key: str) -> int:
    return key.min_revision if isinstance(key, RecentKeys) else 0


@dataclass(frozen=True)
class Record:
    value: bytes
    revision: int  # of the transaction that last wrote the key


@dataclass(frozen=True)
class TransactionResult:
    succeeded: bool
    revision: int  # of the store, after the transaction
    records: dict[str, Record]

    def get_revision(self, key: str) -> int:
        """Return the revision of a key that was read, or 0 if it is absent."""
        return self.records[key].revision if key in self.records else 0


def check_transaction_size(
    conditions: Mapping[str, int | bytes],
    puts: Mapping[str, bytes],
    deletes: Sequence[str],
    reads: Sequence[str],
) -> None:
    """Raise InvalidInputError if etcd would refuse the transaction."""
    operation_count = max(len(conditions), len(puts) + len(deletes) + len(reads))
    values = [value for value in (*conditions.values(), *puts.values()) if isinstance(value, bytes)]
    byte_count = sum(map(len, [*conditions, *puts, *deletes, *reads, *values]))
    if operation_count > MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
        raise InvalidInputError(
            f"a metadata transaction has {operation_count} operations and {byte_count} bytes; the "
            f"limits are {MAX_OPERATION_COUNT} and {MAX_TRANSACTION_BYTES}"
        )


class MetadataStore(Protocol):
    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        """Run one linearizable, durable transaction that passes `check_transaction_size`.

        A condition maps a key to its expected revision (0: absent) or its expected value. If all
        hold, `puts` and `deletes`, which must not overlap, are applied. `reads` are returned in
        both cases, and reflect the writes. In `deletes` and `reads`, a key that ends in "/" is a
        prefix. Without writes, this is an authoritative read.

        Raises UnavailableError within a few seconds if there is no quorum; the transaction may
        then still commit, now or later. A transaction with writes is never sent twice.
        """

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        """Return a committed but possibly stale snapshot of `keys`, cheaply, with its revision."""

    async def close(self) -> None: ...
