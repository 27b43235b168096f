"""The entry point. It imports only the module of the command that is run."""

from __future__ import annotations

import gc
import io
import sys
from collections.abc import Callable, Sequence
from importlib import import_module
from pathlib import Path
from typing import Annotated, Any

import typer

from refbank.errors import InvalidInputError, RefbankError
from refbank.release import RELEASE
from refbank.system.paths import check_local_path

# name: ("module:function or Typer group" within this package, summary)
COMMANDS = {
    "demo": ("demo.command:run_demo", "Run the whole main job on a temporary local cluster."),
    "cluster": ("cluster:application", "Start a local cluster, or configure separate machines."),
    "node": ("node:run_node_command", "Run one node."),
    "part-type": ("part_type:application", "Create, configure, retire and delete part types."),
    "extractor": ("extractor:application", "Export a backbone, and turn images into patches."),
    "station": ("station:application", "Serve a station over HTTP, and explain its verdicts."),
    "contribute": ("contribute:contribute_file", "Upload a file of normal vectors."),
    "score": ("score:score_file", "Score the patches in a file."),
    "status": ("status:print_status", "Show the nodes and part types."),
    "versions": ("versions:list_versions", "List a part type's versions."),
    "channel": ("channel:application", "Show, promote and revert what stations inspect on."),
    "export": ("export:export_version", "Write a version's rows to a .npy file."),
    "verify": ("verify:verify_bank", "Recompute a version's digest, ledger and certificate."),
    "contributions": ("contributions:application", "List, trace and retract contributions."),
    "orphans": ("orphans:application", "Restore or discard data that the ledger has lost."),
    "review": ("review:application", "Review held uploads, and near copies of removed rows."),
    "evaluate": ("evaluate:evaluate_version", "Measure detection on a version."),
    "evaluation-set": ("evaluation_set:application", "Add, list and remove labelled parts."),
    "defects": ("defects:application", "List and dismiss the stations' registered defects."),
    "verdicts": ("verdicts:application", "Count and list the verdicts of a part type's stations."),
    "audit": ("audit:list_audit_entries", "List who decided what, when and why."),
    "credential": ("credential:application", "Issue, list and revoke credentials."),
    "simulate": ("simulate:run_simulate_command", "Drive a cluster with a synthetic fleet."),
    "backup": ("backup:run_backup_command", "Copy a cluster's data to a directory or to S3."),
    "restore": ("restore:run_restore_command", "Load a backup into an empty cluster."),
}
# These run nodes, fork, or call `pread` from a kernel.
POSIX_COMMANDS = ("demo", "cluster", "node", "simulate", "verify")


def _skip_command() -> None:
    """Stands in for the commands that are only listed."""


def _print_release(is_requested: bool) -> None:
    if is_requested:
        print(f"refbank {RELEASE}")
        raise typer.Exit


def _read_global_options(
    _version: Annotated[
        bool, typer.Option("--version", callback=_print_release, help="Print the release.")
    ] = False,
) -> None:
    pass


def create_application(command_name: str | None) -> typer.Typer:
    application = typer.Typer(
        name="refbank",
        help="Shared, certified reference banks with exact nearest-neighbor scoring.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    application.callback()(_read_global_options)
    for name, (target, summary) in COMMANDS.items():
        command = _skip_command
        if name == command_name:
            module_name, attribute = target.split(":")
            command = getattr(import_module(f"refbank.cli.{module_name}"), attribute)
        if isinstance(command, typer.Typer):
            application.add_typer(command, name=name, help=summary, no_args_is_help=True)
        else:
            application.command(name, short_help=summary)(command)
    return application


def _require_local_path(parameter: Any) -> None:
    """Check the text of each value that becomes a Path, since the conversion drops a leading ./"""
    convert_value = parameter.process_value

    def process_value(context: object, text: Any) -> object:
        value = convert_value(context, text)
        is_repeated = isinstance(value, list | tuple)
        for item_text, item in (
            zip(text or (), value, strict=False) if is_repeated else [(text, value)]
        ):
            if isinstance(item, Path):
                check_local_path(str(item_text), parameter.opts[0])
        return value

    parameter.process_value = process_value


def _require_local_paths(command: Any) -> None:
    for parameter in command.params:
        _require_local_path(parameter)
    for subcommand in getattr(command, "commands", {}).values():
        _require_local_paths(subcommand)


def _load_command(command_name: str | None) -> Callable[..., object]:
    """Hide the imported modules from the garbage collector, which is slow to scan them."""
    gc.disable()
    try:
        command = typer.main.get_command(create_application(command_name))
        _require_local_paths(command)
        return command
    finally:
        gc.freeze()
        gc.enable()


def _buffer_standard_output() -> None:
    """With PYTHONUNBUFFERED, Python ignores a short write to a full disk. A buffer repeats it."""
    stream = sys.stdout
    is_unbuffered = isinstance(getattr(stream, "buffer", None), io.FileIO)
    if is_unbuffered and id(stream) == id(sys.__stdout__):
        sys.stdout = open(stream.fileno(), "w", 1, stream.encoding, closefd=False)  # noqa: SIM115


def main(arguments: Sequence[str] | None = None) -> None:
    arguments = sys.argv[1:] if arguments is None else arguments
    command_name = next((argument for argument in arguments if argument in COMMANDS), None)
    _buffer_standard_output()
    if isinstance(sys.stdout, io.TextIOWrapper):
        # The code page of a pipe on Windows lacks most characters.
        encoding = "utf-8" if sys.platform == "win32" else None
        sys.stdout.reconfigure(encoding=encoding, errors="backslashreplace")
    try:
        if sys.platform == "win32" and command_name in POSIX_COMMANDS:
            raise InvalidInputError(
                f"`refbank {command_name}` does not run on Windows; run it on Linux. Stations, "
                "clients and the commands that call a cluster run on both"
            )
        _load_command(command_name)(arguments, prog_name="refbank")
    except (RefbankError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
    except UnicodeEncodeError as error:
        print(f"error: {error.object!a:.200} is not valid {error.encoding} text", file=sys.stderr)
        sys.exit(1)
