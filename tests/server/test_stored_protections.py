"""A defect that has failed on `stable` stays protected until a person decides otherwise."""

import asyncio
import time
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from refbank.banks.export import read_row_ids, read_vectors
from refbank.banks.merging import build_draft
from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.channels import DefectName
from refbank.protocol.evaluation import DefectThreshold, EvaluationQuery
from refbank.protocol.records import StoredProtection
from refbank.protocol.scores import ScoreResult
from refbank.server.channels.store import read_snapshot, write_state
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.ingest.record_set import RecordSet
from refbank.server.quality import protections
from tests.server.gate_plant import CAP, STATION, THRESHOLD, Plant, create_points

CRACK, DENT, VARIANT = create_points(20), create_points(20, axis=1), create_points(40, axis=5)


@pytest.fixture
def plant(nodes):
    return Plant(nodes[0])


async def add_good_parts(plant, *scores):
    for score in scores:
        await plant.add_part(f"good-{score}", "good", create_points(score, axis=9))


async def protect_crack(plant):
    """Return `stable`, on which the crack scores 20 and the threshold is 2."""
    stable = await plant.publish_rows(create_points(0))
    await add_good_parts(plant, 2)
    await plant.add_part("crack", "defective", CRACK)
    return stable.version


async def list_blocked_ids(plant):
    return [defect.defect_id for defect in (await plant.read_state()).block.defects]


@pytest.mark.parametrize("change", ["retraction", "resize"])
async def test_a_version_whose_threshold_rises_above_a_defect_is_blocked(plant, change):
    await plant.submit_rows(create_points(0))
    healthy = await plant.submit_rows(VARIANT)
    stable = await plant.node.publish_version()
    await plant.add_part("common", "good", create_points(1, axis=9))
    await plant.add_part("variant", "good", VARIANT + 0.25)
    await plant.add_part("crack", "defective", VARIANT / 2)
    if change == "retraction":
        await plant.node.retract_contribution(healthy)
        await plant.node.publish_version()
    else:
        assert (await plant.resize_bank(1)).row_count == 1
    assert await plant.run_gate() == stable.version
    (defect,) = (await plant.read_state()).block.defects
    assert (defect.defect_id, defect.contribution_ids, defect.is_truncated) == ("crack", (), False)


@pytest.mark.parametrize("is_blocked_first", [False, True])
@pytest.mark.parametrize("change", ["outlying_part", "replaced_part", "no_good_part", "new_class"])
async def test_a_change_to_the_set_ends_no_protection(plant, change, is_blocked_first):
    stable_version = await protect_crack(plant)
    if is_blocked_first:
        await plant.publish_rows(CRACK)
        assert await plant.run_gate() == stable_version
    if change in ("replaced_part", "no_good_part"):
        await plant.remove_part("good-2")
        assert await plant.run_gate() == stable_version
    if change in ("outlying_part", "replaced_part"):
        await add_good_parts(plant, 30)
    if change == "new_class":
        await plant.add_part("crack", "defective", CRACK, defect_class="hairline")
    await plant.publish_rows(CRACK + 0.1)
    assert await plant.run_gate() == stable_version
    assert await list_blocked_ids(plant) == ["crack"]


async def test_a_stained_good_part_is_set_aside(plant):
    stable = await plant.publish_rows(create_points(0))
    await add_good_parts(plant, *np.linspace(1, 2, 20), 30)
    await plant.add_part("crack", "defective", CRACK)
    report = await plant.sets.evaluate_version(plant.archive, EvaluationQuery())
    assert (report.threshold, report.recall, report.false_reject_part_ids) == (2, 1, ["good-30"])
    assert "1 good parts score far above" in report.notes[-1]
    await plant.publish_rows(CRACK)
    assert await plant.run_gate() == stable.version


async def test_without_a_good_part_only_a_covering_version_is_blocked(plant):
    await plant.publish_rows(create_points(0))
    await plant.add_part("crack", "defective", CRACK)
    review = await plant.promotions.review_protections("p")
    assert (review.unprotected_ids, review.has_threshold) == (("crack",), False)
    healthy = await plant.publish_rows(VARIANT)
    assert await plant.run_gate() == healthy.version
    await plant.publish_rows(CRACK + 0.1)
    assert await plant.run_gate() == healthy.version


