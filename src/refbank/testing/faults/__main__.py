"""The fault campaign: `python -m refbank.testing.faults --help`."""

import dataclasses
import random
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from refbank.deployment.topology import MetadataKind
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.testing.faults import audit, availability, disaster_faults
from refbank.testing.faults.catalog import list_faults
from refbank.testing.faults.plant import create_recording_client, run_plant
from refbank.testing.faults.runner import REPORT_NAME, draw_fault_names, log_to_file, run_faults
from refbank.testing.faults.sandbox import get_sandbox_prefix
from refbank.testing.faults.slow_faults import list_slow_faults
from refbank.testing.faults.station_load import PlantDirectory
from refbank.testing.faults.testbed import RunOptions
from refbank.testing.history import HistoryWriter, Report, Violation

_PRINTED_VIOLATION_COUNT = 5
_MEASURED_FAULT_NAMES = (
    *("kill_merger", "pause_merger", "kill_etcd_leader", "pause_etcd_leader", "kill_all"),
    *("partition_merger", "drop_packets_one_way", "drop_random_packets"),
    *("empty_disks", "restore_disks", "corrupt_running_disks", "fill_minority_disks"),
    *("slow_disks", "cut_minority_power", "jump_clocks"),
)

FaultsOption = Annotated[
    list[str] | None, typer.Option("--fault", help="Inject these, in order, instead of a draw.")
]
BankScaleOption = Annotated[
    int, typer.Option(min=1, help="Multiplies two banks' capacities, and fills those banks.")
]
PreviousReleaseOption = Annotated[
    Path | None,
    typer.Option(
        exists=True,
        resolve_path=True,
        help="A directory with an older refbank package. Each node and plant runs that one until "
        "a fault restarts it.",
    ),
]

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, no_args_is_help=True)


def _run_in_sandbox(directory: Path, options: RunOptions, fault_names: list[str]) -> Report:
    command = [sys.executable, "-m", "refbank.testing.faults", "run", str(directory)]
    command.append(msgspec.json.encode(options).decode())
    result = subprocess.run(
        [*get_sandbox_prefix(), *command, *fault_names], stderr=subprocess.PIPE, text=True
    )
    if result.returncode != 0:
        return Report([Violation("history", f"the run crashed: {result.stderr}")])
    report = msgspec.json.decode((directory / REPORT_NAME).read_bytes(), type=Report)
    if not report.violations:
        for image_path in directory.glob("*.ext4"):
            image_path.unlink()
    return report


@app.command("campaign")
def run_campaign(
    output_directory: Path,
    first_seed: int = 1,
    run_count: int = 12,
    faults_per_run: int = 90,
    parallel_run_count: int = 4,
    metadata: MetadataKind = "etcd",
    node_count: Annotated[int, typer.Option(min=3)] = 5,
    fault_names: FaultsOption = None,
    bank_scale: BankScaleOption = 1,
    previous_release: PreviousReleaseOption = None,
) -> None:
    """Inject faults into one cluster for each seed; exit with 1 on a violation."""
    if previous_release and not (previous_release / "refbank").is_dir():
        raise typer.BadParameter(f"previous_release={previous_release} has no refbank package")

    def run_seed(seed: int) -> Report:
        options = RunOptions(
            seed,
            metadata,
            node_count,
            is_sandboxed=True,
            bank_scale=bank_scale,
            previous_release=str(previous_release) if previous_release else None,
        )
        directory = output_directory.absolute() / f"{metadata}-{seed}"
        names = fault_names or draw_fault_names(options, faults_per_run)
        report = _run_in_sandbox(directory, options, names)
        figures = dataclasses.asdict(report) | {
            "violations": len(report.violations),
            "fault_counts": sum(report.fault_counts.values()),
        }
        print(directory, figures, *report.violations[:_PRINTED_VIOLATION_COUNT], sep="\n  ")
        sys.stdout.flush()
        return report

    with ThreadPoolExecutor(parallel_run_count) as pool:
        reports = list(pool.map(run_seed, range(first_seed, first_seed + run_count)))
    fault_counts = sum((Counter(report.fault_counts) for report in reports), Counter[str]())
    violation_count = sum(len(report.violations) for report in reports)
    print(
        f"{fault_counts.total()} faults of {len(fault_counts)} kinds, {violation_count} violations"
    )
    raise typer.Exit(1 if violation_count else 0)


