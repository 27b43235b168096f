"""Any order and repetition of uploads, holds, removals, losses and restores gives the same rows.

The model computes the removed rows from the scenario's own description of each row, without the
resolver. Every version is compared with it, and so is the end of each of several schedules.
"""

import asyncio
import contextlib
import itertools
import random
import shutil
from dataclasses import dataclass

import msgspec
import numpy as np
import pytest

from refbank.errors import ConflictError, NotFoundError, ReviewError, UnavailableError
from refbank.protocol.ledger import (
    Contribution,
    ContributionQuery,
    Removal,
    compute_contribution_id,
)
from refbank.protocol.messages import Credential
from refbank.protocol.origins import Approval, ApprovalRows, Original, Origins
from refbank.protocol.removals import convert_to_stored
from refbank.protocol.reviews import Rejection
from refbank.protocol.withdrawals import RowSelection, WithdrawalRequest
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.ingest import orphans
from refbank.server.ingest.orphaned_removals import repeat_removals
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ingest.retractions import Retractions
from refbank.server.ingest.reviews import Reviews
from refbank.server.ingest.withdrawals import Withdrawals
from refbank.vectors import compute_vectors_digest

STEP_COUNT = 45
ROW_COUNT = 6


@dataclass(frozen=True)
class Row:
    """An approved patch. A resend has the same `Row` as its original."""

    value: int
    batch_id: int


@dataclass(frozen=True)
class ModelUpload:
    station_id: str
    sequence: int
    rows: tuple[Row, ...]
    original: "ModelUpload | None" = None

    @property
    def vectors(self):
        return np.repeat(np.float32([[row.value] for row in self.rows]), 16, axis=1)

    @property
    def contribution_id(self):
        return compute_contribution_id("p", self.station_id, compute_vectors_digest(self.vectors))

    @property
    def origins(self):
        approvals, originals = [], []
        for batch_id in {row.batch_id for row in self.rows}:
            indices = tuple(i for i, row in enumerate(self.rows) if row.batch_id == batch_id)
            approval = create_approval(batch_id)
            approvals.append(
                ApprovalRows(approval=approval, row_indices=indices, patch_indices=indices)
            )
        if self.original:
            digest = compute_vectors_digest(self.original.vectors)
            indices = tuple(map(self.original.rows.index, self.rows))
            originals.append(Original(digest=digest, row_indices=indices))
        return Origins(approvals=tuple(approvals), sent_at=1.0, originals=tuple(originals))

    def is_removed(self, row, removal):
        if removal.contribution_id is None:
            is_own = removal.station_id == self.station_id
            return is_own and removal.approval.batch_id == row.batch_id
        return any(
            upload.contribution_id == removal.contribution_id
            and (removal.kind != "withdrawal" or upload.rows.index(row) in removal.row_indices)
            for upload in filter(None, [self, self.original])
        )


def create_approval(batch_id):
    return Approval(batch_id=batch_id, approved_at=1.0)


def create_scenario(rng):
    """Both stations use the same batch IDs, and a batch spans uploads."""
    uploads, values = [], itertools.count()
    for station_id, sequence in itertools.product(("s1", "s2"), (1, 2, 3)):
        rows = tuple(Row(next(values), rng.randrange(6)) for _ in range(ROW_COUNT))
        uploads.append(ModelUpload(station_id, sequence, rows))
    for original in rng.sample(uploads, 3):
        rows = tuple(rng.sample(original.rows, ROW_COUNT - 2))
        uploads.append(ModelUpload(original.station_id, 10 + original.sequence, rows, original))
    targets = [
        {"kind": kind, "contribution_id": rng.choice(uploads).contribution_id}
        for kind in ("retraction", "rejection")
    ]
    for upload in rng.sample(uploads, 4):
        indices = tuple(sorted(rng.sample(range(len(upload.rows)), 2)))
        targets.append({"contribution_id": upload.contribution_id, "row_indices": indices})
    targets += [
        {"station_id": s, "approval": create_approval(rng.randrange(6))} for s in ("s1", "s2")
    ]
    fields = {"kind": "withdrawal", "author": "a", "reason": "r"}
    return uploads, [Removal(**fields | t, created_at=float(i)) for i, t in enumerate(targets)]


def list_expected_rows(uploads, removals):
    return {
        (upload.contribution_id, index)
        for upload in uploads
        for index, row in enumerate(upload.rows)
        if not any(upload.is_removed(row, removal) for removal in removals)
    }


