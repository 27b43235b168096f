"""A URL or host:path is refused, since it would otherwise become the name of a local file."""

from pathlib import Path

import pytest

from refbank.errors import InvalidInputError
from refbank.system.paths import check_local_path


@pytest.mark.parametrize(
    "text",
    [
        "gs://bucket/refbank",
        "file:///backups",
        "nas:/backups",
        "nas:backups",
        "nas01:",
        "operator@10.0.0.11:24/refbank",
        "10.0.0.11:9000/bucket",
        "[fd00::1]:/backups",
        r"\\nas\backups",
        r"D:\backups",
    ],
)
def test_a_remote_target_is_refused(cli, text):
    assert f"{text!r} is a URL or a path on another machine" in cli.read_error("backup", text)
    assert list(Path().iterdir()) == []


@pytest.mark.parametrize(
    "arguments",
    [
        ("restore", "gs://bucket"),
        ("restore", "backup", "--old-data-directory", "a", "--old-data-directory", "s3://bucket"),
        ("export", "door", "s3://bucket"),
        ("credential", "create", "s1", "-o", "s3://bucket"),
        ("cluster", "init", "--directory", "s3://bucket"),
        ("station", "export-calibration", "s3://bucket"),
        ("verify", "door", "--cache-directory", "s3://bucket"),
        ("status", "--config", "s3://bucket"),
    ],
)
def test_every_command_refuses_a_url(cli, arguments):
    assert "://bucket' is a URL" in cli.read_error(*arguments)
    assert list(Path().iterdir()) == []


def test_a_url_is_refused_in_the_environment_and_in_a_configuration_file(cli, monkeypatch):
    monkeypatch.setenv("REFBANK_CONFIG", "https://user:secret@host/client.toml")
    assert "'https://host/client.toml' is a URL" in cli.read_error("status")
    Path("client.toml").write_text('endpoints = []\ntoken = ""\nca_certificate = "s3://bucket"')
    error = cli.read_error("status", "-c", "client.toml")
    assert "is a URL" in error and "ca_certificate" in error


@pytest.mark.parametrize(
    "text", ["./nas:backups", "/nas:/a", "a/b:c", "backup-2030-01-01T10:30:00"]
)
def test_a_local_name_may_contain_a_colon(cli, text):
    assert "missing or corrupt" in cli.read_error("restore", text)


def test_windows_accepts_drives_and_shares(monkeypatch):
    monkeypatch.setattr("sys.platform", "win32")
    for text in (r"D:\backups", "D:/backups", r"\\nas\backups"):
        check_local_path(text, "directory")
    with pytest.raises(InvalidInputError, match="directory='s3://bucket'"):
        check_local_path("s3://bucket", "directory")
