import os
import signal
import time

import pytest

from refbank import Client
from refbank.errors import NotFoundError, UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.scores import ScoreQuery
from refbank.replication.version_selection import Candidate, select_version
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

PINNED, HEAD = Candidate(2, "pinned", True), Candidate(5, "head", True)
DRAFT, OTHER_DRAFT = Candidate(6, "draft", False), Candidate(6, "other draft", False)


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ({}, HEAD),
        ({"min_version": 2, "digest": "pinned"}, HEAD),
        ({"version": 2, "min_version": 5}, PINNED),
        ({"version": 3}, None),
        ({"version": 6}, None),
        ({"min_version": 6}, None),
        ({"min_version": 6, "digest": "a third draft"}, None),
        ({"min_version": 6, "digest": "draft"}, DRAFT),
        ({"version": 6, "digest": "other draft"}, OTHER_DRAFT),
        ({"digest": "draft"}, DRAFT),
        ({"version": 5, "digest": "draft"}, HEAD),
        ({"min_version": 7, "digest": "draft"}, None),
    ],
    ids=str,
)
def test_draft_answers_only_a_query_that_names_it(query, expected):
    assert select_version([DRAFT, PINNED, OTHER_DRAFT, HEAD], ScoreQuery(**query), 5) == expected


def test_old_version_does_not_replace_a_head_that_lacks_a_shard():
    assert select_version([PINNED], ScoreQuery(), 5) is None


def test_node_without_a_head_answers_only_for_a_named_version():
    assert select_version([PINNED], ScoreQuery(), None) is None
    assert select_version([PINNED], ScoreQuery(version=2), None) == PINNED
    assert select_version([PINNED, DRAFT], ScoreQuery(digest="draft"), None) == DRAFT
    assert select_version([PINNED], ScoreQuery(min_version=3, digest="pinned"), None) is None


def test_staged_draft_is_not_served_before_its_commit(tmp_path, create_rows):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    with LocalCluster(
        tmp_path / "cluster", 1, scoring_node_count=1, environment=environment
    ) as cluster:
        client, rows = cluster.create_client(), create_rows(20, 0)
        client.create_part_type("p", 16, 100)
        client.wait_until_published(
            client.submit_contribution("p", rows[:10], station_id="s", sequence=1)
        )
        while client.get_status().part_types[0].live_replica_count < 2:
            time.sleep(0.05)
        with Client(cluster.endpoints[1:], cluster.admin_token) as replica_client:
            (tmp_path / "publish-after-staging.stop").touch()
            receipt = client.submit_contribution("p", rows[10:], station_id="s", sequence=2)
            wait_until(lambda: list(tmp_path.glob("*.triggered")))

            # The only storage node has stopped between staging version 2 and committing it.
            result = replica_client.score_patches("p", rows)
            assert result.version == 1 and (result.distances[10:] > 0).all()
            with pytest.raises((UnavailableError, NotFoundError)):
                replica_client.score_patches("p", rows, version=2, timeout_seconds=1)

        os.kill(cluster.get_process_id(0), signal.SIGCONT)
        assert client.wait_until_published(receipt) == 2
        assert not client.score_patches("p", rows).distances.any()
