"""`refbank evaluate`: measures detection on a version, and compares it with another."""

from __future__ import annotations

import importlib.util
import sys
from pathlib import Path
from typing import Annotated

import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    VersionOption,
    open_client,
)
from refbank.cli.output import print_fields, print_json, print_records, print_table
from refbank.client.calls.evaluation import EVALUATION_TIMEOUT_SECONDS
from refbank.errors import InvalidInputError
from refbank.protocol.evaluation import DEFAULT_FALSE_REJECT_RATE, EvaluationReport, PartChange
from refbank.system.files import check_suffix

_LISTED_PART_COUNT = 20


def _format_share(count: int, total: int) -> str:
    return f"{count} of {total}" + (f" ({count / total:.1%})" if total else "")


def _list_figures(report: EvaluationReport) -> dict[str, object]:
    figures: dict[str, object] = {
        "AUROC": None if report.auroc is None else f"{report.auroc:.4f}",
        "Threshold": report.threshold,
        "False rejects": _format_share(report.false_reject_count, report.good_count),
        "Detected": _format_share(report.detected_count, report.defective_count),
    }
    for item in report.classes:
        name = f"  class {item.defect_class}" if item.defect_class else "  no class"
        figures[name] = _format_share(item.detected_count, item.part_count)
    return figures


def _format_ids(part_ids: list[str]) -> list[str]:
    omitted_count = len(part_ids) - _LISTED_PART_COUNT
    suffix = [f"and {omitted_count} more (see --json)"] if omitted_count > 0 else []
    return part_ids[:_LISTED_PART_COUNT] + suffix


def _describe_change(change: PartChange) -> str:
    if change.label == "defective":
        return "now detected" if change.is_rejected else "now missed"
    return "now rejected" if change.is_rejected else "now passes"


def _print_report(report: EvaluationReport) -> None:
    reports = [item for item in (report.baseline, report) if item is not None]
    columns = [_list_figures(item) for item in reports]
    print_table(
        [report.part_type, *(f"Version {item.version}" for item in reports)],
        ([name, *(column[name] for column in columns)] for name in columns[0]),
    )
    print()
    print_fields(
        {
            "Missed": _format_ids(report.missed_part_ids),
            "Falsely rejected": _format_ids(report.false_reject_part_ids),
        }
    )
    if report.baseline is not None:
        count = len(report.changed_parts)
        print(f"\nParts whose verdict has changed since version {report.baseline.version}: {count}")
    if report.changed_parts:
        print_records(
            {
                "Part": lambda change: change.part_id,
                "Label": lambda change: change.label,
                "Class": lambda change: change.defect_class,
                "Score before": lambda change: change.baseline_score,
                "Score": lambda change: change.score,
                "Change": _describe_change,
            },
            report.changed_parts,
        )


def _check_plot_path(path: Path) -> None:
    check_suffix(path, ".png")
    if not path.parent.is_dir():
        raise InvalidInputError(f"--plot={path}: the directory {path.parent} does not exist")
    if importlib.util.find_spec("matplotlib") is None:
        raise InvalidInputError("--plot needs matplotlib; install refbank[plot]")


def evaluate_version(
    part_type: PartTypeArgument,
    version: VersionOption = None,
    baseline: Annotated[
        str | None, typer.Option(help="Compare with this version: a number, or 'stable'.")
    ] = None,
    false_reject_rate: Annotated[
        float | None,
        typer.Option(
            help="Sets the threshold from the good parts.",
            show_default=str(DEFAULT_FALSE_REJECT_RATE),
        ),
    ] = None,
    threshold: Annotated[
        float | None, typer.Option(help="Use this threshold instead, such as a station's.")
    ] = None,
    plot: Annotated[
        Path | None, typer.Option(help="Write the ROC curve and the scores to this .png file.")
    ] = None,
    timeout_seconds: Annotated[float, typer.Option(min=0)] = EVALUATION_TIMEOUT_SECONDS,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Score the evaluation set on a version: AUROC, detections, false rejects, recall by class."""
    if threshold is not None and false_reject_rate is not None:
        raise InvalidInputError("--threshold excludes --false-reject-rate")
    if baseline not in (None, "stable") and not str(baseline).isdecimal():
        raise InvalidInputError(f"--baseline={baseline!r:.80}; expected a version or 'stable'")
    if plot is not None:
        _check_plot_path(plot)
    with open_client(config) as client:
        if baseline == "stable":
            baseline_version = client.get_channel(part_type, "stable").version or None
        else:
            baseline_version = None if baseline is None else int(baseline)
        rate = DEFAULT_FALSE_REJECT_RATE if false_reject_rate is None else false_reject_rate
        report = client.evaluate_version(
            part_type,
            version,
            false_reject_rate=rate,
            threshold=threshold,
            baseline_version=baseline_version,
            timeout_seconds=timeout_seconds,
        )
    for note in report.notes:
        print(f"note: {note}", file=sys.stderr)
    (print_json if as_json else _print_report)(report)
    if plot is not None:
        from refbank.cli.evaluation_plot import write_evaluation_plot  # It imports matplotlib.

        write_evaluation_plot(report, plot)
