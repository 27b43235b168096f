"""`cluster up`, `down` and `mark-stale` complete when they are run again after an interruption."""

import itertools
import os
import shutil
import subprocess
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import psutil
import pytest

from refbank.deployment.processes import NodeProcess
from refbank.server.rejoin.state import StateFile

pytestmark = pytest.mark.timeout(900)


def interrupt_command(cli, arguments, owner, name, call_count):
    """Interrupt after `call_count` calls of `owner.name`. False if the command ended earlier."""
    function, calls = getattr(owner, name), []

    def call_and_interrupt(*parameters):
        calls.append(function(*parameters))
        if len(calls) == call_count:
            raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(owner, name, call_and_interrupt)
        result = cli.run_command("cluster", *arguments)
    is_interrupted = len(calls) >= call_count
    assert (result.exit_code != 0) == is_interrupted, result.error_output
    return is_interrupted


def test_up_down_and_mark_stale_complete_after_an_interruption_at_each_step(cli, create_rows):
    up, directory = ("up", "--node-count", 2), Path("refbank-cluster/nodes/node-1/data")
    mark_stale = ("mark-stale", "-c", directory.with_name("node.toml"))
    np.save("rows.npy", create_rows(20, 0))

    def read_progress():
        return StateFile(directory, "node-1", has_marker=False).state.progress

    try:
        for call_count in itertools.count(1):
            assert interrupt_command(cli, up, os, "fsync", call_count)
            if Path("refbank-cluster/cluster.toml").exists():
                break
        assert [interrupt_command(cli, up, NodeProcess, "start", 1) for _ in range(3)] == [1, 1, 0]
        cli.read_text("part-type", "create", "door", "--dimension", 16)
        cli.read_text("contribute", "door", "rows.npy")

        assert interrupt_command(cli, ["down"], NodeProcess, "request_stop", 1)
        assert interrupt_command(cli, ["down"], NodeProcess, "wait_until_stopped", 1)
        cli.read_text("cluster", "down")
        assert cli.read_json("cluster", "down") == {"stopped_node_ids": []}

        shutil.copytree(directory, "snapshot")
        call_count, is_interrupted = 0, True
        while is_interrupted:
            shutil.copytree("snapshot", directory, dirs_exist_ok=True)
            assert read_progress() is not None
            call_count += 1
            is_interrupted = interrupt_command(cli, mark_stale, os, "fsync", call_count)
            cli.read_text("cluster", *mark_stale)
            assert read_progress() is None
        assert call_count > 1

        cli.read_text("cluster", *up)
        assert cli.read_json("score", "door", "rows.npy")["distances"] == [0] * 20
    finally:
        cli.run_command("cluster", "down")


def test_the_search_for_a_node_reads_only_the_command_lines_of_session_leaders(monkeypatch):
    process_ids = []
    monkeypatch.setattr(psutil.Process, "cmdline", lambda p: process_ids.append(p.pid) or [])
    options = {"args": ["cat"], "stdin": subprocess.PIPE}
    with (
        subprocess.Popen(**options, start_new_session=True) as leader,
        subprocess.Popen(**options, process_group=0) as other,
    ):
        NodeProcess(Mock(), Mock()).attach()
    assert leader.pid in process_ids and other.pid not in process_ids
