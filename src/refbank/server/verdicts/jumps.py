"""Finds where a part type's reject rate has jumped. No I/O. See journal/fleet-verdicts.md."""

from __future__ import annotations

import statistics
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.protocol.messages import Problem
from refbank.protocol.verdicts import HOUR_SECONDS, GroupKey
from refbank.server.verdicts.table import CountTable, Integers

WINDOW_HOUR_COUNT = 24  # of the hours with verdicts, so that a weekend keeps the baseline
_MIN_FACTOR, _MIN_INCREASE = 3.0, 0.02  # of the reject rate
_MIN_FAIL_COUNT = 10
_MIN_G_STATISTIC = 25.0  # of a likelihood ratio test; chance gives that once in two million
_DEFAULT_RATE = 0.05  # the baseline of a site that has no earlier hour
_RECENT_PART_COUNT = 200  # A jump ends when about this many newest parts are normal again.

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class _Jump:
    site: str  # or the station ID
    hour: int
    version: int
    has_new_version: bool  # the site's previous parts had another one
    old_rate: float | None
    fail_count: int
    part_count: int


def _compute_g(fail_counts: Floats, part_counts: Floats, rates: Floats | float) -> Floats:
    """Return twice the log-likelihood ratio of the observed reject rates and `rates`."""
    observed = np.array([fail_counts, part_counts - fail_counts])
    expected = np.array([part_counts * rates, part_counts * (1 - rates)])
    terms = observed * np.log(np.maximum(observed, 1e-9) / np.maximum(expected, 1e-9))
    return np.asarray(2 * terms.sum(axis=0))


def _find_site_jump(site: str, cells: Integers) -> _Jump | None:
    """Each row of `cells` has an hour, a version, and its passes and fails, in order of time."""
    fails = cells[::-1, 3].cumsum(dtype=np.float64)[::-1]  # from each cell on
    parts = cells[::-1, 2].cumsum(dtype=np.float64)[::-1] + fails
    old_fails, old_parts = fails[0] - fails, parts[0] - parts
    old_rates, pooled_rate = old_fails / np.maximum(old_parts, 1), fails[0] / parts[0]
    old_rates[0] = _DEFAULT_RATE if cells[0, 0] == cells[-1, 0] else 1.0
    min_rates = np.maximum(_MIN_FACTOR * old_rates, old_rates + _MIN_INCREASE)
    recent = max(int((parts >= _RECENT_PART_COUNT).sum()) - 1, 0)
    recent_rates = (fails / parts)[np.maximum(np.arange(len(cells)), recent)]
    is_high = (np.minimum(fails / parts, recent_rates) >= min_rates) & (fails >= _MIN_FAIL_COUNT)
    if not is_high.any():
        return None
    g = _compute_g(fails, parts, pooled_rate) + _compute_g(old_fails, old_parts, pooled_rate)
    # The default baseline counts only if the site's own parts show no change.
    g[0] = min(_compute_g(fails[:1], parts[:1], _DEFAULT_RATE)[0], _MIN_G_STATISTIC)
    index = int(np.argmax(np.where(is_high, g, 0)))
    if not is_high[index] or g[index] < _MIN_G_STATISTIC:
        return None
    return _Jump(
        site=site,
        hour=int(cells[index, 0]),
        version=int(cells[index, 1]),
        has_new_version=bool(index and cells[index, 1] != cells[index - 1, 1]),
        old_rate=float(old_rates[index]) if index else None,
        fail_count=int(fails[index]),
        part_count=int(parts[index]),
    )


def _describe_jump(part_type: str, jump: _Jump, key: GroupKey = "site") -> str:
    start = time.strftime("%Y-%m-%dT%H:%MZ", time.gmtime(jump.hour * HOUR_SECONDS))
    old = "no earlier parts" if jump.old_rate is None else f"{jump.old_rate:.1%} before"
    return (
        f"{'plant' if key == 'site' else 'station'} {jump.site} has rejected "
        f"{jump.fail_count / jump.part_count:.1%} of {jump.part_count} parts, against {old}. It "
        f"began on version {jump.version}, in the hour from {start}. See `refbank verdicts counts "
        f"{part_type} --by {key} --by version`."
    )


