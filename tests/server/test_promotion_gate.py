"""The gate on real versions and records. A brute-force scan stands in for the scoring nodes."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol import evaluation
from refbank.protocol.channels import GateBlock
from refbank.protocol.evaluation import (
    DefectThreshold,
    EvaluationPartQuery,
    EvaluationQuery,
    PartRemovalQuery,
)
from refbank.protocol.records import StoredPart, create_record
from refbank.server.channels.store import read_snapshot, write_state
from refbank.server.ingest.record_set import RecordSet
from refbank.server.quality.gate import PromotionGate
from refbank.storage.blobs import MissingBlobError
from tests.server.gate_plant import CAP, STATION, THRESHOLD, Plant, create_points


@pytest.fixture
def plant(nodes):
    return Plant(nodes[0])


async def test_the_gate_names_a_covered_defect_and_all_that_covers_it(plant):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40, 30)
    assert not await plant.gate.has_registrations(plant.archive)
    await plant.register_defect("crack", crack)
    await plant.register_defect("dent", create_points(40, axis=5))
    assert await plant.gate.has_registrations(plant.archive)
    await plant.submit_rows(create_points(3, axis=9), "healthy")
    first, copy = await plant.submit_rows(crack), await plant.submit_rows(crack + 0.1, "line-3")
    candidate = await plant.node.publish_version()
    (block,) = await plant.gate.find_blocking_defects(plant.archive, stable, candidate)
    assert (block.station_id, block.defect_id) == ("line-1", "crack")
    assert block.contribution_ids == (first.contribution_id, copy.contribution_id)
    assert block.contributing_station_ids == ("line-2", "line-3")


async def test_a_defect_passes_only_once_its_last_patch_is_covered(plant):
    crack, versions = create_points(40, 30, 20), [await plant.publish_rows(create_points(0))]
    await plant.register_defect("crack", crack)
    for index in range(3):
        versions.append(await plant.publish_rows(crack[index : index + 1]))
        expected = ["crack"] if index == 2 else []
        assert await plant.list_blocking_ids(versions[-2], versions[-1]) == expected
        assert await plant.list_blocking_ids(versions[0], versions[-1]) == expected


@pytest.mark.parametrize(
    ("stable_score", "candidate_score", "is_blocked"),
    [
        (40, 10.75, False),
        (40, CAP, True),
        (10.25, 10.125, False),  # The cap cannot protect it, but the threshold does.
        (10.25, THRESHOLD, True),
        (THRESHOLD, 1, True),  # It has failed at its station, on an earlier version.
    ],
)
async def test_a_defect_is_judged_under_its_cap(plant, stable_score, candidate_score, is_blocked):
    stable = await plant.publish_rows(create_points(0))
    await plant.register_defect("crack", create_points(stable_score))
    candidate = await plant.publish_rows(create_points(stable_score - candidate_score))
    assert await plant.list_blocking_ids(stable, candidate) == ["crack"] * is_blocked


async def test_a_renewed_cap_applies_to_a_known_pair_of_versions(plant):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40)
    await plant.register_defect("crack", crack)
    candidate = await plant.publish_rows(create_points(25))
    assert await plant.list_blocking_ids(stable, candidate) == []
    await plant.register_defect("crack", crack, cap=20)
    assert await plant.list_blocking_ids(stable, candidate) == ["crack"]


async def test_only_a_renewal_that_can_change_a_promotion_fails_it(plant):
    async def count_revisions(threshold, cap):
        message = DefectThreshold(threshold=threshold, threshold_cap=cap)
        revision = (await plant.read_state()).gate_revision
        await plant.registrations.renew_threshold(plant.archive, "line-1", message, STATION)
        return (await plant.read_state()).gate_revision - revision

    await plant.register_defect("crack", create_points(40))
    assert [await count_revisions(*pair) for pair in ((9, 10), (9.5, 10), (10, 11))] == [0, 0, 1]
    snapshot = await read_snapshot(plant.archive.coordinator, "p")
    block = GateBlock(since=0, defect_count=1, defects=())
    await write_state(plant.archive, snapshot, msgspec.structs.replace(snapshot.state, block=block))
    assert await count_revisions(9, 10) == 1


@pytest.mark.parametrize("kind", ["evaluation_part", "registration", "restored_record"])
async def test_the_transaction_that_adds_a_defect_separates_stable_from_the_head(plant, kind):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40)
    await plant.add_part("good", "good", create_points(1))
    message = DefectThreshold(threshold=THRESHOLD, threshold_cap=CAP)
    await plant.registrations.renew_threshold(plant.archive, "line-1", message, STATION)
    assert (await plant.read_state()).stable is None
    plant.archive.replicate_entries = AsyncMock(side_effect=UnavailableError("a crash"))
    with pytest.raises(UnavailableError, match="a crash"):
        if kind == "evaluation_part":
            await plant.add_part("crack", "defective", crack)
        elif kind == "registration":
            await plant.registrations.register_defect(plant.archive, "line-1", "crack", crack, "s")
        else:
            part = StoredPart(part_id="crack", label="defective", patch_count=1, digest="")
            record = msgspec.structs.replace(create_record("ada"), key="part/crack", value=part)
            await RecordSet(plant.archive).add_records([record])
    state = await plant.read_state()
    assert (state.stable.version, state.gate_revision) == (stable.version, 1)


async def test_healthy_versions_need_no_search_of_the_bank_after_the_first(plant, create_rows):
    stable = await plant.publish_rows(create_points(0))
    for index in range(5):
        await plant.register_defect(f"crack-{index}", create_points(40, 30, 20, axis=index))
    for seed in range(3):
        candidate = await plant.publish_rows(create_rows(20, seed))
        assert await plant.list_blocking_ids(stable, candidate) == []
        stable = candidate
    assert plant.scored_patch_count == 5


async def test_stable_is_judged_without_its_removed_rows(plant):
    crack = create_points(40)
    await plant.submit_rows(create_points(0))
    mistake = await plant.submit_rows(crack)
    stable = await plant.node.publish_version()
    await plant.add_part("good", "good", create_points(2, axis=5))
    await plant.add_part("crack", "defective", crack)
    candidate = await plant.publish_rows(crack + 0.1)
    assert await plant.list_blocking_ids(stable, candidate) == []
    await plant.node.retract_contribution(mistake)
    assert await plant.list_blocking_ids(stable, candidate) == ["crack"]
    plant.knows_removals = False
    plant.gate = PromotionGate(plant.registrations, SimpleNamespace(score_bank=plant._score_bank))
    with pytest.raises(UnavailableError, match="lacks the newest removals"):
        await plant.list_blocking_ids(stable, candidate)


@pytest.mark.parametrize("is_removal_published", [False, True])
async def test_a_replica_that_lacks_a_removal_exposes_no_defective_part(
    plant, is_removal_published
):
    crack = create_points(1, 40)
    await plant.submit_rows(create_points(0))
    mistake = await plant.submit_rows(crack[1:])
    stable = await plant.node.publish_version()
    await plant.add_part("good", "good", create_points(2, axis=5))
    await plant.add_part("crack", "defective", crack)
    candidate = await plant.publish_rows(crack[1:] + 0.1)
    await plant.node.retract_contribution(mistake)
    if is_removal_published:
        candidate = await plant.node.publish_version()
    assert await plant.list_blocking_ids(stable, candidate) == ["crack"]
    plant.knows_removals = False
    with pytest.raises(UnavailableError, match="lacks the newest removals"):
        await plant.list_blocking_ids(stable, candidate)


async def test_a_removal_near_a_good_part_ends_no_protection(plant):
    crack, variant = create_points(20), create_points(40, axis=5)
    await plant.submit_rows(create_points(0))
    healthy = await plant.submit_rows(variant)
    stable = await plant.node.publish_version()
    await plant.add_part("good", "good", variant + 0.5)
    await plant.add_part("crack", "defective", crack)
    await plant.node.retract_contribution(healthy)
    assert await plant.list_blocking_ids(stable, await plant.publish_rows(variant + 0.1)) == []
    assert await plant.list_blocking_ids(stable, await plant.publish_rows(crack)) == ["crack"]


async def test_the_version_without_the_retracted_cover_passes(plant):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40)
    await plant.register_defect("crack", crack)
    mistake = await plant.submit_rows(crack)
    blocked = await plant.node.publish_version()
    await plant.node.retract_contribution(mistake)
    repaired = await plant.publish_rows(create_points(1))
    assert await plant.list_blocking_ids(stable, blocked) == ["crack"]
    assert await plant.list_blocking_ids(stable, repaired) == []


@pytest.mark.parametrize("ending", ["dismissal", "removal"])
async def test_a_registration_ends(plant, ending):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40)
    await plant.register_defect("crack", crack)
    candidate, arguments = await plant.publish_rows(crack), (plant.archive, "line-1", "crack")
    assert await plant.list_blocking_ids(stable, candidate) == ["crack"]
    if ending == "dismissal":
        await plant.registrations.dismiss_defect(*arguments, "ada", "a good part")
        await plant.register_defect("crack", crack)  # The station's repetition does not undo it.
    else:
        await plant.registrations.unregister_defect(*arguments, "line-1")
    assert await plant.list_blocking_ids(stable, candidate) == []
    assert not await plant.gate.has_registrations(plant.archive)


async def test_revoking_a_stations_credentials_ends_no_protection(plant):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40)
    await plant.register_defect("crack", crack)
    await plant.store_credentials(msgspec.structs.replace(STATION, revoked=True))
    assert await plant.list_blocking_ids(stable, await plant.publish_rows(crack)) == ["crack"]


async def test_registrations_and_the_set_are_refused_beyond_their_limits(plant, monkeypatch):
    monkeypatch.setattr(evaluation, "MAX_STATION_DEFECT_COUNT", 2)
    monkeypatch.setattr(evaluation, "MAX_PART_TYPE_DEFECT_COUNT", 3)
    monkeypatch.setattr(evaluation, "MAX_EVALUATION_PART_COUNT", 2)
    monkeypatch.setattr(evaluation, "MAX_EVALUATION_SET_BYTES", 3 * 64)
    other, patches = msgspec.structs.replace(STATION, subject="line-2"), create_points(40)
    for defect_id, caller in (("a", STATION), ("b", STATION), ("a", other)):
        await plant.register_defect(defect_id, patches, caller)
    with pytest.raises(InvalidInputError, match="station_id='line-1' has reached the limit of 2"):
        await plant.register_defect("c", patches)
    with pytest.raises(InvalidInputError, match="part_type='p' has reached the limit of 3"):
        await plant.register_defect("b", patches, other)
    await plant.add_part("a", "good", patches)
    with pytest.raises(InvalidInputError, match="2 parts and 256 bytes"):
        await plant.add_part("b", "good", create_points(1, 2, 3))
    await plant.add_part("b", "good", patches)
    with pytest.raises(InvalidInputError, match="3 parts and 192 bytes"):
        await plant.add_part("c", "good", patches)
    await plant.sets.remove_part(
        plant.archive, PartRemovalQuery(part_id="a", reason="mislabelled"), "ada"
    )
    await plant.add_part("c", "good", patches)
    assert len(await RecordSet(plant.archive).read_latest()) == 8


@pytest.mark.parametrize("is_published", [False, True])
async def test_a_delayed_attempt_undoes_no_later_change(plant, is_published):
    archive, sets, registrations = plant.archive, plant.sets, plant.registrations
    crack, defect = create_points(40), (plant.archive, "line-1", "crack")
    await plant.publish_rows(create_points(0))
    await plant.register_defect("dent", create_points(30))
    addition = EvaluationPartQuery(part_id="a", label="good", request_id="1" * 32)
    removal = PartRemovalQuery(part_id="a", reason="mislabelled", request_id="2" * 32)
    attempts = [
        lambda: sets.add_part(archive, addition, crack, "ada"),
        lambda: sets.remove_part(archive, removal, "ada"),
        lambda: registrations.register_defect(*defect, crack + 1, "line-1", "3" * 32),
        lambda: registrations.dismiss_defect(*defect, "ada", "a good part", "4" * 32),
        lambda: registrations.unregister_defect(*defect, "line-1", "5" * 32),
    ]
    for send_attempt in attempts:
        await send_attempt()
        await send_attempt()  # The reply was lost.
    await plant.add_part("a", "defective", crack)
    await plant.register_defect("crack", crack)
    if is_published:
        await plant.publish_rows(create_points(1))
    expected = await RecordSet(archive).read_latest()
    for send_attempt in attempts:
        with pytest.raises(ConflictError, match="superseded"):
            await send_attempt()
    assert await RecordSet(archive).read_latest() == expected


async def test_lost_patches_are_named_and_a_repetition_stores_them_again(plant, nodes):
    stable, crack = await plant.publish_rows(create_points(0)), create_points(40)
    await plant.register_defect("crack", crack)
    candidate = await plant.publish_rows(crack + 0.1)
    blob = (await RecordSet(plant.archive).read_latest())["defect/line-1/crack"].blob
    for node in nodes:
        node.blobs.delete(blob)
    plant.archive.fetcher.fetch_blobs = AsyncMock(side_effect=MissingBlobError(blob))
    plant.archive.confirm_missing_blobs = AsyncMock(return_value=[blob])
    with pytest.raises(UnavailableError, match="patches of defect_id='crack' of station_id="):
        await plant.list_blocking_ids(stable, candidate)
    del plant.archive.fetcher.fetch_blobs
    await plant.register_defect("crack", crack)
    assert await plant.list_blocking_ids(stable, candidate) == ["crack"]


@pytest.mark.parametrize("seed", range(8))
async def test_the_gate_blocks_the_parts_that_an_evaluation_would_newly_miss(plant, seed):
    random = np.random.default_rng(seed)

    def draw_rows(count, scale=1.0):
        return (scale * random.standard_normal((count, 16))).astype(np.float32)

    stable = await plant.publish_rows(draw_rows(30))
    defective = [draw_rows(2, random.uniform(1, 1.8)) for _ in range(12)]
    for index, patches in enumerate(defective):
        await plant.add_part(f"defective-{index}", "defective", patches)
    for index in range(6):
        await plant.add_part(f"good-{index}", "good", draw_rows(2))
    candidate = await plant.publish_rows(np.concatenate([draw_rows(300), *defective[:seed]]))
    report = await plant.sets.evaluate_version(
        plant.archive, EvaluationQuery(baseline_version=stable.version)
    )
    assert report.threshold < report.baseline.threshold
    expected = set(report.missed_part_ids) - set(report.baseline.missed_part_ids)
    assert set(await plant.list_blocking_ids(stable, candidate)) == expected
    assert expected or seed < 4
