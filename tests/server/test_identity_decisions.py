"""The decisions that keep clusters apart, without processes."""

import asyncio
import itertools
import random

import pytest

from refbank.errors import ForeignClusterError
from refbank.protocol.identity import ClusterIdentity, add_ancestors, encode_identity
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog, CatalogUpdate
from refbank.server.identity import ballots
from refbank.server.identity.join_decision import IdentityReport, JoinDecision, decide_join
from refbank.server.identity.store import ClusterStore
from refbank.server.identity.upgrade_check import find_catalog_conflict
from refbank.storage.metadata import Record
from refbank.storage.sqlite_store import SqliteStore

OLD = ClusterIdentity(cluster_id="old", created_at_ms=100)
NEW = ClusterIdentity(cluster_id="new", created_at_ms=200)
RESTORED = add_ancestors(NEW, OLD.list_lineage(), 300)
UPGRADED = ClusterIdentity(cluster_id="upgraded", created_at_ms=0)
VOTER_IDS = set("abcde")


def create_report(identity, **fields):
    return IdentityReport(identity=identity, **fields)


def decide_for_voter(own, options=None, **peers):
    return decide_join("a", {"a": own, **peers}, VOTER_IDS, is_cache_only=False, **options or {})


def decide_for_cache(own, options=None, **peers):
    return decide_join("s", {"s": own, **peers}, VOTER_IDS, is_cache_only=True, **options or {})


class TestStanding:
    def test_node_that_reaches_nobody_serves(self):
        assert decide_for_voter(create_report(OLD)) == JoinDecision("serve")

    @pytest.mark.parametrize(("own", "running"), [(OLD, NEW), (NEW, OLD), (OLD, RESTORED)])
    def test_storage_disk_is_refused_by_any_other_cluster_with_a_quorum(self, own, running):
        peer = create_report(running, has_quorum=True)
        assert decide_for_voter(create_report(own), b=peer) == JoinDecision("refuse", running)

    def test_majority_prevails_over_a_later_foreign_disk_before_it_has_a_quorum(self):
        old, new = create_report(OLD), create_report(NEW)
        assert decide_for_voter(old, b=old, c=old, d=new) == JoinDecision("serve")
        assert decide_for_voter(new, b=old, c=old, d=old) == JoinDecision("refuse", OLD)

    def test_recovered_survivor_prevails_over_a_foreign_disk_that_empty_nodes_followed(self):
        survivor, foreign = create_report(OLD, epoch=400), create_report(NEW)
        follower = create_report(NEW, is_provisional=True)
        assert decide_for_voter(survivor, b=foreign, c=follower, d=follower) == JoinDecision(
            "serve"
        )
        assert decide_for_voter(foreign, b=survivor) == JoinDecision("refuse", OLD)
        assert decide_for_voter(follower, b=foreign, c=survivor) == JoinDecision("join", OLD)

    def test_empty_disk_waits_for_a_cluster(self):
        assert decide_for_voter(create_report(None), b=create_report(None)) == JoinDecision("wait")
        assert decide_for_voter(create_report(None), b=create_report(OLD)) == JoinDecision(
            "join", OLD
        )

    def test_cache_adopts_only_a_confirmed_descendant(self):
        own = create_report(OLD)
        restored, rebuilt = (create_report(i, has_quorum=True) for i in (RESTORED, NEW))
        assert decide_for_cache(own, a=restored) == JoinDecision("join", RESTORED)
        assert decide_for_cache(own, a=rebuilt) == JoinDecision("refuse", NEW)
        assert decide_for_cache(own, a=create_report(RESTORED)) == JoinDecision("refuse", RESTORED)

    def test_cache_ignores_one_disk_of_the_replaced_cluster(self):
        assert decide_for_cache(create_report(RESTORED), a=create_report(OLD)) == JoinDecision(
            "serve"
        )

    def test_disk_that_looks_foreign_needs_a_majority_to_serve(self):
        own, options = create_report(OLD), {"needs_confirmation": True}
        assert decide_for_cache(own, options) == JoinDecision("wait")
        assert decide_for_cache(own, options, a=own, b=own, c=own) == JoinDecision("serve")