class Schedule:
    """One random history of a cluster and its restores."""

    def __init__(self, rng, directory, create_group, uploads, removals):
        self.rng, self.directory, self.create_group = rng, directory, create_group
        self.uploads, self.removals, self.group_count = uploads, removals, 0
        self.acknowledged = set()  # the removals that the current cluster must have
        self.receipts = set()  # likewise
        self.backup = None

    async def start_cluster(self, feature_level):
        self.group_count += 1
        self.nodes = await self.create_group(self.directory / str(self.group_count), feature_level)
        self.feature_level = feature_level

    @property
    def node(self):
        return self.rng.choice(self.nodes[:2])

    def open_reviews(self):
        node = self.node
        return Reviews(node.archive, node.archive.coordinator, node.ingest)

    @contextlib.contextmanager
    def allow_refusal(self, *error_types):
        """Below feature level 3, what release 0.5.0 cannot store is refused."""
        try:
            yield
        except (ReviewError, *error_types):
            pass
        except UnavailableError as error:
            assert self.feature_level < FEATURE_LEVEL_0_6
            assert "before every node runs" in str(error)

    async def submit_upload(self, upload=None, is_held=False):
        upload = upload or self.rng.choice(self.uploads)
        query = ContributionQuery(
            station_id=upload.station_id, sequence=upload.sequence, skip_review=not is_held
        )
        with self.allow_refusal():
            receipt = await self.node.ingest.submit_contribution(
                query, upload.vectors, origins=upload.origins, was_held=is_held
            )
            self.receipts.add(receipt)

    async def run_group(self):
        """Uploads, their resends, holds and removals at once, so that they share transactions."""
        steps = [self.submit_upload] * 6 + [self.hold_upload, self.add_removal, self.approve_upload]
        await asyncio.gather(*(step() for step in self.rng.choices(steps, k=10)))

    async def interrupt_group(self):
        """The callers of a group vanish at some step of it, and its transactions may commit."""
        earlier_tasks = asyncio.all_tasks()
        tasks = [asyncio.create_task(self.submit_upload()) for _ in range(6)]
        await asyncio.wait(tasks, timeout=self.rng.uniform(0, 0.1))
        for task in tasks:
            task.cancel()
        while running := asyncio.all_tasks() - earlier_tasks:
            await asyncio.wait(running)
        assert all(task.cancelled() or task.exception() is None for task in tasks)

    async def hold_upload(self):
        await self.submit_upload(is_held=True)

    async def approve_upload(self):
        for held in (await self.open_reviews().list_held_contributions())[:1]:
            with self.allow_refusal(ConflictError):
                await self.open_reviews().approve_contribution(held.contribution_id, "a")

    async def add_removal(self):
        removal = self.rng.choice(self.removals)
        with self.allow_refusal():
            await RemovalSet(self.node.archive).add_removals([removal])
            self.acknowledged.add(removal)

    async def request_removal(self):
        """Use the call that a user would, which refuses some targets."""
        removal, archive = self.rng.choice(self.removals), self.node.archive
        with self.allow_refusal(NotFoundError, ConflictError):
            if removal.kind == "retraction":
                await Retractions(archive).retract_contribution(convert_to_stored(removal))
            elif removal.kind == "rejection":
                rejection = Rejection(rejected_by="a", reason="r", rejected_at=1.0)
                await self.open_reviews().reject_contribution(removal.target, rejection)
            elif removal.contribution_id is None:
                await Withdrawals(archive).withdraw_batch(removal.station_id, removal.approval, "a")
            else:
                rows = RowSelection(contribution_id=removal.target, row_indices=removal.row_indices)
                await Withdrawals(archive).withdraw_rows(
                    WithdrawalRequest(reason="r", contributions=(rows,)),
                    Credential(credential_id="a", role="admin", subject="a"),
                )
            self.acknowledged.add(removal)

    async def upgrade_cluster(self):
        self.feature_level = FEATURE_LEVEL_0_6
        await self.node.coordinator.write_catalog(
            {}, {keys.FEATURE_LEVEL: b"%d" % FEATURE_LEVEL_0_6}
        )

    async def publish_version(self):
        """Return the live rows, which are the model's for the listed uploads."""
        node = self.node
        with contextlib.suppress(NotFoundError):  # No version exists yet.
            await node.publish_version()
        records = node.archive.store.history.list_contributions(2**62, None, -1, 100)
        live_rows = {
            (record.receipt.contribution_id, index)
            for record in records
            for index in range(0 if record.retraction else record.receipt.row_count)
            if record.first_vector_id + index not in record.withdrawn_vector_ids
        }
        listed_ids = [record.receipt.contribution_id for record in records]
        assert len(set(listed_ids)) == len(listed_ids)
        assert self.receipts <= {record.receipt for record in records}
        listed = [upload for upload in self.uploads if upload.contribution_id in listed_ids]
        assert live_rows == list_expected_rows(listed, self.acknowledged)
        return live_rows

    async def lose_tail(self):
        """The metadata store loses the tail, and a node's entry copies bring it back."""
        node = self.nodes[self.rng.randrange(2)]
        await node.coordinator.transact(deletes=[keys.format_tail_prefix("p")])
        self.receipts.clear()
        await node.archive.reconcile_copies()
        await repeat_removals(node.archive)
        for orphan in node.archive.orphans:
            if isinstance(orphan, Contribution) and self.rng.random() < 0.7:
                with self.allow_refusal(ConflictError):
                    await orphans._append_contribution(node.archive, node.ingest, orphan)

    async def take_backup(self):
        archive = self.node.archive
        head = await archive.read_head()
        await archive.fetch_permanent_blobs()
        if head is not None:
            await archive.fetcher.fetch_blobs((await archive.find_manifest(None)).list_blobs())
        page = await RemovalSet(archive).list_removals(head.version if head else 0)
        path = self.directory / f"backup-{self.rng.random()}"
        shutil.copytree(archive.store.blobs.directory, path)
        self.backup = (head, path, page.removals, set(self.acknowledged))

    async def restore_backup(self):
        if self.backup is None:
            return
        head, path, removals, acknowledged = self.backup
        await self.start_cluster(FEATURE_LEVEL_0_6)
        node, puts = self.nodes[0], {keys.FIRST_VERSION: b"1"}
        shutil.copytree(path, node.blobs.directory, dirs_exist_ok=True)
        if head is not None:
            puts[keys.HEADS + "p"] = msgspec.json.encode(head)
        await node.coordinator.write_catalog({}, puts)
        await RemovalSet(node.archive).add_removals(removals)
        self.acknowledged, self.receipts = set(acknowledged), set()

    async def run_steps(self, group_weight=0):
        """Return the live rows once every upload and removal has been repeated."""
        await self.start_cluster(self.rng.choice([2, FEATURE_LEVEL_0_6]))
        weights = {
            self.submit_upload: 6,
            self.hold_upload: 3,
            self.approve_upload: 2,
            self.add_removal: 3,
            self.request_removal: 3,
            self.publish_version: 4,
            self.upgrade_cluster: 0.5,
            self.lose_tail: 1,
            self.take_backup: 1.5,
            self.restore_backup: 1,
        }
        if group_weight:
            weights |= {self.run_group: group_weight, self.interrupt_group: group_weight}
            weights |= {self.submit_upload: 0, self.restore_backup: 3, self.lose_tail: 3}
        for step in self.rng.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            await step()
        await self.upgrade_cluster()
        for item in self.rng.sample(items := self.uploads + self.removals, len(items)):
            if isinstance(item, Removal):
                await RemovalSet(self.node.archive).add_removals([item])
                self.acknowledged.add(item)
            else:
                await self.submit_upload(item)
        return await self.publish_version()


@pytest.mark.parametrize("seed", range(12))
async def test_any_order_and_repetition_gives_the_same_live_rows(tmp_path, create_group, seed):
    rng = random.Random(seed)
    uploads, removals = create_scenario(rng)
    for index in range(3):
        schedule = Schedule(rng, tmp_path / str(index), create_group, uploads, removals)
        assert await schedule.run_steps() == list_expected_rows(uploads, removals)


@pytest.mark.parametrize("seed", range(8))
async def test_uploads_in_groups_give_the_same_live_rows(tmp_path, create_group, seed):
    rng = random.Random(seed)
    uploads, removals = create_scenario(rng)
    schedule = Schedule(rng, tmp_path, create_group, uploads, removals)
    assert await schedule.run_steps(group_weight=4) == list_expected_rows(uploads, removals)