@pytest.mark.parametrize("is_evaluated", [False, True])
async def test_a_series_of_good_parts_is_one_change(plant, monkeypatch, is_evaluated):
    monkeypatch.setattr(protections, "_MAX_ADDITION_GAP_SECONDS", float("inf"))
    stable = await plant.publish_rows(create_points(0))
    await plant.add_part("faint", "defective", create_points(3))
    await add_good_parts(plant, 1, 2)
    assert await plant.promotions.review_protections("p") is None
    if is_evaluated:
        assert (await plant.sets.evaluate_version(plant.archive, EvaluationQuery())).recall == 1
    await add_good_parts(plant, 4)
    head = await plant.publish_rows(VARIANT)
    assert await plant.run_gate() == (stable if is_evaluated else head).version
    review = await plant.promotions.store_failures(plant.archive)
    assert review.unprotected_ids == (() if is_evaluated else ("faint",))


@pytest.mark.parametrize("rows", [VARIANT + 1, create_points(3, axis=2), CRACK])
async def test_a_version_within_a_series_of_good_parts_adds_and_ends_no_protection(
    plant, monkeypatch, rows
):
    stable_version = await protect_crack(plant)
    monkeypatch.setattr(protections, "_MAX_ADDITION_GAP_SECONDS", float("inf"))
    await plant.remove_part("good-2")
    await plant.add_part("faint", "defective", create_points(3, axis=2))
    await add_good_parts(plant, 1)
    await plant.publish_rows(rows)
    await plant.run_gate()
    await add_good_parts(plant, 4)
    head = await plant.publish_rows(VARIANT)
    assert await plant.run_gate() == (stable_version if rows is CRACK else head.version)


@pytest.mark.parametrize("covered_id", [None, "crack", "dent", "approved"])
async def test_an_empty_stable_protects_no_defect_that_was_missed_before(
    plant, monkeypatch, covered_id
):
    def build_timed_draft(*arguments, **options):
        return build_draft(*arguments[:7], time.time(), *arguments[8:], **options)

    async def score_bank(part_type, query, patches, *arguments, **options):
        if query.without_removed_rows and query.version == 1:
            count = len(patches)
            return ScoreResult(1, "", np.full(count, np.inf), np.full(count, -1))
        return await original(part_type, query, patches, *arguments, **options)

    monkeypatch.setattr("tests.server.gate_plant.build_draft", build_timed_draft)
    original, plant.gate._scoring.score_bank = plant.gate._scoring.score_bank, score_bank
    seed = await plant.submit_rows(np.concatenate([create_points(0), -CRACK]))
    await plant.node.publish_version()
    await add_good_parts(plant, 2)
    await plant.add_part("crack", "defective", CRACK)
    await plant.add_part("faint", "defective", create_points(1))
    await plant.add_part("approved", "defective", -CRACK)
    await plant.node.retract_contribution(seed)
    empty = await plant.node.publish_version()
    assert (await plant.run_gate(), empty.row_count) == (empty.version, 0)
    await plant.add_part("dent", "defective", DENT)
    rows = {None: VARIANT, "crack": CRACK, "dent": DENT, "approved": -CRACK}[covered_id]
    rebuilt = await plant.publish_rows(np.concatenate([create_points(0.01), rows]))
    assert await plant.run_gate() == (empty if covered_id else rebuilt).version
    assert not covered_id or await list_blocked_ids(plant) == [covered_id]


async def test_a_higher_threshold_of_its_station_ends_no_protection(plant):
    stable = await plant.publish_rows(create_points(0))
    await plant.register_defect("crack", CRACK)
    message = DefectThreshold(threshold=30, threshold_cap=31)
    await plant.registrations.renew_threshold(plant.archive, "line-1", message, STATION)
    await plant.publish_rows(CRACK)
    assert await plant.run_gate() == stable.version


async def test_a_smaller_bank_is_judged_by_the_cap_that_it_may_raise_a_threshold_to(plant):
    await plant.submit_rows(create_points(0))
    healthy = await plant.submit_rows(VARIANT)
    stable = await plant.node.publish_version()
    await plant.register_defect("crack", create_points((THRESHOLD + CAP) / 2))
    await plant.node.retract_contribution(healthy)
    await plant.node.publish_version()
    assert await plant.run_gate() == stable.version