@app.command("disasters")
def run_disasters(
    output_directory: Path,
    first_seed: int = 1,
    run_count: int = 12,
    disasters_per_run: int = 3,
    group_size: Annotated[int, typer.Option(min=1)] = 1,
) -> None:
    """Take random decisions before each restore or recovery; exit with 1 if one is lost."""
    violation_count = 0
    for seed in range(first_seed, first_seed + run_count):
        (directory := output_directory.absolute() / f"disasters-{seed}").mkdir(parents=True)
        disasters = random.Random(seed).choices(disaster_faults.DISASTERS, k=disasters_per_run)
        try:
            with log_to_file(directory / "faults.log"):
                disaster_faults.run_disasters(directory, seed, disasters, group_size)
            print(directory, disasters, flush=True)
        except audit.PromiseError as error:
            violation_count += 1
            print(directory, disasters, error, sep="\n  ", flush=True)
    print(f"{run_count} runs, {violation_count} violations")
    raise typer.Exit(1 if violation_count else 0)


@app.command("gaps")
def measure_gaps(
    output_directory: Path,
    run_count: int = 3,
    parallel_run_count: int = 1,
    node_count: Annotated[int, typer.Option(min=3)] = 3,
    fault_names: FaultsOption = None,
    bank_scale: BankScaleOption = 1,
) -> None:
    """Print each fault's longest gap in scoring, acknowledgement and publication."""
    options = RunOptions(
        0, node_count=node_count, is_sandboxed=True, bank_scale=bank_scale, measures_gaps=True
    )
    usable_names = filter(list_faults(options).__contains__, _MEASURED_FAULT_NAMES)
    names = fault_names or [*usable_names, *list_slow_faults(options)]
    # Each fault gets a new cluster, whose history is as short as that of the others.
    runs = {
        output_directory.absolute() / f"{name}-{seed}": (name, seed)
        for name in names
        for seed in range(1, run_count + 1)
    }

    def run_fault(directory: Path) -> Report:
        name, seed = runs[directory]
        report = _run_in_sandbox(directory, dataclasses.replace(options, seed=seed), [name])
        print(directory, *report.violations[:_PRINTED_VIOLATION_COUNT], sep="\n  ", flush=True)
        return report

    with ThreadPoolExecutor(parallel_run_count) as pool:
        reports = list(pool.map(run_fault, runs))
    print(availability.format_gap_table(list(runs)))
    raise typer.Exit(1 if any(report.violations for report in reports) else 0)


@app.command("probe", hidden=True)
def run_probes(directory: Path, client_config: Path, history_directory: Path) -> None:
    config = read_config_file(client_config, ClientConfig)
    history = HistoryWriter(history_directory, "probe")
    availability.run_probes(lambda: create_recording_client(history, config), directory)


@app.command("run", hidden=True)
def run_sandboxed(directory: Path, encoded_options: str, fault_names: list[str]) -> None:
    run_faults(directory, msgspec.json.decode(encoded_options, type=RunOptions), fault_names)


@app.command("prepare")
def prepare_cluster(
    client_config: Path, history_directory: Path, bank_scale: BankScaleOption = 1
) -> None:
    """On a new cluster whose faults you inject yourself: create the workload's part types."""
    config = read_config_file(client_config, ClientConfig)
    with create_recording_client(HistoryWriter(history_directory, "prepare"), config) as client:
        audit.create_part_types(client, bank_scale)


@app.command("plant")
def start_plant(
    plant_directory: Path,
    client_config: Path,
    history_directory: Path,
    seed: int = 1,
    endpoints: Annotated[list[str] | None, typer.Option("--endpoint")] = None,
) -> None:
    """Send and record one plant's load until killed. Use a new seed for each start."""
    config = read_config_file(client_config, ClientConfig)
    config = msgspec.structs.replace(
        config, endpoints=tuple(endpoints or config.endpoints), site=plant_directory.name
    )
    run_plant(config, plant_directory, history_directory, seed)


@app.command("audit")
def audit_cluster(
    client_config: Path, history_directory: Path, plant_directories: list[Path]
) -> None:
    """After the plants have stopped: record every version, which completes the history."""
    config = read_config_file(client_config, ClientConfig)
    history = HistoryWriter(history_directory, "audit")
    with create_recording_client(history, config) as client:
        audit.complete_history(client, history, map(PlantDirectory, plant_directories))


if __name__ == "__main__":
    app()
