"""The threshold mode gives the full search's outcome, and its distances above the threshold."""

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.errors import InvalidInputError
from refbank.protocol.scores import ScoreResult
from refbank.protocol.transport import NodeUnreachableError
from refbank.scoring.remote.fan_out import FanOut
from refbank.scoring.remote.scorer import RemoteScorer
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.inspection.search_modes import SearchMode
from refbank.station.part_type_client import PartTypeClient


def assert_omits_the_rest(actual, full, threshold):
    is_above = full.distances.astype(np.float64) > threshold
    np.testing.assert_array_equal(actual.distances, np.where(is_above, full.distances, np.nan))
    np.testing.assert_array_equal(actual.vector_ids, np.where(is_above, full.vector_ids, -1))


def test_client_keeps_exactly_the_distances_above_the_threshold(line):
    line.create_part_type(5000)
    line.publish_vectors(line.sample_patches(5000))
    patches = line.sample_patches(800)
    full = line.client.score_patches(line.part_type, patches)
    median = np.sort(full.distances)[400]
    for threshold in (0, median, float(median), np.nextafter(float(median), 0), 100):
        result = line.client.score_patches(line.part_type, patches, threshold=threshold)
        assert_omits_the_rest(result, full, threshold)
    result = line.client.score_patches(line.part_type, patches, threshold=median, top_count=3)
    assert_omits_the_rest(result, full, np.sort(full.distances)[-4])
    for threshold in (-1, np.nan, np.inf, "high"):
        with pytest.raises(InvalidInputError, match="threshold"):
            line.client.score_patches(line.part_type, patches, threshold=threshold)


@pytest.mark.parametrize("path", ["replica", "gateway", "release 0.5.0"])
def test_client_gives_upper_bounds_with_their_rows_up_to_the_threshold(line, monkeypatch, path):
    async def fail_fan_out(*_):
        raise NodeUnreachableError("no replica is reachable")

    def check_query(self, patches, query, *arguments):
        assert not query.with_upper_bounds
        return score_patches(self, patches, query, *arguments)

    line.create_part_type(20_000)
    line.publish_vectors(line.sample_patches(20_000))
    patches = line.sample_patches(800)
    full = line.client.score_patches(line.part_type, patches)
    rows = dict(zip(line.client.export_vector_ids(line.part_type), line.export_bank(), strict=True))
    score_patches, get_route = FanOut.score_patches, RemoteScorer.get_route
    if path == "gateway":
        monkeypatch.setattr(FanOut, "score_patches", fail_fan_out)
    elif path == "release 0.5.0":
        monkeypatch.setattr(FanOut, "score_patches", check_query)
        monkeypatch.setattr(
            RemoteScorer, "get_route", lambda self: replace(get_route(self), has_channels=False)
        )
    for threshold in (float(np.median(full.distances)), 0.5):
        result = line.client.score_patches(
            line.part_type, patches, threshold=threshold, with_upper_bounds=True
        )
        is_above = full.distances > threshold
        np.testing.assert_array_equal(result.distances[is_above], full.distances[is_above])
        assert (full.distances <= result.distances).all()
        assert (result.distances[~is_above] <= threshold).all()
        expected = np.linalg.norm(patches - [rows[key] for key in result.vector_ids], axis=1)
        np.testing.assert_allclose(result.distances, expected, rtol=1e-5)


@pytest.mark.parametrize("scoring", ["cluster", "local"])
def test_verdict_equals_the_full_one_also_when_a_version_lowers_the_threshold(
    line, monkeypatch, scoring
):
    line.create_part_type(5000)
    line.publish_vectors(line.sample_patches(50))
    monkeypatch.setattr(Calibrator, "request_version", lambda *_: None)
    with line.open_station(scoring=scoring) as station:
        station.wait_until_ready()
        part = line.sample_patches(20)
        assert station.inspect_part(part, above_threshold_only=True).outcome == "not_inspected"
        first = station.calibrate_threshold(line.sample_parts(19), 0.25)
        outcomes = set()
        for row_count in (0, 3000):
            version = line.publish_vectors(line.sample_patches(row_count)) if row_count else 1
            # Its distance is between the two versions' thresholds.
            part[0], part[0, 2] = line.export_bank(1)[0], first.threshold / 2
            while (
                verdict := station.inspect_part(part, above_threshold_only=True)
            ).version < version:
                pass
            if row_count:
                assert verdict.outcome == "fail" and verdict.threshold < first.threshold / 2
            for other in line.sample_parts(20):
                verdict = station.inspect_part(other, above_threshold_only=True)
                full = station.inspect_part(other)
                assert (verdict.outcome, verdict.threshold) == (full.outcome, full.threshold)
                assert verdict.score == (None if full.outcome == "pass" else full.score)
                assert_omits_the_rest(verdict, full, full.threshold)
                outcomes.add(verdict.outcome)
        assert outcomes == {"pass", "fail"}
        verdict = station.inspect_part(line.export_bank(1)[:5], above_threshold_only=True)
        assert verdict.outcome == "not_inspected" and "incomplete" in verdict.reason


