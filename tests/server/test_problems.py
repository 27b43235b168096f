"""The problems that follow from a cluster's state."""

from types import SimpleNamespace

import msgspec
import pytest

from refbank.protocol.messages import (
    ClusterStatus,
    Credential,
    Member,
    NodeStatus,
    PartTypeStatus,
    Problem,
)
from refbank.server.api.authorization import filter_status
from refbank.server.problems import (
    create_missing_report_problem,
    create_old_release_problem,
    list_late_publications,
    list_problems,
)


def create_status(*, down=(), catching_up=(), full=(), has_quorum=True):
    """Return a cluster of the voting group `a` (a0 to a2) and the group `b` (b0 to b2)."""
    nodes = [
        NodeStatus(
            member=Member(node_id=name, url="", group=name[0], voting=name[0] == "a"),
            live=name not in down,
            admitted=name not in (*down, *catching_up),
            loaded_shards={},
            cpu_seconds=0.0,
            resident_bytes=0,
            can_write=name not in full,
        )
        for name in ("a0", "a1", "a2", "b0", "b1", "b2")
    ]
    return ClusterStatus(has_quorum=has_quorum, nodes=tuple(nodes), part_types=())


@pytest.mark.parametrize(
    ("state", "expected"),
    [
        ({}, []),
        ({"down": ["b0"]}, ["group_without_redundancy b", "node_down b0"]),
        ({"catching_up": ["b0"]}, ["group_without_redundancy b", "node_catching_up b0"]),
        (
            {"down": ["b0"], "full": ["b1"]},
            ["group_without_majority b", "node_down b0", "disk_not_writable b1"],
        ),
        (
            {"down": ["a1"]},
            ["quorum_without_redundancy voters", "group_without_redundancy a", "node_down a1"],
        ),
        ({"has_quorum": False}, ["no_quorum voters"]),
    ],
)
def test_problems_follow_from_the_nodes(state, expected):
    assert [f"{p.kind} {p.subject}" for p in list_problems(create_status(**state), [])] == expected


def test_a_problem_that_several_nodes_report_is_listed_once():
    reported = [Problem("k", "door", "first"), Problem("k", "door", "x"), Problem("k", "lid", "y")]
    assert list_problems(create_status(), reported) == (reported[0], reported[2])


def test_the_status_says_why_a_node_of_an_old_release_is_down():
    problems = list_problems(create_status(down=["b0"]), [create_old_release_problem("b0")])
    (message,) = [problem.message for problem in problems if problem.kind == "node_down"]
    assert "release before 0.5.0" in message


def test_a_majority_problem_names_the_missing_nodes():
    problem, *_ = list_problems(create_status(down=["b0"], full=["b2"]), [])
    assert "1 of 3 nodes are up and can write (not b0, b2)" in problem.message


@pytest.mark.parametrize(("pending_at", "count"), [(None, 0), (700.0, 0), (500.0, 1)])
def test_a_backlog_that_stops_uploads_is_a_problem(pending_at, count):
    item = PartTypeStatus(
        part_type=SimpleNamespace(name="door", group="a"),
        version=0,
        row_count=0,
        coverage_radius=None,
        published_at=None,
        pending_count=0,  # A retraction is not counted.
        oldest_pending_at=pending_at,
        live_replica_count=0,
        parts_per_second=0.0,
        latency_p99_seconds=None,
    )
    status = msgspec.structs.replace(create_status(), part_types=(item,))
    problems = list_late_publications(status, now=1000.0)
    assert [(p.kind, p.subject) for p in problems] == [("publication_late", "door")] * count


def test_a_missing_report_claims_no_cause_and_is_omitted_for_a_node_that_is_down():
    problem = create_missing_report_problem("b0")
    assert "the cause is unknown" in problem.message
    assert problem in list_problems(create_status(), [problem])
    assert problem not in list_problems(create_status(down=["b0"]), [problem])


def test_a_limited_reader_sees_the_problems_of_nodes_and_of_its_part_types():
    visible = [
        Problem("worker_out_of_memory", "a0/door", ""),
        Problem("station_shift", "door/s1", ""),
        Problem("etcd_failing", "a0", ""),
        Problem("peer_link_broken", "a0->a1", ""),
    ]
    hidden = [
        Problem("worker_out_of_memory", "door/lid", ""),
        Problem("station_shift", "lid/door", ""),
    ]
    problems = (*hidden, *visible, Problem("blob_unreadable", "a0", "part-types/lid/blobs/0"))
    status = msgspec.structs.replace(create_status(), problems=problems)
    reader = Credential(credential_id="r", role="reader", subject="r", part_types=("door",))
    *others, unreadable = filter_status(status, reader).problems
    assert others == visible
    assert unreadable.kind == "blob_unreadable" and "lid" not in unreadable.message
