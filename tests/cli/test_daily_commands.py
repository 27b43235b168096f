import contextlib
import json
import os
import re
import stat
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from PIL import Image

from refbank import Client, errors
from refbank.cli import contribute, score
from refbank.client.heat_maps import ABOVE_THRESHOLD_COLOR
from refbank.protocol.withdrawals import RowSelection
from refbank.testing.waiting import wait_until


def test_part_type_commands(admin_cli, published_bank):
    arguments = ("part-type", "create", "hood", "--dimension", 8, "--capacity", 50)
    created = admin_cli.read_json(*arguments)
    assert (created["dimension"], created["capacity"]) == (8, 50)
    assert admin_cli.read_json(*arguments) == created
    assert "dimension=8" in admin_cli.read_error("part-type", "create", "hood", "--dimension", 9)
    assert re.search(r"hood +8 +50", admin_cli.read_text("part-type", "list"))

    admin_cli.read_json("part-type", "configure", "published", "--replica-count", 3)
    admin_cli.read_json("part-type", "configure", "published", "--add-site", "main")
    settings = admin_cli.read_json("part-type", "pin", "published", 1)["settings"]
    assert (settings["replica_count"], settings["sites"]) == (3, ["main"])
    assert settings["pinned_versions"] == [1]
    assert "99" in admin_cli.read_error("part-type", "pin", "published", 99)
    assert "p99" in admin_cli.read_error("part-type", "configure", "hood", "--add-site", "p99")
    settings = admin_cli.read_json("part-type", "unpin", "published", 1)["settings"]
    assert settings["pinned_versions"] == []


def test_interrupted_import_resumes_without_duplicates(
    admin_cli, admin_client, empty_part_type, create_rows, monkeypatch
):
    rows = create_rows(950, 0)
    np.save("bank.npy", rows)
    monkeypatch.setattr(contribute, "CHUNK_BYTES", rows[:200].nbytes)
    submit_contribution, receipts, upload_limit = Client.submit_contribution, [], 2

    def submit_until_limit(*arguments, **options):
        if len(receipts) == upload_limit:
            raise errors.UnavailableError("interrupted")
        receipts.append(submit_contribution(*arguments, **options))
        return receipts[-1]

    monkeypatch.setattr(Client, "submit_contribution", submit_until_limit)
    assert "interrupted" in admin_cli.read_error("contribute", empty_part_type, "bank.npy")
    admin_client.wait_until_published(receipts[-1])
    upload_limit = 5
    result = admin_cli.read_json("contribute", empty_part_type, "bank.npy")
    assert [receipt["row_count"] for receipt in result["receipts"]] == [200] * 4 + [150]
    assert admin_cli.read_json("contribute", empty_part_type, "bank.npy") == result

    exported = admin_cli.read_json("export", empty_part_type, "out", "--vector-ids", "ids.npy")
    assert (exported["version"], exported["row_count"]) == (result["version"], 950)
    assert sorted(np.load("out").tolist()) == sorted(rows.tolist())
    np.testing.assert_array_equal(np.load("ids.npy"), np.arange(950))
    manifests = admin_cli.read_json("versions", empty_part_type)
    assert (manifests[0]["digest"], manifests[0]["contribution_count"]) == (exported["digest"], 5)
    assert exported["digest"][:12] in admin_cli.read_text("versions", empty_part_type)


def test_progress_goes_to_the_terminal_and_json_to_the_pipe(
    admin_cli, empty_part_type, create_rows
):
    np.save("bank.npy", create_rows(10, 0))
    controller, terminal = os.openpty()
    command = [sys.executable, "-m", "refbank", "contribute", empty_part_type, "bank.npy", "--json"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=terminal, env=os.environ | {"TERM": "xterm"}
    ) as process:
        os.close(terminal)
        terminal_output = b""
        with contextlib.suppress(OSError):  # Linux reports the end as EIO.
            while chunk := os.read(controller, 2**16):
                terminal_output += chunk
        os.close(controller)
        assert json.load(process.stdout)["version"] == 1
    assert b"Uploading" in terminal_output and b"Merging" in terminal_output


def test_late_invalid_row_stores_nothing(
    admin_cli, empty_part_type, assert_nothing_stored, create_rows, monkeypatch
):
    rows = create_rows(500, 0)
    rows[450, 2] = np.nan
    np.save("bank.npy", rows)
    monkeypatch.setattr(contribute, "CHUNK_BYTES", rows[:200].nbytes)
    error = admin_cli.read_error("contribute", empty_part_type, "bank.npy")
    assert re.search("from row 400.*nan at row 50, column 2", error)
    assert_nothing_stored(empty_part_type)


def test_invalid_array_gives_one_error_line(
    admin_cli, invalid_array, empty_part_type, published_bank, assert_nothing_stored
):
    content, pattern = invalid_array
    if pattern == "npz":  # Only an HTTP body must be a .npy array.
        content, pattern = content[:-1], "corrupt .npz"
    Path("input.npy").write_bytes(content)
    assert re.search(pattern, admin_cli.read_error("contribute", empty_part_type, "input.npy"))
    assert re.search(pattern, admin_cli.read_error("score", "published", "input.npy"))
    assert_nothing_stored(empty_part_type)


