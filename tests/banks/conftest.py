import msgspec
import numpy as np
import pytest

from refbank.banks import layout, merging, shard_cache
from refbank.banks.store import PartTypeStore
from refbank.banks.subtasks import SINGLE_NODE
from refbank.banks.tasks import plan_merge_tasks
from refbank.protocol.ledger import Contribution, Receipt, Retraction
from refbank.protocol.messages import PartType
from refbank.vectors import compute_vectors_digest


class Publisher:
    """Drives one store as the server does, and keeps all vectors for brute-force checks."""

    def __init__(self, directory, dimension=8, capacity=100, shard_count=3):
        self.store = PartTypeStore(directory)
        self.part_type = PartType(
            name="panel",
            dimension=dimension,
            capacity=capacity,
            extractor_id=None,
            epsilon=0.01,
            shard_count=shard_count,
            group="main",
        )
        self.head = self.compaction = None
        self.may_compact, self.group = True, SINGLE_NODE
        self.vectors = {}  # by contribution ID
        self.rng = np.random.default_rng(0)

    def create_contribution(self, vectors, station_id="s0", residual_radius=0.0):
        """`vectors` is an array, or a number of random rows."""
        if isinstance(vectors, int):
            vectors = self.rng.standard_normal((vectors, self.part_type.dimension))
        vectors = np.asarray(vectors, np.float32)
        sequence = len(self.vectors)
        receipt = Receipt(
            contribution_id=f"c{sequence}",
            part_type="panel",
            station_id=station_id,
            sequence=sequence,
            digest=compute_vectors_digest(vectors),
            row_count=len(vectors),
            acknowledged_at=1000.0 + sequence,
        )
        self.vectors[receipt.contribution_id] = vectors
        blob = self.store.write_contribution(vectors)
        return Contribution(receipt=receipt, blob=blob, residual_radius=residual_radius)

    def get_all_vectors(self):
        return np.concatenate(list(self.vectors.values()))

    def run_tasks(self, tree):
        children = [self.run_tasks(child) for child in tree.children]
        task = msgspec.json.decode(msgspec.json.encode(tree.task), type=type(tree.task))
        output = merging.run_merge_task(self.store.directory, task, [c[-1] for c in children], 1)
        return [*(digest for outputs in children for digest in outputs), output]

    def build_draft(
        self,
        contributions=(),
        retracted=(),
        base=None,
        version=None,
        recompute=False,
        withdrawals=(),
    ):
        base = base or self.head
        retracted_ids = {contribution.receipt.contribution_id for contribution in retracted}
        tree = plan_merge_tasks(self.part_type, base, contributions, retracted_ids)
        retractions = [
            Retraction(
                contribution_id=contribution.receipt.contribution_id,
                retracted_by="admin",
                reason="defect",
                retracted_at=5.0,
            )
            for contribution in retracted
        ]
        return merging.build_draft(
            self.store.directory,
            self.part_type,
            base,
            version or (self.head.version + 1 if self.head else 1),
            contributions,
            retractions,
            self.run_tasks(tree) if tree and not recompute else [],
            1.0,
            1,
            withdrawals=withdrawals,
            recompute=recompute,
            compaction=self.compaction,
            may_compact=self.may_compact,
            group=self.group,
        )

    def prepare_compaction(self):
        self.compaction = layout.prepare_compaction(
            self.store.directory, self.part_type, self.head, 1
        )
        return self.compaction

    def commit_draft(self, manifest):
        self.store.append_version(manifest)
        self.head = manifest
        return manifest

    def publish_version(self, *arguments, **options):
        return self.commit_draft(self.build_draft(*arguments, **options))

    def publish_random_rows(self, *row_counts):
        return self.publish_version([self.create_contribution(count) for count in row_counts])


@pytest.fixture
def create_publisher(tmp_path):
    shard_cache.retain_shards([])
    return lambda name="store", **options: Publisher(tmp_path / name, **options)


@pytest.fixture
def publisher(create_publisher):
    return create_publisher()