def run_proposer(node_index, acceptors, rng, chosen):
    """Yield between messages, some of which are lost."""
    candidate = ClusterIdentity(cluster_id=f"candidate-{node_index}", created_at_ms=1)
    for ballot_round in range(1, 6):
        ballot, identity = (ballot_round, str(node_index)), None
        for _ in range(2):
            replies = []
            for index in rng.sample(range(len(acceptors)), rng.randint(2, len(acceptors))):
                yield
                proposal = ballots.Proposal(ballot, identity)
                acceptors[index] = ballots.apply_proposal(acceptors[index], proposal)
                replies.append(acceptors[index])
            if not ballots.has_majority(ballot, replies, len(acceptors)):
                break
            if identity is not None:
                chosen.append(identity)
                return
            identity = ballots.select_identity(replies, candidate)


def test_concurrent_proposers_never_choose_two_identities():
    contested_count = 0
    for seed in range(500):
        rng, acceptors, chosen = random.Random(seed), [ballots.AcceptorState()] * 5, []
        proposers = [run_proposer(index, acceptors, rng, chosen) for index in range(3)]
        while proposers:
            proposer = rng.choice(proposers)
            if len(list(itertools.islice(proposer, 2))) < 2:
                proposers.remove(proposer)
        assert len(set(chosen)) <= 1, seed
        contested_count += len(chosen) > 1
    assert contested_count > 100


def test_repeated_restore_keeps_the_identity():
    assert add_ancestors(RESTORED, OLD.list_lineage(), 900) == RESTORED
    assert add_ancestors(RESTORED, RESTORED.list_lineage(), 900) == RESTORED


def test_catalog_ignores_a_later_catalog_of_another_cluster(tmp_path):
    catalog = Catalog(tmp_path / "catalog", [])
    for revision, identity in enumerate((NEW, OLD), 1):
        catalog.apply_snapshot(
            {keys.IDENTITY: Record(encode_identity(identity).encode(), revision)}
        )
    assert (catalog.identity, catalog.position) == (NEW, (0, 1))


@pytest.mark.parametrize("owner", [OLD, None])
def test_store_of_another_cluster_is_neither_read_nor_written(tmp_path, owner):
    async def run_test():
        store = SqliteStore(tmp_path / "metadata.sqlite")
        writer = ClusterStore(store, owner, "the file") if owner else store
        await writer.transact(puts={keys.MEMBERS: b"[]"})
        before, foreign = await store.transact(reads=[keys.CATALOG]), ClusterStore(store, NEW, "f")
        for call in (
            lambda: foreign.transact(puts={keys.MEMBERS: b"other"}),
            lambda: foreign.transact(reads=[keys.MEMBERS]),
            lambda: foreign.read_cached([keys.MEMBERS]),
        ):
            with pytest.raises(
                ForeignClusterError, match="cluster_id=old" if owner else r"0\.2\.0"
            ):
                await call()
        assert await store.transact(reads=[keys.CATALOG]) == before
        await store.close()

    asyncio.run(run_test())


def test_store_of_the_previous_release_is_labeled_by_the_first_write(tmp_path):
    async def run_test():
        store = SqliteStore(tmp_path / "metadata.sqlite")
        await store.transact(puts={keys.MEMBERS: b"[]"})
        result = await ClusterStore(store, UPGRADED, "the file").transact(
            puts={"key": b"value"}, reads=[keys.CATALOG]
        )
        assert result.succeeded
        assert result.records[keys.CLUSTER_ID].value == b"upgraded"
        await store.close()

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("epoch", "records", "is_foreign"),
    [
        (1, {"head": Record(b"2", 9), "members": Record(b"a", 2)}, False),
        (1, {"head": Record(b"1", 5)}, False),
        (0, {"head": Record(b"7", 50)}, False),
        (1, {"head": Record(b"7", 50)}, True),
        (1, {"head": Record(b"other", 9)}, True),
        (1, {"members": Record(b"a", 3)}, True),
        (1, {"other-head": Record(b"1", 5)}, True),
    ],
)
def test_unlabeled_catalog_must_be_an_earlier_state_of_the_current_one(epoch, records, is_foreign):
    def create_update(epoch, records):
        revision = max(record.revision for record in records.values())
        return CatalogUpdate(position=(epoch, revision), after_revision=0, records=records)

    current = create_update(1, {"head": Record(b"2", 9), "members": Record(b"a", 2)})
    assert (find_catalog_conflict(create_update(epoch, records), current) is not None) == is_foreign
