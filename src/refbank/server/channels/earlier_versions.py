"""Finds the newest version that passes the gate while the head does not."""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from refbank.protocol.channels import BlockingDefect
from refbank.protocol.manifests import Manifest
from refbank.server.archive.archive import Archive
from refbank.server.quality.added_rows import read_added_ids
from refbank.server.review.ledger_view import LedgerView, read_tail


def _find_covering_version(archive: Archive, defects: Sequence[BlockingDefect]) -> int | None:
    """Return the first version that has all of one defect's covering contributions."""
    versions = [
        int(archive.store.history.find_rows(defect.contribution_ids)["version"].max())
        for defect in defects
        if defect.contribution_ids
    ]
    return min(versions, default=None)


async def _find_clean_version(
    archive: Archive, stable_version: int, min_version: int, max_version: int
) -> Manifest | None:
    """Return the newest version in the range that adds no row which has been removed since."""
    history, tail = archive.store.history, await read_tail(archive)

    def find_version(version: int) -> int | None:
        view = LedgerView(archive, tail)
        while versions := history.list_versions(min_version - 1, version):
            added_ids = read_added_ids(archive.store, stable_version, versions[-1].version)
            if len(removed_ids := np.setdiff1d(added_ids, view.select_live_ids(added_ids))) == 0:
                return versions[-1].version
            record = history.trace_vector(int(removed_ids[0]))
            assert record is not None and record.version is not None
            version = record.version - 1
        return None

    version = await archive.fetcher.read_locally(find_version, max_version)
    return None if version is None else await archive.find_manifest(version)


async def find_passing_version(
    archive: Archive,
    stable_version: int,
    min_version: int,
    blocked: Manifest,
    defects: Sequence[BlockingDefect],
    judge_version: Callable[[Manifest], Awaitable[list[BlockingDefect]]],
) -> Manifest | None:
    """Search from `min_version` to below `blocked`, on which `defects` would pass.

    Each attempt may load an old version. So the search skips the versions with the same covering
    contributions, and doubles its step if there are none. The caller repeats it after a promotion.
    """
    version, step = blocked.version, 1
    while version > min_version:
        covering_version = await archive.fetcher.read_locally(
            _find_covering_version, archive, defects
        )
        if covering_version is None:
            version, step = max(version - step, min_version), 2 * step
        else:
            version = covering_version - 1
        candidate = await _find_clean_version(archive, stable_version, min_version, version)
        if candidate is None or not (defects := await judge_version(candidate)):
            return candidate
        version = candidate.version
    return None