def test_missing_things_give_one_error_line(admin_cli, empty_part_type, create_rows):
    np.save("part.npy", create_rows(5, 0))
    for arguments, expected in (
        (("score", "unknown", "part.npy"), "unknown"),
        (("contribute", "unknown", "part.npy"), "unknown"),
        (("score", empty_part_type, "part.npy"), "empty"),
        (("export", empty_part_type, "out.npy"), "empty"),
        (("score", empty_part_type, "absent.npy"), "absent.npy"),
        (("score", "../x", "part.npy"), "not a valid name"),
        (("part-type", "create", "../x"), "not a valid name"),
        (("credential", "create", "../x"), "not a valid name"),
        (("contribute", empty_part_type, "part.npy", "--station-id", "../x"), "not a valid name"),
    ):
        assert expected in admin_cli.read_error(*arguments), arguments
    assert [path.name for path in Path().iterdir()] == ["part.npy"]


def test_array_form_equals_its_float32_rows(
    admin_cli, convert_to_form, published_bank, empty_part_type, create_rows
):
    rows = create_rows(48, 2)
    np.save("rows.npy", rows)
    np.save("form.npy", convert_to_form(rows))
    actual = admin_cli.read_json("score", "published", "form.npy", "--output", "distances.npy")
    expected = admin_cli.read_json("score", "published", "rows.npy")
    assert actual["distances"] == expected["distances"]
    assert actual["vector_ids"] == expected["vector_ids"]
    assert np.load("distances.npy").shape == np.load("form.npy").shape[:-1]
    arguments = ("contribute", empty_part_type, "--no-wait")
    assert admin_cli.read_json(*arguments, "form.npy") == admin_cli.read_json(
        *arguments, "rows.npy"
    )


@pytest.mark.parametrize("top_count", [None, 2])
def test_score_reports_each_part_of_a_batch(
    admin_cli, published_bank, create_rows, monkeypatch, top_count
):
    batch = create_rows(72, 3).reshape(3, 4, 6, 16)
    np.save("batch.npy", batch)
    monkeypatch.setattr(score, "_CHUNK_BYTES", 10 * 16 * 4)
    options = ["--top-count", top_count] if top_count else []
    result = admin_cli.read_json("score", "published", "batch.npy", "--version", 1, *options)
    assert sum(d is not None for d in result["distances"]) == 3 * (top_count or 24)
    for patches, part in zip(batch, result["parts"], strict=True):
        distances = published_bank.compute_distances(patches)
        patch_index = distances.min(axis=1).argmax()
        assert part["score"] == pytest.approx(distances[patch_index].min(), rel=1e-6)
        assert part["patch_index"] == patch_index
        assert part["vector_id"] == distances[patch_index].argmin()
    assert len(admin_cli.read_text("score", "published", "batch.npy").splitlines()) == 4


def test_heat_map_marks_the_defective_patch(admin_cli, published_bank):
    part = published_bank.rows[:24].reshape(4, 6, 16).copy()
    part[1, 4] += 10
    np.save("grid.npy", part)
    np.save("rows.npy", part.reshape(24, 16))
    np.save("batch.npy", np.stack([published_bank.rows[:24].reshape(4, 6, 16), part]))
    arguments = ("score", "published", "--threshold", 1, "--heat-map")
    admin_cli.read_text(*arguments, "grid.png", "grid.npy")
    admin_cli.read_text(*arguments, "rows.png", "rows.npy", "--grid", 4, 6)
    admin_cli.read_text(*arguments, "batch.png", "batch.npy")
    np.save("tokens.npy", np.load("batch.npy").reshape(2, 24, 16))
    admin_cli.read_text(*arguments, "tokens.png", "tokens.npy", "--grid", 4, 6)
    parts = admin_cli.read_json("score", "published", "tokens.npy", "--grid", 4, 6)["parts"]
    assert [part["score"] > 1 for part in parts] == [False, True]
    for name in ("grid.png", "rows.png", "batch-1.png", "tokens-1.png"):
        with Image.open(name) as image:
            pixels = np.asarray(image.resize((6, 4), Image.Resampling.NEAREST))
        assert np.argwhere((pixels == ABOVE_THRESHOLD_COLOR).all(axis=2)).tolist() == [[1, 4]]
    assert "--grid" in admin_cli.read_error(*arguments, "x.png", "rows.npy")
    assert "24 patches" in admin_cli.read_error(*arguments, "x.png", "rows.npy", "--grid", 5, 5)


