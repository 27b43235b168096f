"""etcd's directory survives every failure that is no evidence of corruption."""

import asyncio
import contextlib
import json
import shutil
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.errors import InvalidInputError, UnavailableError
from refbank.server.etcd import member as etcd_member
from refbank.server.etcd import version as etcd_version
from refbank.server.etcd.failures import (
    LogPosition,
    classify_exit,
    compute_restart_delay_seconds,
    has_skipped_writes,
    may_discard_directory,
)
from refbank.server.etcd.process import EtcdProcess
from refbank.storage import etcd_revisions
from refbank.storage.etcd_client import EtcdClient
from refbank.storage.etcd_revisions import BARRIER, RevisionCheck


def format_line(level, message, **fields):
    stack = "go.etcd.io/etcd/wal.Open\ngo.etcd.io/bbolt.Open"
    record = {"level": level, "msg": message, "stacktrace": stack, **fields}
    return json.dumps(record, separators=(",", ":"))


DOWNGRADE = format_line(
    "fatal", "invalid downgrade; server version is lower than determined cluster version"
)
RUNTIME_PANIC = ["panic: runtime error: index out of range [7]", "", "goroutine 9 [running]:"]
STORAGE_FRAME = "go.etcd.io/bbolt.(*Cursor).search(0xc0)"


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ([DOWNGRADE], "version"),
        (["flag provided but not defined: -pre-vote"], "version"),
        ([format_line("panic", "failed to open database", error="invalid database")], "corruption"),
        ([format_line("fatal", "failed to read WAL", error="walpb: crc mismatch")], "corruption"),
        ([*RUNTIME_PANIC, STORAGE_FRAME], "corruption"),
        (
            [format_line("panic", "failed to open database", error="permission denied")],
            "environment",
        ),
        (["panic: wal: write: no space left on device", "", STORAGE_FRAME], "environment"),
        ([*RUNTIME_PANIC, "net/http.serve()", "goroutine 2 [select]:", STORAGE_FRAME], "unknown"),
        ([format_line("error", "unexpected EOF"), format_line("fatal", "bad key")], "unknown"),
        ([format_line("error", "failed to read from a peer", error="unexpected EOF")], "unknown"),
        ([], "unknown"),
    ],
)
def test_exits_are_classified(lines, expected):
    assert classify_exit(False, lines).cause == expected
    assert classify_exit(True, lines).cause == "signal"


def test_only_corruption_condemns_a_directory_with_votes():
    causes = ["signal", "environment", "version", "corruption", "unknown"]
    for holds_votes, expected in ((True, ["corruption"]), (False, ["corruption", "unknown"])):
        assert [c for c in causes if may_discard_directory(c, holds_votes=holds_votes)] == expected


@pytest.mark.parametrize(
    ("after", "expected"),
    [
        pytest.param(LogPosition(20, 5), True, id="it skips the writes"),
        pytest.param(LogPosition(20, 9), False, id="it keeps up"),
        pytest.param(LogPosition(19, 5), False, id="it has yet to reach the writes"),
        pytest.param(LogPosition(10, 5), False, id="it is stalled"),
    ],
)
def test_only_a_skipped_write_is_evidence_against_a_running_member(after, expected):
    assert has_skipped_writes(LogPosition(10, 5), LogPosition(20, 9), after) == expected
    assert not has_skipped_writes(LogPosition(10, 5), LogPosition(20, 5), after)


async def test_a_member_that_is_too_slow_to_answer_keeps_its_vote(create_cluster, monkeypatch):
    """It follows the log, but each of its own transactions times out, as on a slow disk."""
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 0.2)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, _ = cluster.nodes
        members, post_request = (
            set(map(str, await cluster.list_etcd_members(other))),
            EtcdProcess.post_request,
        )
        member, timeout_count = node.rejoin._etcd_member, 0

        async def post_slowly(etcd, path, *arguments):
            nonlocal timeout_count
            response = await post_request(etcd, path, *arguments)
            if etcd is member._etcd and path == "kv/txn":
                timeout_count += 1
                raise UnavailableError("timeout")
            return response

        with monkeypatch.context() as patch:
            patch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 0.5)
            patch.setattr(EtcdProcess, "post_request", post_slowly)
            node.find_etcd().kill()  # The restarted process gets the short timeout.
            await cluster.wait_until(lambda: timeout_count > 60 or node.repair_count)
        assert node.repair_count == 0
        assert set(map(str, await cluster.list_etcd_members(other))) == members
        await cluster.wait_until_admitted(node)


async def test_a_slow_node_gives_up_the_leadership(create_cluster):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)

        async def is_leader(node):
            status = await node.rejoin._etcd_member._etcd.post_request("maintenance/status", {})
            return status.get("leader") == status["header"]["member_id"]

        for successor in cluster.nodes[:2]:
            peers = Mock(
                is_slow=lambda _: True, list_preferred=Mock(return_value=[successor.config.member])
            )
            async with asyncio.timeout(120):
                while not await is_leader(successor):
                    for node in cluster.nodes:
                        await node.rejoin.yield_leadership(peers)


