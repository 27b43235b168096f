"""Decides which loaded version answers a score request. No I/O."""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

from refbank.protocol.scores import ScoreQuery


class Candidate(NamedTuple):
    """A loaded version that has all of the requested shards."""

    version: int
    digest: str
    is_committed: bool  # as far as this node knows; otherwise it is a staged draft
    layout_digest: str | None = None


def _may_answer(candidate: Candidate, query: ScoreQuery, current_version: int | None) -> bool:
    is_named = candidate.digest == query.digest
    # A draft may never be committed, and another can take its number. A caller learns a digest
    # only from a commit, so one that names the draft knows of a commit that this node has missed.
    if not (candidate.is_committed or is_named):
        return False
    if query.version is not None:
        return candidate.version == query.version
    if candidate.version < (query.min_version or 0):
        return False
    if query.channel == "stable" and not is_named:  # A later version may never be promoted.
        return candidate.version == current_version
    # Pinned and rebuilt old versions are loaded too, but answer only when asked for.
    return is_named if current_version is None else candidate.version >= current_version


def select_version(
    candidates: Iterable[Candidate], query: ScoreQuery, current_version: int | None
) -> Candidate | None:
    """Return the newest candidate that may answer.

    `current_version` is the one that the node has loaded for the query's channel.
    """
    eligible = (c for c in candidates if _may_answer(c, query, current_version))
    return max(eligible, key=lambda candidate: candidate.version, default=None)