def test_find_trace_and_retract_a_mistake(admin_cli, empty_part_type, create_rows):
    name, reason = empty_part_type, "[red]scratch[/bold] :smile: \x1b[2J"
    for station_id, rows in (("s1", create_rows(100, 0)), ("s2", create_rows(3, 1) + 20)):
        np.save(f"{station_id}.npy", rows)
        admin_cli.read_text("contribute", name, f"{station_id}.npy", "--station-id", station_id)
    (part,) = admin_cli.read_json("score", name, "s2.npy")["parts"]
    assert part["score"] == 0
    record = admin_cli.read_json("contributions", "trace", name, part["vector_id"])
    assert record["receipt"]["station_id"] == "s2"
    options = ("--sort", "novelty", "--limit", 1)
    assert admin_cli.read_json("contributions", "list", name, *options) == [record]

    contribution_id = record["receipt"]["contribution_id"]
    text = admin_cli.read_text(
        "contributions", "retract", name, contribution_id, "--reason", reason
    )
    assert r"[red]scratch[/bold] :smile: \x1b[2J" in text and "\x1b" not in text
    record = admin_cli.read_json("contributions", "show", name, contribution_id)
    assert (record["retraction"]["reason"], record["retracted_version"]) == (reason, 3)
    assert admin_cli.read_json("score", name, "s2.npy")["parts"][0]["score"] > 50
    arguments, expected = ("score", name, "s2.npy", "--version", 2), [part | {"removed_count": 3}]
    wait_until(lambda: admin_cli.read_json(*arguments)["parts"] == expected)
    assert re.search(
        f"{contribution_id}.*100.0% +yes", admin_cli.read_text("contributions", "list", name)
    )
    assert re.search(r"s2 +1", admin_cli.read_text("contributions", "stations", name))
    result = admin_cli.run_command("contribute", name, "s2.npy", "--station-id", "s2")
    assert "retracted" in result.error_output


def test_a_repeated_contribute_reports_withdrawn_rows(
    admin_cli, shared_cluster, empty_part_type, create_rows
):
    np.save("rows.npy", create_rows(20, 0))
    command = ("contribute", empty_part_type, "rows.npy")
    (receipt,) = admin_cli.read_json(*command)["receipts"]
    assert "withdrawn" not in admin_cli.run_command(*command).error_output
    selection = RowSelection(contribution_id=receipt["contribution_id"], row_indices=(0, 5))
    with shared_cluster.create_client() as client:
        client.withdraw_rows(empty_part_type, [selection], reason="defect")
        client.wait_until_retracted(empty_part_type, selection.contribution_id)
    result = admin_cli.run_command(*command)
    assert result.exit_code == 0
    assert "2 of the 20 rows" in result.error_output and "withdrawn" in result.error_output


def test_status(admin_cli, shared_cluster, published_bank):
    status = admin_cli.read_json("status")
    assert status["has_quorum"]
    assert {node["member"]["url"] for node in status["nodes"]} == set(shared_cluster.endpoints)
    text = admin_cli.read_text("status")
    assert re.search(r"node-3 +up", text) and re.search(r"published +1 +1 +\S+Z +300", text)


def test_credential_lifecycle(admin_cli, empty_part_type, create_rows):
    np.save("rows.npy", create_rows(5, 0))
    result = admin_cli.read_json("credential", "create", "p01-s07")
    path, credential_id = Path(result["client_config"]), result["credential"]["credential_id"]
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert "rb2~" in path.read_text() and "rb2~" not in str(result)
    assert "exists" in admin_cli.read_error("credential", "create", "p01-s07")

    path = path.parent.rename("moved") / path.name
    upload = ("contribute", empty_part_type, "rows.npy", "--no-wait", "--config", path)
    assert "may not contribute" in admin_cli.read_error(*upload, "--station-id", "p01-s08")
    assert admin_cli.read_json(*upload)["receipts"][0]["station_id"] == "p01-s07"
    assert "role='station'" in admin_cli.read_error("credential", "list", "--config", path)
    admin_cli.read_text("credential", "revoke", credential_id)
    assert re.search(
        f"{credential_id} +station +p01-s07 .+yes", admin_cli.read_text("credential", "list")
    )
    assert "revoked" in admin_cli.read_error(*upload)


def test_verify_recomputes_the_certificate(admin_cli, admin_client, create_rows, monkeypatch):
    admin_client.create_part_type("verified", 16, 100)
    for seed in range(2):
        np.save("rows.npy", create_rows(300, seed))
        admin_cli.read_text("contribute", "verified", "rows.npy")
    report = admin_cli.read_json("verify", "verified", "--cache-directory", "cache")
    assert (report["version"], report["passed"]) == (2, True)
    assert {"ledger", "shards", "certificate"} <= {check["name"] for check in report["checks"]}
    for path in Path("cache/verified/blobs").iterdir():
        path.write_bytes(b"corrupt")
    assert admin_cli.read_json("verify", "verified", "--cache-directory", "cache") == report
    assert "PASS  certificate" in admin_cli.read_text("verify", "verified", "--version", 1)

    altered = msgspec.structs.replace(admin_client.get_manifest("verified"), coverage_radius=0.1)
    monkeypatch.setattr(Client, "get_manifest", lambda *_: altered)
    result = admin_cli.run_command("verify", "verified")
    assert result.exit_code == 1 and "FAIL  coverage radius" in result.output
