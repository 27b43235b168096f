"""Commands write to pipes and to standard output, and read without a quorum."""

import io
import subprocess
import sys
import uuid
from pathlib import Path

import numpy as np
import pytest

from refbank import Client
from refbank.errors import UnavailableError


@pytest.fixture
def part_type(admin_cli, admin_client, create_rows):
    admin_client.create_part_type(name := f"door-{uuid.uuid4().hex[:8]}", 16, 100)
    np.save("rows.npy", create_rows(20, 0))
    admin_cli.read_text("contribute", name, "rows.npy")
    return name


@pytest.mark.parametrize("is_pipe", [True, False])
def test_standard_output_receives_only_the_array(part_type, admin_cli, is_pipe):
    for arguments in (["export", part_type], ["score", part_type, "rows.npy", "--output"]):
        admin_cli.read_text(*arguments, "expected.npy")
        np.save(expected := io.BytesIO(), np.load("expected.npy"))
        command = [sys.executable, "-m", "refbank", *arguments, "/dev/stdout"]
        with Path("actual.npy").open("wb") as file:
            output = subprocess.PIPE if is_pipe else file
            result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, check=True)
        assert (result.stdout or Path("actual.npy").read_bytes()) == expected.getvalue()
        assert b"version" in result.stderr.lower()


def test_verify_and_trace_work_without_quorum_reads(part_type, admin_cli, monkeypatch):
    def refuse_request(*_):
        raise UnavailableError("no quorum")

    def trace_without_quorum(*arguments, from_quorum=True):
        return refuse_request() if from_quorum else trace_vector(*arguments, from_quorum=False)

    trace_vector = Client.trace_vector
    monkeypatch.setattr(Client, "list_manifests", refuse_request)
    monkeypatch.setattr(Client, "trace_vector", trace_without_quorum)
    assert "PASS  shards" in admin_cli.read_text("verify", part_type, "--version", 1)
    arguments = ("contributions", "trace", part_type, 5)
    assert "--no-from-quorum" in admin_cli.read_error(*arguments)
    assert admin_cli.read_json(*arguments, "--no-from-quorum")["receipt"]["row_count"] == 20


def test_verify_accepts_a_retired_part_type_and_a_reused_name(part_type, admin_cli, admin_client):
    admin_client.retire_part_type(part_type)
    assert "PASS  shards" in admin_cli.read_text("verify", part_type, "--version", 1)
    admin_client.delete_part_type(part_type)
    admin_client.create_part_type(part_type, 16, 100)
    admin_cli.read_text("contribute", part_type, "rows.npy")
    assert "PASS  shards" in admin_cli.read_text("verify", part_type, "--version", 2)
    admin_client.resize_part_type(part_type, 10)
    assert "PASS  shards" not in admin_cli.read_text("verify", part_type, "--version", 2)


def test_csv_conversion_skips_a_pandas_header_after_a_separator_line(cli):
    Path("bank.csv").write_text("sep=,\n0,1,2\n0.5,1.5,2.5\n")
    assert "skiprows=2" in cli.read_error("contribute", "door", "bank.csv")
