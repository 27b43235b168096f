"""One call scores on one version, which is never below one that its client has returned."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import numpy as np
import pytest

from refbank.client.calls.ledger import LedgerCalls
from refbank.errors import UnavailableError
from refbank.protocol.messages import PartType, Route
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.remote import scorer as scorer_module
from refbank.scoring.remote.scorer import RemoteScorer


@pytest.fixture
def scorer(monkeypatch):
    monkeypatch.setattr(scorer_module, "_REQUEST_PATCH_COUNT", 1)
    return RemoteScorer(MagicMock(), "p", None)


def set_answers(scorer, *answers):
    """Each answer is a (version, digest), or a function that returns one. Return the queries."""
    queries = []

    async def answer_query(patches, query, *_):
        answer = answers[len(queries)]
        queries.append(query)
        return ScoreResult(*(answer() if callable(answer) else answer), np.ones(1), np.ones(1))

    scorer._score_once = answer_query
    return queries


async def score_batches(scorer, batch_count=1, version=None):
    patches = np.zeros((batch_count, 4), np.float32)
    return (await scorer.score_patches(patches, ScoreQuery(version=version), 60.0, None)).version


async def test_request_carries_the_highest_version_so_far(scorer):
    queries = set_answers(scorer, (5, "five"), (2, "two"), (5, "five"))
    assert [await score_batches(scorer, version=v) for v in (None, 2, None)] == [5, 2, 5]
    assert queries[2] == ScoreQuery(min_version=5, digest="five")


async def test_call_is_repeated_if_a_concurrent_one_has_returned_a_newer_version(scorer):
    def answer_late():
        scorer.raise_floor(6, "six")
        return 5, "five"

    set_answers(scorer, answer_late, (6, "six"))
    assert await score_batches(scorer) == 6


async def test_later_batches_name_the_version_of_the_first(scorer):
    queries = set_answers(scorer, (5, "five"), (5, "five"))
    await score_batches(scorer, 2)
    assert queries == [ScoreQuery(), ScoreQuery(version=5, digest="five")]


async def test_batches_with_different_digests_are_refused(scorer):
    set_answers(scorer, (5, "five"), (5, "fork"))
    with pytest.raises(UnavailableError, match="conflicting digests"):
        await score_batches(scorer, 2)


async def test_other_digest_for_the_version_of_the_floor_is_refused(scorer):
    set_answers(scorer, (5, "five"), (5, "fork"))
    await score_batches(scorer)
    with pytest.raises(UnavailableError, match="conflicting digests"):
        await score_batches(scorer)


async def test_waiting_for_a_publication_raises_the_floor():
    calls = LedgerCalls(Mock(), None)
    calls._request_ledger = AsyncMock(return_value=SimpleNamespace(get_event_version=lambda _: 7))
    calls.get_manifest = AsyncMock(return_value=SimpleNamespace(digest="seven"))
    stable = SimpleNamespace(part_type="p", name="stable", version=5, digest="five")
    calls._request = AsyncMock(return_value=stable)
    await calls.wait_until_published(SimpleNamespace(part_type="p", contribution_id="c"))
    assert await calls.get_floor("p") == (7, "seven")
    assert await calls.get_floor("p", "stable") == (5, "five")


@pytest.mark.parametrize("event", ["published", "retracted"])
async def test_a_wait_outlasts_an_outage_that_begins_after_its_version(event):
    async def get_manifest(part_type, version, timeout_seconds=30):
        if timeout_seconds < 60:
            raise UnavailableError("no quorum")
        return SimpleNamespace(digest="seven")

    calls = LedgerCalls(Mock(), None)
    calls._request_ledger = AsyncMock(return_value=SimpleNamespace(get_event_version=lambda _: 7))
    calls.get_manifest, calls.get_channel = get_manifest, AsyncMock()
    if event == "published":
        receipt = SimpleNamespace(part_type="p", contribution_id="c")
        assert await calls.wait_until_published(receipt, 900) == 7
    else:
        assert await calls.wait_until_retracted("p", "c", 900) == 7


def create_overtaken_answer(scorer, version):
    def answer_late():
        scorer.raise_floor(version + 1, str(version + 1))
        return version, str(version)

    return answer_late


async def test_long_call_that_newer_versions_keep_overtaking_fails_promptly(scorer):
    queries = set_answers(scorer, *(create_overtaken_answer(scorer, v) for v in (1, 2, 3)))
    with pytest.raises(UnavailableError, match=r"newer versions.*pass version="):
        await score_batches(scorer, 50)
    assert [query.min_version for query in queries] == [None, 2, 3]


async def test_long_call_with_a_version_is_not_overtaken(scorer):
    set_answers(scorer, *[create_overtaken_answer(scorer, 1)] * 5)
    assert await score_batches(scorer, 5, version=1) == 1


async def test_timeout_of_a_repeated_call_names_the_newer_versions(scorer):
    def refuse_query():
        raise UnavailableError("no node answered")

    set_answers(scorer, create_overtaken_answer(scorer, 1), *[refuse_query] * 100)
    with pytest.raises(UnavailableError, match="newer versions"):
        await scorer.score_patches(np.zeros((1, 4), np.float32), ScoreQuery(), 0.05, None)


async def test_live_part_is_repeated_more_often_than_a_long_call(scorer):
    set_answers(scorer, *(create_overtaken_answer(scorer, v) for v in range(1, 6)), (6, "6"))
    assert await score_batches(scorer) == 6


async def refresh_route(scorer, version, age_seconds=0.0):
    fields = {"extractor_id": None, "epsilon": 0.0, "shard_count": 1, "group": "main"}
    route = Route(
        part_type=PartType(name="p", dimension=4, capacity=10, **fields),
        version=version,
        digest=str(version),
        replicas=(),
        has_quorum=True,
        age_seconds=age_seconds,
    )
    scorer._connection.request_once = AsyncMock(return_value=({}, msgspec.json.encode(route)))
    await scorer._refresh_route()


async def test_head_of_a_rolled_back_quorum_does_not_confirm_a_lost_version(scorer):
    await refresh_route(scorer, 7)
    confirmation = scorer.confirmation
    scorer.raise_floor(7, "7")
    await refresh_route(scorer, 2)
    assert scorer.confirmation == confirmation


async def test_confirmation_is_discarded_once_its_head_is_known_to_be_rolled_back(scorer):
    await refresh_route(scorer, 2)
    scorer.raise_floor(7, "7")
    await refresh_route(scorer, 2)
    assert scorer.confirmation is None


async def test_head_from_before_the_floor_was_raised_is_a_confirmation(scorer):
    scorer.raise_floor(7, "7")
    await refresh_route(scorer, 6, age_seconds=3600.0)
    assert scorer.confirmation[0] == 6


@pytest.mark.parametrize("is_route_first", [False, True])
async def test_head_below_a_stored_floor_confirms_nothing(scorer, is_route_first):
    """The station starts after a rollback, and the route's confirmation precedes its start."""
    if is_route_first:
        await refresh_route(scorer, 2, age_seconds=2.0)
    scorer.raise_floor(7, "7", is_stored=True)
    if not is_route_first:
        await refresh_route(scorer, 2, age_seconds=2.0)
    assert scorer.confirmation is None
