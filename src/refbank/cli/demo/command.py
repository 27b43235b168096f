"""Runs the demo and prints its results."""

from __future__ import annotations

import contextlib
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from refbank.cli.demo.scenario import Scenario
from refbank.cli.output import print_records
from refbank.errors import ConflictError


def run_demo(
    directory: Annotated[
        Path | None,
        typer.Option("--directory", "-d", help="Keep the data and logs in this new directory."),
    ] = None,
) -> None:
    """Start a cluster, merge the contributions of simulated stations, kill a node mid-merge,
    inspect parts, also with every node down, and check every result. Exits with status 1 if a
    check fails."""
    with contextlib.ExitStack() as resources:
        if directory is None:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory("-refbank-demo")))
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise ConflictError(f"directory={directory} is not empty")
        scenario = Scenario(directory.absolute(), resources)
        checks = scenario.run_rounds() + scenario.inspect_parts()
        reports, version_checks = scenario.audit_versions()
        checks += [*version_checks, scenario.inspect_during_outage()]
    print()
    print_records(
        {
            "Version": lambda r: r.manifest.version,
            "Contributions": lambda r: len(r.contribution_ids),
            "Input vectors": lambda r: r.manifest.vector_count,
            "Bank rows": lambda r: r.manifest.row_count,
            "Radius": lambda r: f"{r.radius:.4f}",
            "Greedy radius": lambda r: f"{r.greedy_radius:.4f}",
            "Ratio": lambda r: f"{r.ratio:.3f}",
        },
        reports,
    )
    print()
    for check in checks:
        print(f"{'PASS' if check.passed else 'FAIL'}  {check.name}: {check.summary}")
    if not all(check.passed for check in checks):
        raise typer.Exit(1)
