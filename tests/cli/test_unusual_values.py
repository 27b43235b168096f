"""No accepted value ends a command in a traceback, and a failed export keeps the old files."""

import errno
import io
import json
import os

import pytest

from refbank import Client, Station, errors
from refbank.cli.main import main
from refbank.cli.output import format_time, print_json

LATIN_1_TEXT = b"Gr\xf6\xdfe".decode(errors="surrogateescape")


@pytest.mark.parametrize("unix_seconds", [1.8e12, -1e15, 1e18, 1e300])
def test_a_time_outside_the_calendar_is_printed_as_a_number(unix_seconds):
    assert format_time(unix_seconds).startswith(repr(unix_seconds))


def test_an_argument_that_is_not_utf_8_is_named(admin_cli, published_bank):
    arguments = "contributions", "retract", "published", published_bank.receipt.contribution_id
    assert "not valid utf-8" in admin_cli.read_error(*arguments, "--reason", LATIN_1_TEXT)


def test_json_output_escapes_a_path_that_is_not_utf_8(capsys):
    print_json({"path": LATIN_1_TEXT})
    assert json.loads(capsys.readouterr().out) == {"path": LATIN_1_TEXT}


def test_an_ascii_locale_gets_escapes(admin_cli, admin_client, monkeypatch):
    admin_client.create_part_type("accented", 4, extractor_id="Größe")
    monkeypatch.setattr("sys.stdout", output := io.TextIOWrapper(io.BytesIO(), "ascii"))
    with pytest.raises(SystemExit, match="0"):
        main(["part-type", "list"])
    output.flush()
    assert rb"Gr\xf6\xdfe" in output.buffer.getvalue()


def test_a_huge_limit_shows_all_verdicts(admin_cli, admin_client, published_bank, tmp_path):
    options = {"station_id": "s1", "state_directory": tmp_path / "state", "scoring": "cluster"}
    with Station(admin_client, "published", **options) as station:
        station.inspect_part(published_bank.rows[:5], part_id="p1")
    arguments = "station", "explain", "p1", "--state-directory", "state"
    assert len(admin_cli.read_json(*arguments, "--limit", 10**20)) == 1


@pytest.mark.parametrize("failure", ["download", "disk"])
def test_a_failed_export_keeps_the_previous_files(
    admin_cli, published_bank, tmp_path, monkeypatch, failure
):
    def fail_download(*_):
        raise errors.UnavailableError("no node answered")

    def fill_disk(array):
        yield b"new"
        if array.ndim == 1:
            raise OSError(errno.ENOSPC, "No space left on device")

    if failure == "download":
        monkeypatch.setattr(Client, "export_vector_ids", fail_download)
    else:
        monkeypatch.setattr("refbank.cli.array_files.encode_array", fill_disk)
    previous = {"rows.npy": b"old rows", "ids.npy": b"old IDs"}
    for name, content in previous.items():
        (tmp_path / name).write_bytes(content)
    admin_cli.read_error("export", "published", "rows.npy", "--vector-ids", "ids.npy")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == previous


def test_a_failing_second_path_of_an_export_keeps_a_mounted_first_file(
    admin_cli, published_bank, tmp_path, monkeypatch
):
    (path := tmp_path / "rows.npy").write_bytes(b"old rows")
    monkeypatch.setattr(os.path, "ismount", lambda target: target == path.resolve())
    admin_cli.read_error("export", "published", "rows.npy", "--vector-ids", "missing/ids.npy")
    assert path.read_bytes() == b"old rows"


def test_an_export_overwrites_a_mounted_file_that_ismount_misses(
    admin_cli, published_bank, tmp_path, monkeypatch
):
    def refuse_rename(*_):
        raise OSError(errno.EBUSY, "Device or resource busy")

    admin_cli.read_json("export", "published", "expected.npy")
    (path := tmp_path / "rows.npy").write_bytes(b"old rows")
    monkeypatch.setattr("refbank.system.files.replace_file", refuse_rename)
    admin_cli.read_json("export", "published", "rows.npy")
    assert path.read_bytes() == (tmp_path / "expected.npy").read_bytes()
    assert path.stat().st_mode & 0o777 == 0o600
    assert sorted(os.listdir(tmp_path)) == ["expected.npy", "rows.npy"]
