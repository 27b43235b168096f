"""Applies a version's row changes to the shards that a station has, whatever its new bases.

A station searches all shards together, so any partition of the version's rows gives its exact
scores. The changes become deltas of the station's own, until it has the new bases.
"""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from refbank.banks.row_changes import compute_rows_digest, read_row_changes, subtract_ids
from refbank.banks.segments import read_segment
from refbank.banks.shard_loading import OpenShard
from refbank.banks.shards import DELTA_KIND, write_delta
from refbank.errors import UnavailableError
from refbank.protocol.manifests import Manifest, ShardLayout
from refbank.protocol.routing import Router
from refbank.replication.source import BlobSource
from refbank.replication.threads import run_at_low_priority
from refbank.search import Cancellation
from refbank.station.replica.ancestry import fetch_chain
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds, Vectors


def _join_ids(id_arrays: Sequence[VectorIds]) -> VectorIds:
    # A stable sort merges ascending runs in linear time.
    return np.sort(np.concatenate([np.empty(0, np.int64), *id_arrays]), kind="stable")


def _compute_changes(
    blobs: BlobStore,
    chain: Sequence[Manifest],
    loaded: Mapping[int, OpenShard],
    extended: Mapping[int, OpenShard],
) -> tuple[VectorIds, dict[int, VectorIds]]:
    """Return the IDs to add to the shards besides `extended`, and those to remove from each."""
    held_ids = {shard: loaded[shard].index.get_row_ids() for shard in loaded}
    ids = _join_ids(list(held_ids.values()))
    for manifest in reversed(chain):
        changes = read_row_changes(blobs, manifest.row_changes)
        ids = _join_ids([subtract_ids(ids, changes["removed"]), changes["added"]])
    if compute_rows_digest(ids) != chain[0].rows_digest:
        raise UnavailableError(
            f"the row changes do not give the rows of version={chain[0].version}"
        )
    for shard in extended.values():
        ids = subtract_ids(ids, shard.index.get_row_ids())
    removed_ids = {}
    for index in loaded.keys() - extended.keys():
        removed_ids[index] = subtract_ids(held_ids[index], ids)
        ids = subtract_ids(ids, held_ids[index])
    return ids, removed_ids


def _group_deltas(chain: Sequence[Manifest]) -> list[list[str]]:
    """Return the chain's deltas in groups to fetch at once, by the likelihood of a new row.

    The newest deltas of the head come first. After a compaction they repeat the rows of earlier
    versions, whose deltas are then assembled without a download.
    """
    groups = [
        [digest for shard in chain[0].shards for digest in shard.deltas[-1:]],
        [digest for item in chain for shard in item.shards for digest in shard.deltas[-1:]],
        [digest for item in chain for digest in item.list_deltas()],
    ]
    return [
        [digest for digest in dict.fromkeys(group) if digest not in previous]
        for previous, group in zip([[], *groups], groups, strict=False)
    ]


async def _collect_rows(
    blobs: BlobStore,
    source: BlobSource,
    chain: Sequence[Manifest],
    shards: Iterable[OpenShard],
    ids: VectorIds,
) -> Vectors:
    """Return the verified rows with the ascending `ids`.

    A readmitted row may be only in the files of `shards`, and the others are in the chain's deltas.
    """
    rows, is_missing = np.empty((len(ids), chain[0].dimension), np.float32), np.ones(len(ids), bool)

    def copy_readmitted_rows() -> None:
        for shard in shards:
            if (is_stored := shard.rows.locate_rows(ids)[0] >= 0).any():
                rows[is_stored] = shard.rows.read_rows(ids[is_stored], Cancellation())
                is_missing[is_stored] = False

    def copy_rows(digest: str) -> None:
        if is_missing.any():
            delta = read_segment(blobs, digest, DELTA_KIND)
            _, targets, positions = np.intersect1d(ids, delta["added"], return_indices=True)
            rows[targets], is_missing[targets] = delta["vectors"][positions], False

    await run_at_low_priority(copy_readmitted_rows)
    for digests in _group_deltas(chain):
        if is_missing.any():
            await source.fetch_blobs(digests)
            for digest in digests:
                await run_at_low_priority(functools.partial(copy_rows, digest))
    if is_missing.any():
        raise UnavailableError(f"only the bases of version={chain[0].version} hold its new rows")
    return rows


async def write_own_layouts(
    blobs: BlobStore,
    source: BlobSource,
    head: Manifest,
    loaded_manifest: Manifest,
    loaded: Mapping[int, OpenShard],
    extended: Mapping[int, OpenShard],
    router_digest: str,
) -> dict[int, ShardLayout]:
    """Return layouts that extend the `loaded` shards, and hold the rows of `head` with `extended`.

    `extended` are those shards of `head` that need no new base. Raises UnavailableError if the
    changes are out of reach.
    """
    # An ID names one vector only within a chain: a restore or a recovery assigns it again.
    chain = await fetch_chain(blobs, source, head, loaded_manifest.version, loaded_manifest.digest)
    await source.fetch_blobs([router_digest, *(manifest.row_changes for manifest in chain)])
    added_ids, removed_ids = await run_at_low_priority(
        lambda: _compute_changes(blobs, chain, loaded, extended)
    )
    rows = await _collect_rows(blobs, source, chain, loaded.values(), added_ids)

    def write_deltas() -> dict[int, ShardLayout]:
        layouts = {shard: loaded[shard].layout for shard in removed_ids}
        targets = Router.decode(blobs.read(router_digest)).assign_shards(rows)
        targets[~np.isin(targets, list(layouts))] = min(layouts)
        for shard, layout in layouts.items():
            if (is_own := targets == shard).any() or len(removed_ids[shard]):
                changes = rows[is_own], added_ids[is_own], removed_ids[shard]
                layouts[shard] = write_delta(blobs, layout, *changes)
        return layouts

    return await asyncio.to_thread(write_deltas)
