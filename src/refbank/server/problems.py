"""Derives the problems that need an operator from the cluster's state. No I/O."""

from __future__ import annotations

import statistics
from collections.abc import Iterable, Iterator, Mapping, Sequence

from refbank.protocol.messages import ClusterStatus, Member, NodeStatus, Problem
from refbank.quorum import compute_majority, is_majority
from refbank.server.admission.backlog_limits import MAX_BACKLOG_AGE_SECONDS
from refbank.server.cluster.orphan_markers import may_hold_orphans
from refbank.server.cluster.peers import NodeState
from refbank.storage.metadata import Record

_MAX_CLOCK_OFFSET_SECONDS = 5.0


def count_tolerated_failures(nodes: Sequence[NodeStatus]) -> int:
    """Return how many more of `nodes` can fail; negative if they have no writable majority."""
    return sum(node.admitted and node.can_write for node in nodes) - compute_majority(len(nodes))


def list_storage_groups(nodes: Iterable[NodeStatus]) -> dict[str, list[NodeStatus]]:
    groups: dict[str, list[NodeStatus]] = {}
    for node in nodes:
        if node.member.group is not None:
            groups.setdefault(node.member.group, []).append(node)
    return groups


def _format_usable_count(nodes: Sequence[NodeStatus]) -> str:
    missing_ids = [node.member.node_id for node in nodes if not (node.admitted and node.can_write)]
    suffix = f" (not {', '.join(missing_ids)})" if missing_ids else ""
    return f"{len(nodes) - len(missing_ids)} of {len(nodes)} nodes are up and can write{suffix}"


def _list_majority_problems(status: ClusterStatus) -> Iterator[Problem]:
    voters = [node for node in status.nodes if node.member.is_voter]
    if not status.has_quorum:
        message = "no majority of voting nodes answers, so uploads and publishing wait"
        yield Problem("no_quorum", "voters", message)
    elif count_tolerated_failures(voters) <= 0:
        message = f"{_format_usable_count(voters)}; one more failure stops uploads and publishing"
        yield Problem("quorum_without_redundancy", "voters", message)
    for group, nodes in list_storage_groups(status.nodes).items():
        count, prefix = count_tolerated_failures(nodes), _format_usable_count(nodes)
        if count < 0:
            message = f"{prefix}, so uploads and publishing wait for this group's part types"
            yield Problem("group_without_majority", group, message)
        elif count == 0:
            message = f"{prefix}; one more failure costs this storage group its majority"
            yield Problem("group_without_redundancy", group, message)


def _list_node_problems(status: ClusterStatus) -> Iterator[Problem]:
    for node in status.nodes:
        node_id = node.member.node_id
        if not node.live:
            yield Problem("node_down", node_id, "it answers no heartbeats; start or replace it")
        elif not node.can_write:
            message = "writes to its data disk fail or stall; free space or replace the disk"
            yield Problem("disk_not_writable", node_id, message)
        elif not node.admitted:
            message = "it counts toward no majority yet; its log says what it waits for"
            yield Problem("node_catching_up", node_id, message)


def _list_replica_problems(status: ClusterStatus) -> Iterator[Problem]:
    for item in status.part_types:
        if item.version > 0 and item.live_replica_count < 2 and not item.part_type.is_retired:
            count = item.live_replica_count
            kind = "shard_without_redundancy" if count else "shard_without_replica"
            message = (
                f"a shard is loaded on {count} live nodes; start or add scoring nodes, or raise "
                "their shard_memory_bytes"
            )
            yield Problem(kind, item.part_type.name, message)


def _list_review_problems(status: ClusterStatus) -> Iterator[Problem]:
    for item in status.part_types:
        if item.held_count:
            subject = (
                "1 upload awaits" if item.held_count == 1 else f"{item.held_count} uploads await"
            )
            message = f"{subject} a review; see `refbank review list`"
            yield Problem("uploads_held", item.part_type.name, message)


def list_late_publications(status: ClusterStatus, now: float) -> Iterator[Problem]:
    for item in status.part_types:
        if (age_seconds := now - (item.oldest_pending_at or now)) > MAX_BACKLOG_AGE_SECONDS:
            message = (
                f"a contribution or retraction has been unpublished for {age_seconds:.0f} s, so "
                "uploads wait; look for failed merges in the logs of storage group "
                f"{item.part_type.group}"
            )
            yield Problem("publication_late", item.part_type.name, message)


def list_unreachable_orphans(
    member: Member, state: NodeState | None, records: Mapping[str, Record]
) -> Iterator[Problem]:
    """`state` is None if `member` is down. `records` has EPOCH and ORPHAN_MARKERS."""
    is_searched = state is not None and state.can_write
    if member.group and not is_searched and may_hold_orphans(records, member.node_id):
        message = (
            "its disk may have the only copy of contributions and retractions that the cluster "
            "has lost; start it, or keep its data directory"
        )
        yield Problem("orphans_unreachable", member.node_id, message)


def list_space_problems(state: NodeState | None) -> Iterator[Problem]:
    if state is not None and state.can_write and state.upload_space_bytes == 0:
        message = "its data disk is at the reserve for removals, so it refuses uploads and records"
        yield Problem("disk_full", state.node_id, f"{message}; enlarge it")


def list_clock_problems(node_id: str, peer_offsets: Sequence[float]) -> Iterator[Problem]:
    """`peer_offsets` say by how much each storage node's clock is ahead of this node's."""
    wrong = [offset for offset in peer_offsets if abs(offset) > _MAX_CLOCK_OFFSET_SECONDS]
    if wrong and not is_majority(1 + len(peer_offsets) - len(wrong), 1 + len(peer_offsets)):
        offset = statistics.median_low(wrong)
        message = (
            f"its clock is {abs(offset):.0f} s {'behind' if offset > 0 else 'ahead of'} those of "
            f"{len(wrong)} of {len(peer_offsets)} other storage nodes; synchronize the clocks"
        )
        yield Problem("clock_offset", node_id, message)


def create_old_release_problem(node_id: str) -> Problem:
    message = "it runs a release before 0.5.0, so it counts as down; upgrade it"
    return Problem("node_down", node_id, message)


def create_missing_report_problem(node_id: str) -> Problem:
    message = (
        "it sent no report, so the problems, load and stations that it knows are missing here; "
        "the cause is unknown, so check that it runs, and read its log"
    )
    return Problem("node_not_reporting", node_id, message)


def list_problems(status: ClusterStatus, reported: Iterable[Problem]) -> tuple[Problem, ...]:
    """Return the problems that follow from `status`, then those that the nodes `reported`.

    Several nodes may report one (kind, subject); the first message is kept.
    """
    problems: dict[tuple[str, str], Problem] = {}
    for problem in (
        *_list_majority_problems(status),
        *_list_node_problems(status),
        *_list_replica_problems(status),
        *_list_review_problems(status),
        *reported,
    ):
        if problem.kind == "node_down":  # A reported one names the cause.
            problems[problem.kind, problem.subject] = problem
        elif problem.kind != "node_not_reporting" or ("node_down", problem.subject) not in problems:
            problems.setdefault((problem.kind, problem.subject), problem)
    return tuple(problems.values())