@pytest.fixture
def loose_upper_bounds(monkeypatch):
    """A small bank's search is exact anyway, so each bound is raised to the floor."""
    score_patches = PartTypeClient.score_patches

    def loosen_bounds(bank, patches, **options):
        result = score_patches(bank, patches, **options)
        if options.get("with_upper_bounds") and options.get("priority") != "background":
            floor = np.nextafter(np.float32(options["threshold"]), np.float32(0))
            result.distances[:] = np.maximum(result.distances, floor)
        return result

    monkeypatch.setattr(PartTypeClient, "score_patches", loosen_bounds)


def assert_bounds_the_rest(station, part, share):
    """Return whether the score is above the floor."""
    full = station.inspect_part(part, part_id="full")
    verdict = station.inspect_part(part, part_id="bounded", exact_above_share=share)
    names = "outcome", "score", "threshold", "version"
    assert [getattr(verdict, name) for name in names] == [getattr(full, name) for name in names]
    is_exact = ~verdict.is_upper_bound
    assert full.is_upper_bound is None and is_exact[full.distances > share * full.threshold].all()
    np.testing.assert_array_equal(verdict.distances[is_exact], full.distances[is_exact])
    np.testing.assert_array_equal(verdict.vector_ids[is_exact], full.vector_ids[is_exact])
    assert (verdict.distances >= full.distances).all() and verdict.distances.max() == full.score
    assert (verdict.distances[~is_exact] <= share * full.threshold).all()
    record, full_record = station.list_verdicts(limit=2)
    assert replace(
        record, part_id="", inspected_at=0, covering_vector_ids=(), seconds_since_confirmation=0
    ) == replace(
        full_record,
        part_id="",
        inspected_at=0,
        covering_vector_ids=(),
        seconds_since_confirmation=0,
    )
    return full.score > share * full.threshold


@pytest.mark.usefixtures("line_on_each_path", "loose_upper_bounds")
def test_upper_bounds_change_neither_the_verdict_nor_its_record(line, monkeypatch):
    line.create_part_type(5000)
    line.publish_vectors(line.sample_patches(50))
    monkeypatch.setattr(Calibrator, "request_version", lambda *_: None)
    with line.open_station() as station:
        station.wait_until_ready()
        uncalibrated = station.inspect_part(line.sample_patches(20), exact_above_share=0.7)
        assert uncalibrated.outcome == "not_inspected" and not uncalibrated.is_upper_bound.any()
        station.calibrate_threshold(line.sample_parts(19), 0.25)
        for row_count in (0, 3000):  # The second version lowers the threshold far below the floor.
            version = line.publish_vectors(line.sample_patches(row_count)) if row_count else 1
            part = line.sample_patches(20)
            while (verdict := station.inspect_part(part, exact_above_share=1)).version < version:
                pass
            assert (verdict.distances[verdict.is_upper_bound] <= verdict.threshold).all()
            is_above = {
                assert_bounds_the_rest(station, part, share)
                for part in line.sample_parts(12)
                for share in (0.3, np.float32(0.9), 1)
            }
            assert is_above == {False, True}


@pytest.mark.parametrize(
    "options",
    [
        *({"exact_above_share": share} for share in (0, -1, 70, np.nan, "0.7", True)),
        {"exact_above_share": 0.7, "top_count": 1},
        {"exact_above_share": 0.7, "above_threshold_only": True},
    ],
)
def test_an_invalid_share_is_refused(options):
    with pytest.raises(InvalidInputError, match="exact_above_share"):
        SearchMode(**options)


@pytest.mark.parametrize("options", [{}, {"exact_above_share": 0.7}])
def test_full_search_without_a_distance_does_not_pass(line, monkeypatch, options):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(50))
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(9), 0.1)
        finalize = ScoreResult.finalize
        monkeypatch.setattr(ScoreResult, "finalize", lambda self, *_: finalize(self, None, 1e9))
        verdict = station.inspect_part(line.sample_patches(20), **options)
    assert verdict.outcome == "not_inspected" and "without a distance" in verdict.reason
