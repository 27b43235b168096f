"""A node of the group makes a draft's segments from its own rows, and always checks the digest."""

import asyncio
import functools

import msgspec
import numpy as np
import pytest

from refbank.banks.store import PartTypeStore
from refbank.banks.tasks import create_leaves
from refbank.errors import UnavailableError
from refbank.server.archive import assembly
from refbank.server.archive.assembly import SegmentAssembler

DIMENSION = 256


class Source:
    """Stands in for a `RemoteBlob`, and counts what it sends."""

    def __init__(self, blobs, sent_sizes, alter_content, digest):
        self._content, self._sent_sizes = alter_content(bytes(blobs.read(digest))), sent_sizes
        self.size = blobs.measure_blob(digest)

    async def read_chunks(self, start, stop):
        if len(self._content) < min(stop, self.size):
            raise UnavailableError("the connection was reset")
        self._sent_sizes.append(len(self._content[start:stop]))
        yield self._content[start:stop]

    async def read_bytes(self, start, stop):
        return b"".join([chunk async for chunk in self.read_chunks(start, stop)])


@pytest.fixture
def publisher(create_publisher):
    return create_publisher(dimension=DIMENSION, capacity=10_000, shard_count=2)


@pytest.fixture
def assemble(publisher, tmp_path, monkeypatch):
    """Return a function that returns the digests that remain missing, and the bytes sent."""
    monkeypatch.setattr(assembly, "_READ_BYTES", 100 * 4 * DIMENSION)
    store = PartTypeStore(tmp_path / "other")

    def assemble(contributions, digests, alter_content=bytes, repeat_count=1):
        head, blobs, sent_sizes = publisher.head, publisher.store.blobs, []
        for digest in set(blobs.list_digests()) - set(digests):
            store.blobs.write(blobs.read_chunks(digest))
        if head is not None:
            store.extend_history(head)
        leaves = create_leaves(contributions, head.next_vector_id if head else 0)
        open_remote = functools.partial(Source, blobs, sent_sizes, alter_content)

        async def run_requests():
            assembler = SegmentAssembler(store)
            arguments = publisher.part_type, digests, leaves, open_remote
            await asyncio.gather(
                *(assembler.assemble_segments(*arguments) for _ in range(repeat_count))
            )

        asyncio.run(run_requests())
        assert not list(store.blobs.directory.glob("*.partial"))
        assert all(store.blobs.verify(digest) for digest in digests if digest in store.blobs)
        return store.blobs.find_missing(digests), sum(sent_sizes)

    return assemble


@pytest.mark.parametrize(
    ("head_row_count", "new_row_count"),
    [
        pytest.param(0, 1000, id="first bases"),
        pytest.param(1000, 1500, id="bases with published rows"),
        pytest.param(3000, 100, id="deltas"),
    ],
)
def test_no_float32_row_crosses_the_link(publisher, assemble, head_row_count, new_row_count):
    old_blobs = publisher.publish_random_rows(head_row_count).list_blobs() if head_row_count else []
    contributions = [publisher.create_contribution(new_row_count) for _ in range(2)]
    draft = publisher.build_draft(contributions)
    digests = [d for shard in draft.shards for d in shard.list_blobs() if d not in old_blobs]
    missing, sent_bytes = assemble(contributions, digests, repeat_count=2)
    row_count = 2 * new_row_count if draft.list_deltas() else draft.row_count
    other_bytes = sum(map(publisher.store.blobs.measure_blob, digests)) - row_count * 4 * DIMENSION
    assert not missing
    assert sent_bytes <= other_bytes + 8 * row_count + len(digests) * assembly.HEADER_BYTES


@pytest.mark.parametrize("fault", ["order", "absent", "corrupt", "truncated", "garbage"])
def test_a_failed_assembly_stores_nothing(publisher, assemble, fault):
    contributions = [publisher.create_contribution(500) for _ in range(2)]
    digests = [shard.base for shard in publisher.build_draft(contributions).shards]
    if fault == "order":
        contributions.reverse()
    elif fault == "absent":
        contributions[0] = msgspec.structs.replace(contributions[0], blob="0" * 64)
    alter_content = {
        "corrupt": lambda content: content[:-1] + bytes([content[-1] ^ 1]),
        "truncated": lambda content: content[:-100],
        "garbage": lambda content: bytes(len(content)),
    }.get(fault, bytes)
    assert assemble(contributions, digests, alter_content)[0] == digests


def test_a_few_rows_of_large_uploads_are_downloaded(publisher, assemble):
    rows = np.repeat(publisher.rng.standard_normal((100, DIMENSION)), 20, axis=0)
    contributions = [publisher.create_contribution(rows)]
    digests = [shard.base for shard in publisher.build_draft(contributions).shards]
    assert assemble(contributions, digests)[0] == digests
