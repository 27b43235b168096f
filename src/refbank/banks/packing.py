"""Moves permanent blobs into packs, and chooses the packs to copy. It does not import Numba.

A loose blob is deleted only after its pack is durable, so a crash leaves at most a partial file or
two copies of a blob.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Iterator, Mapping

from refbank.banks.disk_space import check_spare_space
from refbank.failpoints import trigger_failpoint
from refbank.protocol.packs import PackSummary
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.packs import MAX_PACK_BLOB_COUNT, decode_digests, encode_pack_header

MAX_PACK_BYTES = 2**29  # A pack ends with the blob that reaches this size.
_SAMPLE_COUNT = 5


def write_pack(blobs: BlobStore, sizes: Mapping[str, int]) -> None:
    """Pack the blobs that have these `sizes`, and delete their loose copies.

    Raises InsufficientSpaceError, or MissingBlobError if one of them is absent or corrupt.
    """
    header = encode_pack_header(sizes)
    if blobs.files.path is not None:
        check_spare_space(blobs.directory, len(header) + sum(sizes.values()))
    with contextlib.closing(blobs.create_writer()) as writer:
        writer.write(header)
        for digest, size in sizes.items():
            written_bytes = 0
            for chunk in blobs.read_chunks(digest):
                writer.write(chunk)
                written_bytes += len(chunk)
            if written_bytes != size:  # A corrupt copy was measured, and has been replaced.
                raise MissingBlobError(digest)
        trigger_failpoint("pack-before-commit")
        name = writer.commit()
    trigger_failpoint("pack-before-install")
    blobs.install_pack(name)
    trigger_failpoint("pack-after-install")
    for index, digest in enumerate(sizes):
        blobs.delete(digest)
        if index == len(sizes) // 2:
            trigger_failpoint("pack-during-deletion")


def plan_packs(
    blobs: BlobStore, digests: Iterable[str], blob_count: int = MAX_PACK_BLOB_COUNT
) -> Iterator[dict[str, int]]:
    """Group the loose ones of `digests` into full packs. Each is an argument of `write_pack`."""
    sizes, byte_count = dict[str, int](), 0
    for digest in digests:
        if digest not in sizes and (size := blobs.measure_loose_blob(digest)) is not None:
            sizes[digest], byte_count = size, byte_count + size
        if len(sizes) == blob_count or byte_count >= MAX_PACK_BYTES:
            yield sizes
            sizes, byte_count = {}, 0


def rewrite_damaged_packs(blobs: BlobStore) -> None:
    """Replace each damaged pack by one of its blobs that are intact or have been repaired."""
    for name, entries in blobs.packs.read_index().damaged.items():
        sizes = {}
        for digest in entries:
            with contextlib.suppress(MissingBlobError):
                sizes[digest] = blobs.measure_blob(digest)
        if sizes:
            write_pack(blobs, sizes)
        blobs.packs.delete_damaged(name)


def summarize_packs(blobs: BlobStore) -> list[PackSummary]:
    summaries = []
    for name in blobs.packs.read_index().names:
        with contextlib.suppress(FileNotFoundError):
            digests = blobs.packs.list_blobs(name)
            samples = digests[:: max(len(digests) // _SAMPLE_COUNT, 1)][:_SAMPLE_COUNT]
            summaries.append(PackSummary(name, tuple(decode_digests(samples))))
    return summaries


def select_missing_packs(blobs: BlobStore, summaries: Iterable[PackSummary]) -> list[str]:
    """Return the packs of another store of which `blobs` seems to lack most blobs.

    Two stores may have packed the same blobs differently, so the names alone do not tell.
    """
    return [
        summary.digest
        for summary in summaries
        if 2 * sum(digest in blobs for digest in summary.samples) < len(summary.samples)
    ]
