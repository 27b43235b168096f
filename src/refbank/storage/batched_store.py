"""Unites concurrent transactions, so that they share a round trip and a Raft commit.

Transactions are united only if none of them writes what another one checks, reads or writes
differently. The union then has the effect of running them in any order, except that their writes
share a revision. See journal/group-commit.md.
"""

from __future__ import annotations

import asyncio
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from refbank.batching import Batcher, Call
from refbank.storage.metadata import (
    MAX_OPERATION_COUNT,
    MAX_TRANSACTION_BYTES,
    MetadataStore,
    TransactionResult,
)

# The stores below add a few keys of their own.
_MAX_OPERATION_COUNT, _MAX_BYTES = MAX_OPERATION_COUNT - 4, MAX_TRANSACTION_BYTES // 2


def _list_prefixes(keys: Iterable[str]) -> tuple[str, ...]:
    return tuple(key for key in keys if key.endswith("/"))


def _have_overlap(first: Collection[str], second: Collection[str]) -> bool:
    if not (first and second):
        return False
    return not set(first).isdisjoint(second) or any(
        any(key.startswith(prefixes) for key in keys)
        for prefixes, keys in ((_list_prefixes(first), second), (_list_prefixes(second), first))
        if prefixes
    )


def _agree(first: Mapping[str, object], second: Mapping[str, object]) -> bool:
    return all(first[key] == second[key] for key in first.keys() & second.keys())


@dataclass
class _Transaction:
    conditions: dict[str, int | bytes] = field(default_factory=dict)
    puts: dict[str, bytes] = field(default_factory=dict)
    deletes: set[str] = field(default_factory=set)
    reads: set[str] = field(default_factory=set)
    byte_count: int = 0

    @property
    def observed_keys(self) -> set[str]:
        return self.reads.union(self.conditions)

    def can_include(self, other: _Transaction) -> bool:
        own_keys, other_keys = self.observed_keys, other.observed_keys
        own_writes, other_writes = self.deletes.union(self.puts), other.deletes.union(other.puts)
        operation_count = len(own_writes | other_writes) + len(self.reads | other.reads)
        return (
            max(len(own_keys | other_keys), operation_count) <= _MAX_OPERATION_COUNT
            and self.byte_count + other.byte_count <= _MAX_BYTES
            and _agree(self.conditions, other.conditions)
            and _agree(self.puts, other.puts)
            and not _have_overlap(own_writes, other_keys)
            and not _have_overlap(other_writes, own_keys)
            and not _have_overlap(self.deletes, other_writes)
            and not _have_overlap(other.deletes, own_writes)
        )

    def include(self, other: _Transaction) -> None:
        self.conditions |= other.conditions
        self.puts |= other.puts
        self.deletes |= other.deletes
        self.reads |= other.reads
        self.byte_count += other.byte_count

    def holds_in(self, result: TransactionResult) -> bool:
        """`result` has read the keys of all conditions."""
        return all(
            key in result.records and result.records[key].value == expected
            if isinstance(expected, bytes)
            else result.get_revision(key) == expected
            for key, expected in self.conditions.items()
        )

    def select_result(self, result: TransactionResult, succeeded: bool) -> TransactionResult:
        prefixes = _list_prefixes(self.reads)
        records = {
            key: record
            for key, record in result.records.items()
            if key in self.reads or key.startswith(prefixes)
        }
        return TransactionResult(succeeded, result.revision, records)


_Call = Call[_Transaction, TransactionResult]


class BatchedStore:
    """Implements `MetadataStore`. An error of a union is that of all its transactions."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        # Reads stay apart from writes, since only they may be sent to several members.
        self._reads, self._writes = Batcher(self._run_calls), Batcher(self._run_calls)

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        if any(type(key) is not str for key in reads):  # A subclass selects some of its records.
            return await self._store.transact(
                conditions=conditions, puts=puts, deletes=deletes, reads=reads
            )
        conditions, puts = dict(conditions or {}), dict(puts or {})
        values = [v for v in (*conditions.values(), *puts.values()) if isinstance(v, bytes)]
        byte_count = sum(map(len, [*conditions, *puts, *deletes, *reads, *values]))
        transaction = _Transaction(conditions, puts, set(deletes), set(reads), byte_count)
        return await (self._writes if puts or deletes else self._reads).submit(transaction)

    async def _run_calls(self, calls: list[_Call]) -> None:
        groups: list[tuple[_Transaction, list[_Call]]] = []
        for call in calls:
            if not (groups and groups[-1][0].can_include(call.argument)):
                groups.append((_Transaction(), []))
            groups[-1][0].include(call.argument)
            groups[-1][1].append(call)
        await asyncio.gather(*(self._run_union(*group) for group in groups))

    async def _run_union(self, union: _Transaction, calls: list[_Call]) -> None:
        try:
            result = await self._store.transact(
                conditions=union.conditions,
                puts=union.puts,
                deletes=sorted(union.deletes),
                reads=sorted(union.reads),
            )
            if result.succeeded or len(calls) == 1:
                for call in calls:
                    call.finish(call.argument.select_result(result, result.succeeded))
            else:
                await self._repeat_valid_calls(union, calls)
        except Exception as error:
            for call in calls:
                call.finish(error)

    async def _repeat_valid_calls(self, union: _Transaction, calls: list[_Call]) -> None:
        """`union` has failed without effect. A transaction that fails is equivalent to a read."""
        result = await self._store.transact(reads=sorted(union.observed_keys))
        for call in calls:
            if not call.argument.holds_in(result):
                call.finish(call.argument.select_result(result, False))
        valid = [call for call in calls if not call.future.done()]
        if len(valid) < len(calls):
            await self._run_calls(valid)
        else:  # A key has changed back.
            await asyncio.gather(*(self._run_calls([call]) for call in valid))

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        return await self._store.read_cached(keys)

    async def close(self) -> None:
        """The node owns the store."""
