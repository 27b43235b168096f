"""After any sequence of steps, no defect that has failed on `stable` passes on a later `stable`."""

import asyncio
import contextlib
import itertools

import numpy as np
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from refbank.banks.export import read_row_ids, read_vectors
from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.channels import DefectName
from refbank.protocol.outlier_rule import find_high_scores
from refbank.server.ingest.record_set import RecordSet
from refbank.server.quality import protections
from tests.server.gate_plant import THRESHOLD, Plant, create_points

# Any of these can be a row, a good part or a defect. They lie 4 to 40 from the first row.
POINTS = [create_points(size, axis=axis) for axis in range(3) for size in (4, 16, 24, 40)]
INDEX = st.integers(0, len(POINTS) - 1)
STEP = st.one_of(
    *(
        st.tuples(st.just(name), INDEX)
        for name in (
            *("upload_point", "retract_upload", "resize_bank", "set_policy"),
            *("add_good_part", "remove_good_part", "add_defective_part", "remove_defective_part"),
            *("register_defect", "promote_version", "override_gate", "run_gate"),
        )
    )
)
# A crash after that number of a step's writes, or a retraction after that number of its searches
# and results of the gate.
FAULT = st.one_of(st.none(), st.tuples(st.sampled_from(["crash", "removal"]), st.integers(1, 4)))