@pytest.mark.parametrize("has_revision_after_barrier", [True, False])
async def test_a_lagging_member_is_not_reported_as_corrupt(has_revision_after_barrier):
    async def post_request(endpoint, path, body):
        if BARRIER not in body["success"] or not has_revision_after_barrier:
            raise UnavailableError("mvcc: required revision is a future revision")
        return {
            "responses": [{}, {"response_range": {"kvs": [{"key": "aw==", "mod_revision": 7}]}}]
        }

    client = EtcdClient(lambda: ["source", "lagging"], None)
    client.post_request = post_request
    expectation = pytest.raises(UnavailableError, match="corrupt")
    with contextlib.nullcontext() if has_revision_after_barrier else expectation:
        await RevisionCheck(client).confirm_revisions("source", ["k"], 7, {"k": 7})


async def test_few_calls_wait_for_a_member_that_has_long_confirmed_nothing(monkeypatch):
    clock, client = Mock(now=0.0), Mock(call_other_member=AsyncMock(side_effect=TimeoutError))
    monkeypatch.setattr(etcd_revisions, "time", Mock(monotonic=lambda: clock.now))
    check = RevisionCheck(client)

    async def count_checks(seconds):
        client.call_other_member.reset_mock()
        for _ in range(10 * seconds):
            clock.now += 0.1
            await check.confirm_revisions("source", ["k"], 7, {"k": clock.now})
        return client.call_other_member.call_count

    assert await count_checks(4) == 40
    await count_checks(2)
    assert 3 <= await count_checks(10) <= 5
    client.call_other_member.side_effect = None
    await count_checks(3)
    assert await count_checks(1) == 10


def test_restarts_back_off_up_to_a_limit():
    delays = [compute_restart_delay_seconds(count) for count in (0, 1, 2, 10**6)]
    assert delays == [0.3, 0.6, 1.2, 10.0]


def install_program(node, directory, version, command):
    path = directory / "etcd"
    path.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}" && exit\n{command}\n'
    )
    path.chmod(0o700)
    node.config = msgspec.structs.replace(node.config, etcd_program=str(path))


def list_failures(node):
    return [p.message for p in node.rejoin.list_etcd_problems() if p.kind == "etcd_failing"]


async def test_a_failing_program_costs_no_directory(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 0.5)
    restart_counts = []
    monkeypatch.setattr(
        etcd_member, "compute_restart_delay_seconds", lambda n: restart_counts.append(n) or 0.01
    )
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node = cluster.nodes[0]
        values = await cluster.write_values(node, "committed")
        members = set(map(str, await cluster.list_etcd_members(node)))
        major, minor = etcd_version.read_program_version(node.config)
        await cluster.wait_until(
            lambda: etcd_version.read_cluster_version(node.directory / "etcd") == (major, minor)
        )
        version, run_etcd = f"{major}.{minor}.0", f'exec {shutil.which("etcd")} "$@"'
        for program, expected in (
            ((version, f"printf '%s' '{DOWNGRADE}'; exit 1"), "invalid downgrade"),
            ((version, "echo 'an unforeseen error'; exit 2"), "an unforeseen error"),
            ((f"{major}.{minor + 2}.0", run_etcd), f"install etcd {major}.{minor} or"),
        ):
            await cluster.kill(node)
            install_program(node, tmp_path, *program)
            restart_counts.clear()
            await node.start()
            await cluster.wait_until(lambda: 6 in restart_counts or node.repair_count)
            assert node.repair_count == 0
            (message,) = list_failures(node)
            assert expected in message
        install_program(node, tmp_path, version, run_etcd)
        await cluster.wait_until_admitted(node)
        assert not list_failures(node)
        assert set(map(str, await cluster.list_etcd_members(node))) == members
        await cluster.check_values(values, node)


@pytest.mark.parametrize(("version", "message"), [("3.3.15", "is etcd 3.3"), ("", "gave")])
async def test_a_node_refuses_an_unsupported_program(create_cluster, tmp_path, version, message):
    async with create_cluster(1) as cluster:
        install_program(node := cluster.nodes[0], tmp_path, version, "exit 1")
        with pytest.raises(InvalidInputError, match=f"{message}.*install etcd 3.4 or later"):
            await node.start()
        stack, node._stack = node._stack, None
        await stack.aclose()


def test_etcd_opens_the_data_of_its_own_and_the_previous_release():
    for program_version, cluster_version in (
        ((3, 5), (3, 5)),
        ((3, 5), (3, 4)),
        ((3, 6), None),
        ((3, 5), (3, 0)),
    ):
        etcd_version.check_versions(program_version, cluster_version)
    for program_version in ((3, 4), (3, 7)):
        with pytest.raises(InvalidInputError, match=r"install etcd 3\.5 or 3\.6"):
            etcd_version.check_versions(program_version, (3, 5))
