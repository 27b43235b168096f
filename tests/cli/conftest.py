import json
from dataclasses import dataclass

import pytest

from refbank.cli.main import main


@dataclass(frozen=True)
class Result:
    exit_code: int
    output: str
    error_output: str

    def get_error_line(self):
        assert (self.exit_code, self.output) == (1, "")
        (line,) = self.error_output.splitlines()
        assert line.startswith("error: ")
        return line


class CommandLine:
    """Runs `refbank` in this process."""

    def __init__(self, capsys):
        self._capsys = capsys

    def run_command(self, *arguments):
        with pytest.raises(SystemExit) as exit_info:
            main([str(argument) for argument in arguments])
        return Result(exit_info.value.code or 0, *self._capsys.readouterr())

    def read_text(self, *arguments):
        result = self.run_command(*arguments)
        assert result.exit_code == 0, result.error_output
        return result.output

    def read_json(self, *arguments):
        return json.loads(self.read_text(*arguments, "--json"))

    def read_error(self, *arguments):
        return self.run_command(*arguments).get_error_line()


@pytest.fixture
def cli(capsys, tmp_path, monkeypatch):
    """A command line in an empty working directory, with no client configuration."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("REFBANK_CONFIG", raising=False)
    return CommandLine(capsys)


@pytest.fixture
def admin_cli(cli, shared_cluster, monkeypatch):
    monkeypatch.setenv("REFBANK_CONFIG", str(shared_cluster.client_config_path))
    return cli
