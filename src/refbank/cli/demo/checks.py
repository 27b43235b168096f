"""The demo's checks. They recompute each result from what the stations sent."""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from refbank.client.sync_client import Client
from refbank.coreset import select_greedy
from refbank.protocol.ledger import Receipt
from refbank.protocol.manifests import Manifest
from refbank.protocol.scores import ScoreResult
from refbank.station import Verdict
from refbank.vectors import Distances, Vectors

STATED_FACTOR = 2.05
RELATIVE_TOLERANCE = 1e-6
_BLOCK_ROW_COUNT = 1024


@dataclass(frozen=True)
class Check:
    name: str
    passed: bool
    summary: str


@dataclass(frozen=True)
class Upload:
    vectors: Vectors
    receipt: Receipt
    head_version: int  # read after the acknowledgement; every later version must list it


@dataclass(frozen=True)
class VersionReport:
    manifest: Manifest
    contribution_ids: list[str]
    radius: float  # recomputed over the listed contributions
    greedy_radius: float

    @property
    def ratio(self) -> float:
        if self.greedy_radius == 0:  # The input fits the capacity.
            return 1.0 if self.radius == 0 else float("inf")
        return self.radius / self.greedy_radius


def scan_nearest_distances(queries: Vectors, bank: Vectors) -> Distances:
    """Return nearest distances by float64 brute force, independently of refbank's search."""
    rows = bank.astype(np.float64)
    half_norms, distances = np.square(rows).sum(axis=1) / 2, []
    for start in range(0, len(queries), _BLOCK_ROW_COUNT):
        block = queries[start : start + _BLOCK_ROW_COUNT].astype(np.float64)
        nearest_indices = (block @ rows.T - half_norms).argmax(axis=1)
        distances.append(np.linalg.norm(block - rows[nearest_indices], axis=1))
    return np.concatenate(distances)


def compute_greedy_radius(vectors: Vectors, capacity: int) -> float:
    selected = vectors[select_greedy(vectors, min(capacity, len(vectors)))]
    return float(scan_nearest_distances(vectors, selected).max())


def create_version_report(
    client: Client, manifest: Manifest, uploads: Mapping[str, Upload]
) -> VersionReport:
    contribution_ids = client.list_contribution_ids(manifest.part_type, manifest.version)
    vectors = np.concatenate([uploads[id_].vectors for id_ in contribution_ids])
    bank = client.export_vectors(manifest.part_type, manifest.version)
    return VersionReport(
        manifest,
        contribution_ids,
        float(scan_nearest_distances(vectors, bank).max()),
        compute_greedy_radius(vectors, manifest.capacity),
    )


def check_radii(reports: Sequence[VersionReport]) -> Check:
    are_certified = all(
        abs(report.radius - report.manifest.coverage_radius) <= RELATIVE_TOLERANCE * report.radius
        and report.manifest.row_count <= report.manifest.capacity
        for report in reports
    )
    max_ratio, last = max(report.ratio for report in reports), reports[-1].manifest
    return Check(
        "Radius",
        are_certified and max_ratio <= STATED_FACTOR and last.vector_count > last.capacity,
        f"at most {max_ratio:.3f} x centralized greedy (limit {STATED_FACTOR}); recomputed radii "
        f"{'match' if are_certified else 'DIFFER FROM'} the manifests",
    )


def check_ledger(
    reports: Sequence[VersionReport],
    uploads: Mapping[str, Upload],
    resends: Sequence[tuple[Receipt, Receipt]],
) -> Check:
    """`reports` are in version order; `resends` pairs each original receipt with the resend's."""
    missing_count = duplicate_count = 0
    listed_ids: set[str] = set()
    for report in reports:
        counts = Counter(report.contribution_ids)
        expected_ids = listed_ids | {
            contribution_id
            for contribution_id, upload in uploads.items()
            if upload.head_version < report.manifest.version or report is reports[-1]
        }
        missing_count += len(expected_ids - counts.keys())
        duplicate_count += counts.total() - len(counts)
        listed_ids = set(counts)
    equal_count = sum(original == resent for original, resent in resends)
    return Check(
        "Ledger",
        missing_count == duplicate_count == 0 and equal_count == len(resends) > 0,
        f"{len(uploads)} contributions, {missing_count} missing, {duplicate_count} listed twice; "
        f"{equal_count} of {len(resends)} resends got the original receipt",
    )


def check_exactness(
    parts: Sequence[Vectors], verdicts: Sequence[Verdict], banks: Mapping[int, Vectors]
) -> Check:
    """`banks` maps each version that judged a part to its rows."""
    errors = []
    for part, verdict in zip(parts, verdicts, strict=True):
        if verdict.version is None or verdict.distances is None:
            return Check("Exactness", False, f"a part was not scored: {verdict.reason}")
        expected = scan_nearest_distances(part, banks[verdict.version])
        errors.append(np.abs(verdict.distances - expected) / np.maximum(expected, 1e-300))
    all_errors = np.concatenate(errors)
    return Check(
        "Exactness",
        bool(all_errors.max() <= RELATIVE_TOLERANCE),
        f"{len(all_errors):,} distances within {all_errors.max():.1e} of float64 brute force "
        f"(limit {RELATIVE_TOLERANCE:g})",
    )


def check_verdicts(normal: Sequence[Verdict], defective: Sequence[Verdict]) -> Check:
    pass_count = sum(verdict.outcome == "pass" for verdict in normal)
    fail_count = sum(verdict.outcome == "fail" for verdict in defective)
    return Check(
        "Verdicts",
        2 * pass_count > len(normal) and 2 * fail_count > len(defective),
        f"{pass_count} of {len(normal)} normal parts passed; {fail_count} of {len(defective)} "
        "defective parts failed",
    )


def check_outage(verdicts: Sequence[Verdict], cluster_results: Sequence[ScoreResult]) -> Check:
    """`cluster_results` are those of the same parts, from before the outage."""
    equal_count = sum(
        verdict.outcome != "not_inspected"
        and verdict.distances is not None
        and np.array_equal(verdict.distances, result.distances)
        for verdict, result in zip(verdicts, cluster_results, strict=True)
    )
    return Check(
        "Outage",
        equal_count == len(verdicts) > 0,
        f"with every node down, {equal_count} of {len(verdicts)} parts were judged, with the "
        "cluster's distances bit for bit",
    )
