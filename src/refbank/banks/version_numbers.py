"""Chooses the first version number and vector ID after a restore or a recovery. No I/O."""

from __future__ import annotations

_MIN_ELAPSED_SECONDS = 1.0
# Vector IDs stay below 2**53, and thus exact in every JSON parser, until the year 2093.
_ORIGIN_MILLISECONDS = 1_700_000_000_000
_VECTOR_IDS_PER_MILLISECOND = 4096
MAX_CLAIMED_VERSION = 3_800_000_000_000  # the year 2090; see `compute_version_above_claim`
_CLAIM_MARGIN = 3_600_000
_MAX_UNVERIFIED_LEAD_SECONDS = 90 * 86_400.0
_MAX_CLOCK_LEAD_SECONDS = 86_400.0  # covers any wrong time zone
_VERSIONS_PER_SECOND_OF_LEAD = 10


def compute_unused_version(version: int, published_at: float, now: float) -> int:
    """Return a number above those that may have followed `version`. Times are Unix seconds.

    A version takes more than a millisecond, so with right clocks the result is `now` in
    milliseconds. The other terms hold for a clock that is behind the one that numbered `version`.
    A `published_at` after `now` is ignored if `version` was not numbered by a clock and `now` is
    plausible. Otherwise either clock may be wrong, and the result rises slowly with `now`.
    """
    if version < _ORIGIN_MILLISECONDS < 1000 * now:
        published_at = min(published_at, now)
    elapsed_seconds = max(now - published_at, _MIN_ELAPSED_SECONDS)
    unused = max(int(1000 * max(now, published_at)), version + int(1000 * elapsed_seconds))
    if 0 < (lead_seconds := published_at - now) < _MAX_CLOCK_LEAD_SECONDS:
        unused += int(_VERSIONS_PER_SECOND_OF_LEAD * (_MAX_CLOCK_LEAD_SECONDS - lead_seconds))
    return unused


def is_numbered_by_clock(version: int) -> bool:
    """Return whether a restore or a recovery has preceded `version`."""
    return version >= _ORIGIN_MILLISECONDS


def compute_version_above_claim(version: int) -> int:
    """Return a number above the successors of a station's lost `version`, which others may hold.

    A caller ignores a claim above MAX_CLAIMED_VERSION, or above `compute_unverified_limit`.
    """
    return version + _CLAIM_MARGIN


def compute_unverified_limit(now: float) -> int:
    """Return the highest version number or time, in Unix milliseconds, after an unverified claim.

    It rises faster than the versions that follow it, so a later restore accepts their heads.
    """
    return min(int(1000 * (now + _MAX_UNVERIFIED_LEAD_SECONDS)), MAX_CLAIMED_VERSION)


def compute_unused_vector_id(first_version: int) -> int:
    """Return a vector ID above those of all versions below `first_version`.

    `first_version` is a result of `compute_unused_version`; for a small number, return 0. A part
    type merges far fewer than 4 million vectors a second, averaged since the previous restore.
    """
    return max(first_version - _ORIGIN_MILLISECONDS, 0) * _VECTOR_IDS_PER_MILLISECOND
