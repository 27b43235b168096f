"""The `refbank station` commands of a service that has `other_part_types`."""

from pathlib import Path

import pytest

from refbank.errors import InvalidInputError
from refbank.station.database import DATABASE_FILE_NAME, Database
from refbank.station.service.config import read_service_config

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


@pytest.mark.parametrize("command", ["verdicts", "explain A-1", "export-calibration a.zip"])
def test_a_state_directory_with_several_part_types_needs_one_to_be_named(cli, command):
    for name, directory in (
        read_service_config(Path("station.toml")).list_state_directories().items()
    ):
        directory.mkdir(parents=True, exist_ok=True)
        Database(directory / DATABASE_FILE_NAME, name, "s1").close()
    arguments = ("station", *command.split(), "--state-directory", "state")
    assert "one of ['door', 'hood']" in cli.read_error(*arguments)
    if command != "verdicts":
        assert "state/part-types/hood" in cli.read_error(*arguments, "--part-type", "hood")
        assert "part-types" not in cli.read_error(*arguments, "--part-type", "door")


def list_min_patch_counts(value):
    Path("station.toml").write_text(f"{CONFIG}min_patch_count = {value}")
    config = read_service_config(Path("station.toml"))
    return [config.get_station_options(name)["min_patch_count"] for name in ("door", "hood")]


def test_min_patch_count_applies_to_one_part_type():
    assert list_min_patch_counts("380") == [380, None]
    assert list_min_patch_counts("{ hood = 380 }") == [None, 380]
    with pytest.raises(InvalidInputError, match="roof"):
        list_min_patch_counts("{ roof = 380 }")


@pytest.mark.xfail(strict=True, reason="the service cannot know its previous state_directory")
def test_a_new_state_directory_keeps_the_state_of_the_other_part_types():
    directories = read_service_config(Path("station.toml")).list_state_directories()
    Path("station.toml").write_text(CONFIG.replace('"state"', '"state-2"'))
    config = read_service_config(Path("station.toml"))
    assert config.list_state_directories()["hood"] == directories["hood"]
