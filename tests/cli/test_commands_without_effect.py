"""A command that adds or removes nothing does not report success."""

import json
import subprocess
import sys

import numpy as np
import pytest

from refbank import errors
from refbank.testing import LocalCluster


def test_contributing_a_retracted_file_fails(admin_cli, empty_part_type, create_rows):
    np.save("rows.npy", create_rows(100, 1))
    (receipt,) = admin_cli.read_json("contribute", empty_part_type, "rows.npy")["receipts"]
    key = receipt["contribution_id"]
    admin_cli.read_text("contributions", "retract", empty_part_type, key, "--reason", "wrong")
    result = admin_cli.run_command("contribute", empty_part_type, "rows.npy", "--json")
    assert (result.exit_code, json.loads(result.output)["removed_ids"]) == (1, [key])


def test_retracting_the_recent_uploads_of_no_held_upload_fails(admin_cli, empty_part_type):
    arguments = "review", "reject", empty_part_type, "--station-id", "p07-s03", "--yes"
    assert "retracts nothing" in admin_cli.read_error(*arguments, "--retract-recent")


def test_a_restored_cluster_refuses_a_mistaken_id_but_not_a_lost_one(cli, tmp_path, create_rows):
    with LocalCluster(tmp_path / "first", 1) as cluster:
        client, rows = cluster.create_client(), create_rows(100, 1)
        for name in ("door", "hood"):
            client.create_part_type(name, rows.shape[1])
        receipt = client.submit_contribution("door", rows, station_id="s1", sequence=1)
        client.wait_until_published(receipt, 300)
        cli.read_text("backup", "backup", "--config", cluster.client_config_path)
    with LocalCluster(tmp_path / "second", 1) as cluster:
        config, key = ("--config", cluster.client_config_path), receipt.contribution_id
        cli.read_text("restore", "backup", *config)
        command = "contributions", "retract", "--reason", "a crack", *config
        mistyped_id = key[:-1] + "01"[key[-1] == "0"]
        assert f"did you mean {key}" in cli.read_error(*command, "door", mistyped_id)
        assert "part_type='door' has" in cli.read_error(*command, "hood", key)
        assert "unmatched" in cli.read_text(*command, "door", "0" * 32)


def test_a_repeated_request_lists_one_credential(admin_client, monkeypatch):
    secrets = type("Secrets", (), {"token_hex": staticmethod(lambda _: "1234")})
    monkeypatch.setattr("refbank.client.calls.administration.secrets", secrets)
    first, second = (admin_client.create_credential("reader", "repeated") for _ in range(2))
    listed = [item for item in admin_client.list_credentials() if item.subject == "repeated"]
    assert listed == [first.credential] == [second.credential]
    admin_client.revoke_credential(first.credential.credential_id)
    with pytest.raises(errors.ConflictError):
        admin_client.create_credential("reader", "repeated")


def test_a_pattern_where_one_station_is_expected_is_refused(admin_cli, empty_part_type):
    for command in (("verdicts", "counts"), ("contributions", "list")):
        assert "station_id" in admin_cli.read_error(
            *command, empty_part_type, "--station-id", "p01-*"
        )


def test_rows_are_not_called_damaged_for_lack_of_a_descriptor(tmp_path):
    program = f"""
import pathlib, resource, numpy
from refbank.banks.shard_rows import RowReader
from refbank.search import Cancellation
from refbank.storage.blobs import BlobStore
blobs = BlobStore(pathlib.Path({str(tmp_path)!r}))
arguments = [blobs.write([bytes(64)])], numpy.zeros(1, numpy.int64), 4, Cancellation()
RowReader(blobs).read_locations(*arguments)
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
try:
    RowReader(blobs).read_locations(*arguments)
except Exception as error:
    print(error)
"""
    assert "Too many open files" in subprocess.check_output(
        [sys.executable, "-c", program], text=True
    )
