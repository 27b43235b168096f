"""Draws an evaluation report: the ROC curve, and each class's scores against the threshold."""

from __future__ import annotations

import warnings
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from refbank.protocol.evaluation import EvaluationReport
from refbank.system.files import open_private_file

_VERSION_COLOR, _BASELINE_COLOR, _ERROR_COLOR = "#1f6fb2", "#8a8a8a", "#d1491b"
_MAX_CLASS_COUNT = 20  # The smaller classes share a row.


def _compute_rejected_percent(scores: list[float], thresholds: list[float]) -> list[float]:
    passing_counts = np.sort(scores).searchsorted(thresholds, "right")
    return [100 * (1 - count / len(scores)) for count in passing_counts.tolist()]


def _draw_curve(axes: Axes, report: EvaluationReport, color: str) -> None:
    thresholds = [*sorted({part.score for part in report.parts}, reverse=True), -1.0]
    thresholds.append(report.threshold)
    x, y = (
        _compute_rejected_percent([p.score for p in report.parts if p.label == label], thresholds)
        for label in ("good", "defective")
    )
    label = f"Version {report.version}: AUROC {report.auroc:.3f}"
    axes.plot(x[:-1], y[:-1], color=color, label=label)
    axes.plot(x[-1], y[-1], "o", color=color)


def _draw_curves(axes: Axes, report: EvaluationReport) -> None:
    axes.set(title="ROC curve; a dot marks the threshold", xlim=(-2, 102), ylim=(-2, 102))
    axes.set(xlabel="False rejects (% of good parts)", ylabel="Detected (% of defective parts)")
    if report.auroc is None:
        axes.text(50, 50, "It needs good and defective parts.", horizontalalignment="center")
        return
    if report.baseline is not None:
        _draw_curve(axes, report.baseline, _BASELINE_COLOR)
    _draw_curve(axes, report, _VERSION_COLOR)
    axes.legend(loc="lower right")


def _draw_scores(axes: Axes, report: EvaluationReport) -> None:
    largest = sorted(report.classes, key=lambda item: -item.part_count)[:_MAX_CLASS_COUNT]
    names = [item.defect_class for item in largest]
    labels = [f"good: {report.false_reject_count} of {report.good_count} rejected"]
    labels += (
        f"{item.defect_class or 'no class':.24}: {item.detected_count} of {item.part_count}"
        for item in largest
    )
    labels += ["other classes"] * (len(largest) < len(report.classes))
    rows = {name: index for index, name in enumerate(names, 1)}
    y = [0 if p.label == "good" else rows.get(p.defect_class, len(names) + 1) for p in report.parts]
    offsets = np.random.default_rng(0).uniform(-0.25, 0.25, len(y))
    scores = np.array([part.score for part in report.parts])
    is_wrong = np.array([part.is_rejected == (part.label == "good") for part in report.parts])
    for mask, color, marker, label in (
        (~is_wrong, _VERSION_COLOR, "o", "Right verdict"),
        (is_wrong, _ERROR_COLOR, "x", "Wrong verdict"),
    ):
        points = scores[mask], (y + offsets)[mask]
        axes.scatter(*points, s=16, color=color, marker=marker, alpha=0.6, label=label)
    axes.axvline(report.threshold, color="black", label=f"Threshold {report.threshold:.4g}")
    axes.set_yticks(range(len(labels)), labels, parse_math=False)
    axes.set(title=f"Scores on version {report.version}", xlabel="Largest patch distance")
    axes.set_ylim(len(labels) - 0.5, -0.5)
    axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.12), ncols=3, frameon=False)


def write_evaluation_plot(report: EvaluationReport, path: Path) -> None:
    figure = Figure(figsize=(13, 5.5), layout="constrained")
    figure.suptitle(f"Evaluation of {report.part_type}")
    curve_axes, score_axes = figure.subplots(1, 2, width_ratios=(2, 3))
    _draw_curves(curve_axes, report)
    _draw_scores(score_axes, report)
    with open_private_file(path) as file, warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Glyph .* missing")  # of a class name in another script
        figure.savefig(file, format="png", dpi=110)