class Model:
    """Applies steps to a plant, and checks them with float64 scans and its own protected set."""

    def __init__(self, plant):
        self.plant, self.receipts, self.removed_ids = plant, [], set()
        self.protected, self.accepted = set(), set()  # of (station ID, defect ID)
        self.stable = self.remaining_write_count = None
        self._observe_gate()
        self._store = plant.node.coordinator.store
        self._transact, self._store.transact = self._store.transact, self._transact_until_crash

    def _observe_gate(self):
        async def judge_version(*arguments):
            defects = await find_blocking_defects(*arguments)
            await self.plant.on_scoring()
            return defects

        find_blocking_defects = self.plant.gate.find_blocking_defects
        self.plant.gate.find_blocking_defects = judge_version

    async def _transact_until_crash(self, **options):
        if self.remaining_write_count == 0:
            raise UnavailableError("the node has crashed")
        result = await self._transact(**options)
        if self.remaining_write_count and options.get("puts"):
            self.remaining_write_count -= 1
        return result

    # Steps

    async def upload_point(self, index):
        self.receipts.append(await self.plant.submit_rows(POINTS[index] + len(self.receipts) / 100))
        await self.plant.node.publish_version()

    async def retract_upload(self, index, *, publishes=True):
        if not self.receipts:
            return
        record = await self.plant.node.retract_contribution(
            self.receipts.pop(index % len(self.receipts))
        )
        self.removed_ids.add(record.first_vector_id)
        if publishes and index % 2:
            await self.plant.node.publish_version()

    async def resize_bank(self, index):
        await self.plant.resize_bank(1 + index // 2)

    async def set_policy(self, index):
        await self.plant.set_policy("auto" if index % 3 else "manual")

    async def add_good_part(self, index):
        await self.plant.add_part(f"good-{index}", "good", POINTS[index] + 0.25)

    async def add_defective_part(self, index):
        await self.plant.add_part(f"defective-{index}", "defective", POINTS[index])

    async def _remove_part(self, label, index):
        if names := sorted(name for _, name in await self.read_parts() if name.startswith(label)):
            await self.plant.remove_part(names[index % len(names)])

    async def remove_good_part(self, index):
        await self._remove_part("good", index)

    async def remove_defective_part(self, index):
        await self._remove_part("defective", index)

    async def register_defect(self, index):
        if self.compute_score(self.stable, index) > THRESHOLD:
            await self.plant.register_defect(f"known-{index}", POINTS[index])

    async def promote_version(self, index, **options):
        if (count := self.plant.archive.version - self.stable.version) > 0:
            with contextlib.suppress(ConflictError):
                await self.plant.promote_version(self.stable.version + 1 + index % count, **options)

    async def override_gate(self, index):
        self.accepted = set(sorted(self.protected, key=str)[index % 2 :])
        names = tuple(DefectName(station_id=owner, defect_id=name) for owner, name in self.accepted)
        await self.promote_version(index, override_gate=True, accepted_defects=names)

    async def run_gate(self, _):
        await self.plant.run_gate()

    # The check

    async def read_parts(self):
        """Return the station and ID of each stored part and defect. A crash may have added one."""
        values = [r.value for r in (await RecordSet(self.plant.archive).read_latest()).values()]
        parts = {(None, value.part_id) for value in values if hasattr(value, "part_id")}
        return parts | {(v.station_id, v.defect_id) for v in values if hasattr(v, "defect_id")}

    def compute_score(self, manifest, index, offset=0.0, removed_ids=()):
        store = self.plant.archive.store
        ids = np.setdiff1d(read_row_ids(store, manifest), list(removed_ids)).astype(np.int64)
        distances = np.linalg.norm(
            read_vectors(store, ids) - (POINTS[index] + offset).astype(float), axis=1
        )
        return np.float32(distances.min(initial=np.inf))

    def select_failing(self, manifest, parts, removed_ids=()):
        indices = {part: int(part[1].rpartition("-")[2]) for part in parts}
        good = {part for part in parts if part[1].startswith("good")}
        scores = np.array(
            [self.compute_score(manifest, indices[part], 0.25) for part in good], float
        )
        threshold = scores[~find_high_scores(scores)].max() if good else np.inf
        return {
            part
            for part in parts - good
            if self.compute_score(manifest, indices[part], 0.0, removed_ids)
            > (THRESHOLD if part[0] else threshold)
        }

    async def check_invariant(self):
        parts, previous = await self.read_parts(), self.stable
        self.stable = await self.plant.archive.find_manifest(await self.plant.read_stable_version())
        self.protected &= parts
        if previous and self.stable.rows_digest != previous.rows_digest:
            passing = self.protected - self.select_failing(self.stable, parts)
            assert self.stable.version > previous.version and passing <= self.accepted
            self.protected -= passing
        self.protected |= self.select_failing(self.stable, parts, self.removed_ids)

    async def run_step(self, name, index, fault):
        async def retract_during_search():
            if next(search_counts) == count:
                await self.retract_upload(index, publishes=False)
                await self.check_invariant()

        (kind, count), search_counts = fault or (None, 0), itertools.count(1)
        if kind == "crash" and name not in ("upload_point", "retract_upload", "resize_bank"):
            self.remaining_write_count = count
        if kind == "removal" and name in ("promote_version", "override_gate", "run_gate"):
            self.plant.on_scoring.side_effect = retract_during_search
        try:
            await getattr(self, name)(index)
        except UnavailableError as error:
            assert self.remaining_write_count == 0 or "lacks the newest removals" in str(error)
            self.plant.create_components()
            self._observe_gate()
        self.remaining_write_count = self.plant.on_scoring.side_effect = None
        await self.check_invariant()
        self.accepted = set()


@settings(
    max_examples=settings().max_examples // 2,
    derandomize=True,
    suppress_health_check=list(HealthCheck),
)
@given(steps=st.lists(st.tuples(STEP, FAULT, st.booleans()), min_size=12, max_size=24))
@example(  # The defect passes through an upload, which is retracted while a copy is judged.
    steps=[
        (("upload_point", 11), None, True),
        (("add_defective_part", 11), None, False),
        (("upload_point", 11), None, False),
        (("run_gate", 1), ("removal", 4), False),
    ]
)
def test_a_defect_that_has_failed_on_stable_never_passes_there(
    tmp_path_factory, create_group, monkeypatch, steps
):
    async def run_steps():
        model = Model(plant := Plant((await create_group(tmp_path_factory.mktemp("gate")))[0]))
        await plant.publish_rows(create_points(0))
        await model.check_invariant()
        for name, index in ("upload_point", 3), ("add_good_part", 3), ("add_defective_part", 5):
            await model.run_step(name, index, None)
        for (name, index), fault, runs_gate in steps:
            await model.run_step(name, index, fault)
            if runs_gate:
                await model.run_step("run_gate", index, fault)

    monkeypatch.setattr(protections, "_MAX_ADDITION_GAP_SECONDS", 0.0)  # Each is its own change.
    asyncio.run(run_steps())
