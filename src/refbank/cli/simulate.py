"""`refbank simulate`: drives a running cluster with a synthetic fleet."""

from __future__ import annotations

import importlib.util
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import create_progress, print_fields, print_json
from refbank.errors import InvalidInputError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.simulation.recordings import (
    Recording,
    merge_recordings,
    read_recording,
    write_recording,
)
from refbank.simulation.report import create_report, summarize_report
from refbank.simulation.scenario import Scenario, override_scenario
from refbank.simulation.schedule import get_station_slice
from refbank.simulation.simulation import simulate_fleet
from refbank.simulation.tokens import issue_tokens
from refbank.simulation.uploading import fill_part_types


def _write_report(recording: Recording, output_directory: Path, as_json: bool) -> None:
    report = create_report(recording)
    (output_directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    if importlib.util.find_spec("matplotlib") is None:
        print("no plots: install the `plot` extra", file=sys.stderr)
    else:
        from refbank.simulation.plots import plot_recording

        plot_recording(recording, output_directory / "report.png")
    if as_json:
        print_json(report)
    else:
        print_fields({**summarize_report(report), "report": output_directory})
    if report.violation_count:
        raise typer.Exit(1)


def _read_scenario(path: Path) -> Scenario:
    """Relative feature files are relative to the scenario, like paths in other configurations."""
    scenario = read_config_file(path, Scenario)
    if scenario.normal_file is None or scenario.defective_file is None:
        return scenario
    return msgspec.structs.replace(
        scenario,
        normal_file=str(path.parent / scenario.normal_file),
        defective_file=str(path.parent / scenario.defective_file),
    )


def run_simulate_command(
    recording_paths: Annotated[
        list[Path] | None,
        typer.Argument(metavar="[RECORDING]...", help="Merge these recordings instead of running."),
    ] = None,
    config_path: ConfigOption = DEFAULT_CONFIG,
    scenario_path: Annotated[
        Path | None, typer.Option("--scenario", help="TOML file; the options below override it.")
    ] = None,
    profile: Annotated[
        str | None, typer.Option(help="clustered, overlapping, isotropic or diffuse.")
    ] = None,
    station_count: Annotated[int | None, typer.Option(help="Stations on all machines.")] = None,
    part_type_count: Annotated[int | None, typer.Option(help="Part types.")] = None,
    duration_seconds: Annotated[float | None, typer.Option(help="Measured time.")] = None,
    output_directory: Annotated[
        Path, typer.Option(help="For the report, the plots and the recording.")
    ] = Path("refbank-simulation"),
    process_count: Annotated[int, typer.Option(min=1, help="Load processes here.")] = 2,
    machine_index: Annotated[int, typer.Option(min=0, help="Of this load machine.")] = 0,
    machine_count: Annotated[int, typer.Option(min=1, help="Load machines.")] = 1,
    start_at: Annotated[
        float | None, typer.Option(help="Unix time at which every machine starts measuring.")
    ] = None,
    site: Annotated[str | None, typer.Option(help="Plant of this machine's stations.")] = None,
    token_file: Annotated[
        Path | None,
        typer.Option(help="Give each station its own credential, and keep the tokens here."),
    ] = None,
    fill_only: Annotated[
        bool, typer.Option("--fill-only", help="Only create and fill the part types.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Create and fill the scenario's part types if necessary, then drive them open loop.

    Needs an administrator's credential. Exits with status 1 if an answer or the ledger is wrong.
    """
    if recording_paths:
        recording = merge_recordings([read_recording(path) for path in recording_paths])
        output_directory.mkdir(parents=True, exist_ok=True)
        _write_report(recording, output_directory, as_json)
        return
    scenario = override_scenario(
        _read_scenario(scenario_path) if scenario_path else Scenario(),
        profile=profile,
        station_count=station_count,
        part_type_count=part_type_count,
        duration_seconds=duration_seconds,
    )
    if machine_index >= machine_count:
        raise InvalidInputError(
            f"machine_index={machine_index}; expected less than machine_count={machine_count}"
        )
    if machine_count > 1 and start_at is None and not fill_only:
        raise InvalidInputError(f"machine_count={machine_count} requires --start-at")
    open_client(config_path).close()  # reports a missing or invalid configuration
    config = read_config_file(config_path, ClientConfig)
    config = msgspec.structs.replace(config, site=site or config.site)
    stations = get_station_slice(scenario, machine_index, machine_count)
    tokens = issue_tokens(config, stations, token_file) if token_file else None
    with create_progress() as progress:
        task = progress.add_task("Filling the part types", total=1.0)
        fill_part_types(
            scenario,
            config,
            range(machine_index, scenario.part_type_count, machine_count),
            process_count,
            lambda fraction: progress.update(task, completed=fraction),
        )
        if fill_only:
            return
        output_directory.mkdir(parents=True, exist_ok=True)
        progress.reset(task, description="Scoring", total=scenario.duration_seconds)
        recording = simulate_fleet(
            scenario,
            config,
            process_count=process_count,
            machine_index=machine_index,
            machine_count=machine_count,
            start_at=start_at,
            station_tokens=tokens,
            report_seconds=lambda seconds: progress.update(task, completed=max(seconds, 0)),
        )
    write_recording(output_directory / f"machine-{machine_index}.recording", recording)
    _write_report(recording, output_directory, as_json)