@pytest.mark.parametrize("policy", ["auto", "manual"])
async def test_a_removal_during_the_judgment_fails_the_promotion(plant, policy):
    await plant.submit_rows(create_points(0))
    mistake = await plant.submit_rows(CRACK)
    stable = await plant.node.publish_version()
    await add_good_parts(plant, 2)
    await plant.add_part("crack", "defective", CRACK)
    await plant.set_policy(policy)
    candidate = await plant.publish_rows(CRACK + 0.1)
    find_blocking_defects = plant.gate.find_blocking_defects

    async def judge_and_retract(*arguments):
        if not (defects := await find_blocking_defects(*arguments)):
            await plant.node.retract_contribution(mistake)
        return defects

    plant.gate.find_blocking_defects = judge_and_retract
    if policy == "manual":
        with pytest.raises(ConflictError, match="crack"):
            await plant.promote_version(candidate.version)
    assert await plant.run_gate() == stable.version


@pytest.mark.parametrize("options", [{}, {"override_gate": None}, {"override_gate": False}])
async def test_no_promotion_overrides_the_gate_by_default(plant, options):
    await protect_crack(plant)
    candidate = await plant.publish_rows(CRACK)
    with pytest.raises(ConflictError, match="would pass: crack"):
        await plant.promote_version(candidate.version, **options)


async def test_an_override_needs_a_result_of_the_gate(plant):
    await protect_crack(plant)
    candidate = await plant.publish_rows(CRACK)
    plant.gate.find_blocking_defects = AsyncMock(side_effect=UnavailableError("no replica"))
    with pytest.raises(UnavailableError, match="no replica"):
        await plant.promote_version(candidate.version, override_gate=True)


async def test_an_override_accepts_only_its_defects_and_only_until_they_fail_again(plant):
    await protect_crack(plant)
    await plant.register_defect("crack", DENT)
    mistake = await plant.submit_rows(np.concatenate([CRACK, DENT]))
    candidate = await plant.node.publish_version()
    names = DefectName(defect_id="crack"), DefectName(defect_id="crack", station_id="line-1")
    with pytest.raises(ConflictError, match=r"would pass: crack of station line-1 [^;]*$"):
        await plant.promote_version(
            candidate.version, override_gate=True, accepted_defects=names[:1]
        )
    await plant.promote_version(candidate.version, override_gate=True, accepted_defects=names)
    healthy = await plant.publish_rows(VARIANT)
    assert await plant.run_gate() == healthy.version
    assert (await plant.promotions.store_failures(plant.archive)).unprotected_ids == ()

    await plant.node.retract_contribution(mistake)
    repaired = await plant.node.publish_version()
    assert await plant.run_gate() == repaired.version
    await plant.publish_rows(np.concatenate([CRACK, DENT]) + 0.1)
    assert await plant.run_gate() == repaired.version
    assert await list_blocked_ids(plant) == ["crack", "crack"]


@pytest.mark.parametrize("cause", ["added_rows", "higher_threshold"])
@pytest.mark.parametrize("blocked_count", [1, 6])
async def test_stable_moves_to_the_newest_passing_version(plant, cause, blocked_count):
    await plant.submit_rows(create_points(0))
    variant = await plant.submit_rows(VARIANT)
    await plant.node.publish_version()
    await plant.add_part("variant", "good", VARIANT + 0.25)
    await plant.add_part("crack", "defective", CRACK)
    for index in range(3):
        healthy = await plant.publish_rows(create_points(1 + index, axis=10))
    if cause == "added_rows":
        await plant.submit_rows(CRACK)
    else:
        await plant.node.retract_contribution(variant)
    for index in range(blocked_count):
        await plant.publish_rows(create_points(1 + index, axis=11))
    assert await plant.run_gate() == healthy.version
    assert await list_blocked_ids(plant) == ["crack"]


async def test_no_earlier_version_brings_removed_rows_to_stable(plant):
    await protect_crack(plant)
    healthy = await plant.publish_rows(VARIANT)
    unprotected = await plant.submit_rows(DENT)
    await plant.node.publish_version()
    await plant.node.retract_contribution(unprotected)
    await plant.publish_rows(CRACK)
    assert await plant.run_gate() == healthy.version