def _find_jumps(tables: Mapping[int, CountTable], key: GroupKey) -> tuple[list[_Jump], int]:
    """Return the jumps of the sites or stations, and how many of those are active."""
    blocks = defaultdict[str, list[Integers]](list)
    for hour, details in sorted(tables.items()):
        table = details.sum_by((key, "version"))
        hours = np.full_like(table.versions, hour)
        cells = np.column_stack([hours, table.versions, table.counters[:, :2]])
        bounds = np.searchsorted(table.source_indices, np.arange(len(table.sources) + 1)).tolist()
        for (station_id, _, site), start, stop in zip(
            table.sources, bounds, bounds[1:], strict=False
        ):
            blocks[station_id or site].append(cells[start:stop])
    jumps, active_count = list[_Jump](), 0
    for name, own_blocks in sorted(blocks.items()):
        cells = np.concatenate(own_blocks)
        cells = cells[cells[:, 2:].any(axis=1)]
        if len(cells) and cells[-1, 0] >= max(tables) - 1:
            active_count += 1
            jumps += filter(None, [_find_site_jump(name, cells)])
    return jumps, active_count


def _find_station_problems(
    part_type: str, tables: Mapping[int, CountTable], jumped_sites: set[str]
) -> Iterator[Problem]:
    """A plant's other stations dilute one's rejects. Only those with many rejects are tested."""
    newest = [table for hour, table in tables.items() if hour >= max(tables) - 1]
    suspect_ids = set[str]()
    for table in newest:
        judged = table.counters[:, :2].sum(axis=1)
        is_high = table.counters[:, 1] >= np.maximum(_MIN_INCREASE * judged, 1)
        sources = (table.sources[index] for index in np.unique(table.source_indices[is_high]))
        suspect_ids.update(key for key, _, site in sources if site not in jumped_sites)
    selected = {hour: table.select_stations(suspect_ids) for hour, table in tables.items()}
    for jump in _find_jumps({h: t for h, t in selected.items() if len(t.versions)}, "station_id")[
        0
    ]:
        message = (
            f"Rejects of {part_type} have jumped: {_describe_jump(part_type, jump, 'station_id')} "
            "Check that station's parts, camera and lighting."
        )
        yield Problem("reject_rate_jump", f"{part_type}/station-{jump.site}", message)


def find_jump_problems(part_type: str, tables: Mapping[int, CountTable]) -> list[Problem]:
    """`tables` has the details by hour. A site that has been idle for an hour has no problem.

    A version is named if the jump came with a new one at the only active site, or at several
    that are at least half of them.
    """
    jumps, site_count = _find_jumps(tables, "site")
    station_problems = list(_find_station_problems(part_type, tables, {j.site for j in jumps}))
    problems, versions = [], [jump.version for jump in jumps if jump.has_new_version]
    if versions and len(versions) >= max(site_count / 2, min(site_count, 2)):
        version = statistics.median_low(versions)
        example = next(jump for jump in jumps if jump.has_new_version and jump.version == version)
        message = (
            f"Rejects of {part_type} have jumped with version {version}, at {len(versions)} of "
            f"{site_count} plants: {_describe_jump(part_type, example)} Check what that version "
            "has added or removed."
        )
        problems.append(Problem("reject_rate_jump", f"{part_type}/version-{version}", message))
        jumps = [jump for jump in jumps if not jump.has_new_version]
    for jump in jumps:
        message = (
            f"Rejects of {part_type} have jumped: {_describe_jump(part_type, jump)} Check that "
            "plant's parts, cameras and lighting."
        )
        problems.append(Problem("reject_rate_jump", f"{part_type}/site-{jump.site}", message))
    return problems + station_problems
