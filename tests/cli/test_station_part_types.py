"""The `refbank station` commands of a service that has `other_part_types`."""

from pathlib import Path

import pytest

CONFIG = """
client_config = "client.toml"
part_type = "door"
station_id = "s1"
state_directory = "state"
other_part_types = ["hood"]
"""


@pytest.fixture(autouse=True)
def write_config(cli):
    Path("station.toml").write_text(CONFIG)


@pytest.mark.parametrize("options", [(), ("--part-type", "roof")])
@pytest.mark.parametrize(
    "command", ["verdicts", "explain A-1", "export-calibration a.zip", "import-calibration a.zip"]
)
def test_no_part_type_is_the_default(cli, command, options):
    assert "one of ['door', 'hood']" in cli.read_error("station", *command.split(), *options)


@pytest.mark.parametrize("command", ["verdicts", "explain A-1", "export-calibration a.zip"])
def test_a_command_reads_the_directory_of_its_part_type(cli, command):
    arguments = ("station", *command.split(), "--part-type", "hood")
    assert "state/part-types/hood" in cli.read_error(*arguments)
    assert "excludes --part-type" in cli.read_error(*arguments, "--state-directory", "state")
