"""The commands, methods, options and problems that the manual names are those of the product."""

import inspect
import re
from pathlib import Path

import typer

from refbank import Client, Station
from refbank.cli.main import COMMANDS, create_application

ROOT_DIRECTORY = Path(__file__).parents[1]


def read_page(name):
    return (ROOT_DIRECTORY / "docs" / name).read_text("utf-8")


def list_unknown_words(words):
    """Return the subcommand or the options in `words` that `refbank` does not have."""
    command = typer.main.get_command(create_application(words[0]))
    while words and not words[0].startswith("-") and hasattr(command, "commands"):
        if words[0] not in command.commands:
            return words[:1]
        command, words = command.commands[words[0]], words[1:]
    options = {name for item in command.params for name in item.opts + item.secondary_opts}
    return [word for word in words if word.startswith("--") and word not in options | {"--help"}]


def test_every_command_line_in_the_manual_has_a_known_command_and_known_options():
    pattern = re.compile(r"`refbank ([^`]+)`|^refbank ([a-z][^#\n|&;]*)", re.MULTILINE)
    lines = {
        inline or line
        for path in (ROOT_DIRECTORY / "docs").glob("*.md")
        for block in re.findall(r"```sh\n.*?```|```.*?```|`[^`]+`", read_page(path.name), re.DOTALL)
        for inline, line in pattern.findall(block)
    }
    assert len(lines) > 50
    assert {line: words for line in lines if (words := list_unknown_words(line.split()))} == {}


def test_the_command_line_page_names_every_command():
    assert [name for name in COMMANDS if f"`{name}`" not in read_page("cli.md")] == []


def test_every_client_method_in_the_index_has_a_docstring():
    index = read_page("client.md").partition("## Client")[2].partition("###")[0]
    names = re.findall(r"`(\w+)`", index)
    assert len(names) > 50
    assert [name for name in names if not getattr(Client, name).__doc__] == []


def test_every_station_option_is_listed():
    parameters = inspect.signature(Station).parameters.values()
    options = {item.name for item in parameters if item.default is not item.empty} - {"clock"}
    table = read_page("client.md").partition("## Station")[2].partition("## Client")[0]
    assert set(re.findall(r"^\| `(\w+)` \|", table, re.MULTILINE)) == options


def test_every_problem_kind_is_listed():
    listed = set(re.findall(r"`(\w+)`", read_page("monitoring.md")))
    kinds = {
        kind
        for path in (ROOT_DIRECTORY / "src/refbank/server").rglob("*.py")
        for kind in re.findall(r'\bProblem\(\s*(?:kind=)?"(\w+)"', path.read_text("utf-8"))
    }
    assert len(kinds) > 40
    assert kinds - listed == set()
