"""United transactions have the results of some order of the separate ones."""

import asyncio
import itertools
import random

import pytest

from refbank.errors import InvalidInputError, UnavailableError
from refbank.storage.batched_store import BatchedStore
from refbank.storage.metadata import Record, TransactionResult, check_transaction_size

KEYS = ["a/1", "a/2", "a/b/1", "b", "c", "d", "e"]
PREFIXES = ["a/", "a/b/"]


def select_keys(keys, patterns):
    return [k for k in keys if any(k == p or (p[-1] == "/" and k.startswith(p)) for p in patterns)]


class ModelStore:
    def __init__(self, records=()):
        self.records, self.revision, self.call_count = dict(records), 100, 0

    def apply_transaction(self, conditions=None, puts=None, deletes=(), reads=()):
        conditions, puts = conditions or {}, puts or {}
        check_transaction_size(conditions, puts, deletes, reads)
        assert not select_keys(puts, deletes)
        records = {key: self.records.get(key, Record(None, 0)) for key in conditions}
        succeeded = all(v in (records[k].value, records[k].revision) for k, v in conditions.items())
        if succeeded and (puts or deletes):
            self.revision += 1
            for key in select_keys(list(self.records), deletes):
                del self.records[key]
            self.records |= {key: Record(value, self.revision) for key, value in puts.items()}
        found = {key: self.records[key] for key in select_keys(self.records, reads)}
        return TransactionResult(succeeded, self.revision, found)

    async def transact(self, **arguments):
        self.call_count += 1
        await asyncio.sleep(0)
        return self.apply_transaction(**arguments)


def create_transaction(rng):
    deletes = rng.sample(KEYS + PREFIXES, rng.random() < 0.2)
    put_keys = set(rng.sample(KEYS, rng.randrange(3))) - set(select_keys(KEYS, deletes))
    checked_keys = rng.sample(KEYS, rng.randrange(3))
    return {
        "conditions": {key: rng.choice([0, 0, 1, 1, b"x"]) for key in checked_keys},
        "puts": {key: rng.choice([b"x", b"y"]) for key in sorted(put_keys)},
        "deletes": deletes,
        "reads": rng.sample(KEYS + PREFIXES, rng.randrange(2)),
    }


def describe_outcome(results, store):
    def describe_records(records):
        return {key: (record.value, record.revision > 1) for key, record in records.items()}

    outcomes = [(result.succeeded, describe_records(result.records)) for result in results]
    return outcomes, describe_records(store.records)


def run_in_order(records, transactions, order):
    store = ModelStore(records)
    results = {index: store.apply_transaction(**transactions[index]) for index in order}
    return describe_outcome([results[index] for index in sorted(order)], store)


@pytest.mark.parametrize("seed", range(4))
async def test_concurrent_transactions_are_serializable(seed):
    rng, united_count = random.Random(seed), 0
    for _ in range(1000):
        records = {key: Record(b"x", 1) for key in rng.sample(KEYS, 3)}
        transactions, store = [create_transaction(rng) for _ in range(4)], ModelStore(records)
        batched = BatchedStore(store)
        results = await asyncio.gather(*(batched.transact(**item) for item in transactions))
        orders = itertools.permutations(range(4))
        outcome = describe_outcome(results, store)
        assert any(outcome == run_in_order(records, transactions, order) for order in orders)
        united_count += store.call_count < 4
    assert united_count > 50


def append_key(store, key, value=b"1"):
    return store.transact(conditions={key: 0, "lock": 0}, puts={key: value, "pending": b"1"})


async def test_appends_share_transactions_within_the_limits():
    batched = BatchedStore(store := ModelStore())
    results = await asyncio.gather(*(append_key(batched, f"k{index}") for index in range(300)))
    assert all(result.succeeded for result in results)
    assert (store.call_count, len(store.records)) == (3, 301)
    await asyncio.gather(*(append_key(batched, f"l{index}", bytes(10**6)) for index in range(3)))
    assert store.call_count == 6


async def test_a_failed_condition_or_an_oversized_transaction_fails_no_other():
    batched = BatchedStore(ModelStore({"k1": Record(b"old", 1)}))
    calls = [append_key(batched, f"k{index}") for index in range(3)]
    calls.append(append_key(batched, "large", bytes(2 * 10**6)))
    *results, error = await asyncio.gather(*calls, return_exceptions=True)
    assert [result.succeeded for result in results] == [True, False, True]
    assert isinstance(error, InvalidInputError)


async def test_a_union_with_an_unknown_outcome_is_not_repeated():
    async def lose_reply(**arguments):
        await ModelStore.transact(store, **arguments)
        raise UnavailableError("the reply was lost")

    batched = BatchedStore(store := ModelStore())
    store.transact = lose_reply
    errors = await asyncio.gather(*(append_key(batched, k) for k in "ab"), return_exceptions=True)
    assert [type(error) for error in errors] == [UnavailableError] * 2
    assert store.call_count == 1