async def test_a_defect_that_release_0_6_has_left_without_the_gate_is_protected(plant):
    stable_version = await protect_crack(plant)
    snapshot = await read_snapshot(plant.archive.coordinator, "p")
    await write_state(plant.archive, snapshot, msgspec.structs.replace(snapshot.state, stable=None))
    await plant.promotions.review_protections("p")
    await plant.publish_rows(CRACK)
    assert await plant.run_gate() == stable_version


async def test_beside_release_0_6_the_gate_stores_no_protection(tmp_path, create_group):
    plant = Plant((await create_group(tmp_path, FEATURE_LEVEL_0_6))[0])
    stable_version = await protect_crack(plant)
    await plant.register_defect("dent", DENT)
    candidate = await plant.publish_rows(np.concatenate([CRACK, DENT]))
    assert await plant.run_gate() == stable_version
    await plant.promote_version(candidate.version, override_gate=True)
    healthy = await plant.publish_rows(VARIANT)
    assert await plant.run_gate() == healthy.version
    latest = await RecordSet(plant.archive).read_latest()
    assert not any(isinstance(record.value, StoredProtection) for record in latest.values())


async def test_concurrent_additions_on_two_nodes_each_raise_the_revision(nodes):
    plants = Plant(nodes[0]), Plant(nodes[1])
    await protect_crack(plants[0])
    revision = (await plants[0].read_state()).gate_revision
    additions = (p.add_part(f"dent-{i}", "defective", DENT + i) for i, p in enumerate(plants))
    await asyncio.gather(*additions)
    assert (await plants[0].read_state()).gate_revision == revision + 2


async def test_changes_to_a_protection_are_audited(plant):
    await protect_crack(plant)
    await plant.register_defect("dent", DENT)
    await plant.registrations.unregister_defect(plant.archive, "line-1", "dent", "admin")
    records = (await RecordSet(plant.archive).list_records(0)).records
    entries = {(record.author, record.audit.description) for record in records if record.audit}
    assert entries == {
        ("ada", "added the defective evaluation part_id=crack"),
        ("admin", "the registration of defect_id=dent of station_id=line-1"),
    }


@pytest.mark.xfail(strict=True, reason="a bank of the same size is judged by the old threshold")
async def test_an_eviction_that_raises_a_stations_threshold_above_a_defect_is_blocked(plant):
    await plant.publish_rows(np.concatenate([create_points(0), create_points(1, axis=9)]))
    stable = await plant.resize_bank(2)
    await plant.register_defect("crack", create_points((THRESHOLD + CAP) / 2))
    good_parts = create_points(THRESHOLD, axis=9) * [[-1], [1.1]]
    candidate = await plant.publish_rows(VARIANT)
    rows = read_vectors(plant.archive.store, read_row_ids(plant.archive.store, candidate))
    threshold = np.linalg.norm(good_parts[:, None] - rows, axis=2).min(1).max()
    np.testing.assert_array_less([CAP, len(rows)], [threshold, 3])
    assert await plant.run_gate() == stable.version


@pytest.mark.xfail(strict=True, reason="the threshold counts removed rows, and the score does not")
async def test_a_large_retraction_does_not_block_its_own_repair(plant):
    await plant.submit_rows(create_points(0))
    variant = await plant.submit_rows(VARIANT)
    await plant.node.publish_version()
    await plant.add_part("variant", "good", VARIANT + 0.25)
    await plant.add_part("faint", "defective", VARIANT + 0.125)
    await plant.node.retract_contribution(variant)
    repaired = await plant.publish_rows(VARIANT + 0.01)
    assert await plant.run_gate() == repaired.version


@pytest.mark.xfail(strict=True, reason="the search doubles its step if no added row is the cause")
async def test_stable_moves_to_a_passing_version_between_two_blocked_ones(plant):
    await plant.submit_rows(create_points(0))
    first, second = await plant.submit_rows(VARIANT), await plant.submit_rows(-VARIANT)
    await plant.node.publish_version()
    await plant.add_part("variants", "good", np.concatenate([VARIANT, -VARIANT]) + 0.25)
    await plant.add_part("crack", "defective", CRACK)
    await plant.node.retract_contribution(first)
    await plant.node.publish_version()
    passing = await plant.publish_rows(VARIANT + 0.5)
    await plant.node.retract_contribution(second)
    await plant.node.publish_version()
    await plant.publish_rows(create_points(1, axis=10))
    assert await plant.run_gate() == passing.version
