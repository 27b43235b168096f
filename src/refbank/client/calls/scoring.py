"""The calls that score patches and keep the version floors."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Iterable

from numpy.typing import ArrayLike

from refbank.client.calls.base import BaseCalls, create_message
from refbank.client.head_survey import check_outage, confirm_revocation, poll_heads
from refbank.protocol.call_options import Priority, select_priority
from refbank.protocol.channels import ChannelName, validate_channel
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS, Connection
from refbank.protocol.limits import (
    validate_name,
)
from refbank.protocol.outage_checks import OutageCheck, OutageCheckRequest
from refbank.protocol.scores import ScoreQuery, ScoreResult, convert_excluded_ids
from refbank.scoring.remote.scorer import RemoteScorer
from refbank.vectors import convert_to_array, convert_to_rows, quote_shape


class ScoringCalls(BaseCalls):
    def __init__(self, connection: Connection, site: str | None) -> None:
        super().__init__(connection)
        self._site = site
        self._scorers: dict[str, RemoteScorer] = {}

    async def close(self) -> None:
        for scorer in self._scorers.values():
            await scorer.close()
        await super().close()

    def _get_scorer(self, part_type: str) -> RemoteScorer:
        if validate_name(part_type, "part_type") not in self._scorers:
            self._scorers[part_type] = RemoteScorer(self._connection, part_type, self._site)
        return self._scorers[part_type]

    async def score_patches(
        self,
        part_type: str,
        patches: ArrayLike,
        *,
        version: int | None = None,
        channel: ChannelName = "latest",
        top_count: int | None = None,
        threshold: float | None = None,
        with_upper_bounds: bool = False,
        excluded_vector_ids: ArrayLike | None = None,
        extractor_id: str | None = None,
        part_type_id: str | None = None,
        priority: Priority | None = None,
        timeout_seconds: float | None = None,
        fail_fast: bool = False,
        without_removed_rows: bool = False,
        own_floor: tuple[int, str] | None = None,
    ) -> ScoreResult:
        """Return each patch's exact nearest distance within one version.

        Without `version`, it is that of `channel`, and never below one of that channel that this
        client has scored on or waited for.
        With `top_count`, only that many of the largest distances are computed, and with
        `threshold` only those above it; the other patches get NaN and -1. With `with_upper_bounds`,
        a patch within `threshold` gets some row within it instead, not always the nearest.
        The default timeout is 30 seconds for each 8 MiB of patches.
        With `excluded_vector_ids` of shape (N,) or (N, 2), each patch ignores those rows.
        Nodes score `priority="live"` before `"background"`, the default above 4,096 patches.
        With `part_type_id`, a later part type of the same name raises NotFoundError.
        With `fail_fast`, the call does not wait for its timeout while no node is reachable.
        The result's `is_removed` marks the patches that a retracted or withdrawn row covers, which
        must not make a part pass. `without_removed_rows` searches without such rows.
        `own_floor` is a Station's (version, digest), on which it stays while `channel` is below it.
        The call starts again if a concurrent one returns a newer version. A background call raises
        UnavailableError after three attempts, so give a long one a `version` or its own client. A
        timeout or a cancellation stops the search on the node.
        """
        floor = own_floor if own_floor and version in (None, own_floor[0]) else None
        query = create_message(
            ScoreQuery,
            version=version,
            channel=validate_channel(channel),
            min_version=floor and floor[0],
            digest=floor and floor[1],
            top_count=top_count,
            threshold=threshold,
            with_upper_bounds=with_upper_bounds,
            extractor_id=extractor_id,
            part_type_id=part_type_id,
            without_removed_rows=without_removed_rows,
        )
        array = convert_to_array(patches, "patches")
        rows = convert_to_rows(array, name="patches")
        excluded_ids = convert_excluded_ids(excluded_vector_ids, len(rows))
        scorer = self._get_scorer(part_type)
        priority = select_priority(priority, len(rows))
        timeout_seconds = None if timeout_seconds is None else float(timeout_seconds)
        async with scorer.outage_guard.guard_call() if fail_fast else contextlib.nullcontext():
            with quote_shape(array.shape, "patches"):
                return await scorer.score_patches(
                    rows, query, timeout_seconds, excluded_ids, priority
                )

    async def check_reachability(
        self, part_type: str, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        """Raise UnavailableError as early as `score_patches` with `fail_fast` would."""
        async with self._get_scorer(part_type).outage_guard.guard_call():
            await self.fetch_cluster_identity(timeout_seconds=timeout_seconds)

    async def poll_heads(
        self,
        part_type: str,
        *,
        channel: ChannelName = "latest",
        part_type_id: str | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> dict[str, tuple[int, str]]:
        """Return by URL the (version, digest) of each node that answers. Needs no quorum."""
        return await poll_heads(
            self._connection, part_type, part_type_id, self._site, timeout_seconds, channel
        )

    async def survey_heads(
        self,
        part_type: str,
        *,
        channel: ChannelName = "latest",
        part_type_id: str | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> tuple[int, str]:
        """Return the highest result of `poll_heads`."""
        heads = await self.poll_heads(
            part_type, channel=channel, part_type_id=part_type_id, timeout_seconds=timeout_seconds
        )
        return max(heads.values())

    async def check_outage(
        self,
        part_type: str,
        urls: Iterable[str],
        request: OutageCheckRequest,
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> dict[str, OutageCheck]:
        """For a Station that restarts during an outage. Return the answers of `urls`."""
        return await check_outage(self._connection, part_type, urls, request, timeout_seconds)

    async def confirm_revocation(self, *, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> bool:
        """Return whether a majority of the endpoints report that this client's token is revoked."""
        return await confirm_revocation(self._connection, timeout_seconds)

    def get_confirmation_time(
        self, part_type: str, version: int, channel: ChannelName = "latest"
    ) -> float | None:
        """Return when a quorum last had `channel` at most at `version`.

        The clock is `read_uptime_seconds`. Sends no request, and any thread may call it.
        """
        scorer = self._scorers.get(part_type)
        return scorer.get_confirmation_time(version, channel) if scorer else None

    def get_removal_revision(self, part_type: str, epoch: str | None) -> int:
        """Return the last removal in `epoch` that the source of `get_confirmation_time` knew."""
        scorer = self._scorers.get(part_type)
        return scorer.get_removal_revision(epoch) if scorer else 0

    async def wait_for_confirmation(self, part_type: str, timeout_seconds: float) -> None:
        """Wait for the update of `get_confirmation_time` that a score starts after a pause."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._get_scorer(part_type).wait_for_current_route()

    async def prepare_scoring(self, part_type: str) -> None:
        """Start to connect to the replicas, so that the first part waits for no handshake.

        Returns at once, also while the cluster is unreachable. `Station` calls it when it opens.
        """
        self._get_scorer(part_type).start_preparation()

    async def get_floor(
        self, part_type: str, channel: ChannelName = "latest"
    ) -> tuple[int, str] | None:
        """Return the highest (version, digest) of `channel` that was scored on or waited for."""
        return self._get_scorer(part_type).get_floor(validate_channel(channel))

    async def raise_floor(
        self,
        part_type: str,
        version: int,
        digest: str,
        channel: ChannelName = "latest",
        *,
        is_stored: bool = False,
    ) -> None:
        """`is_stored` marks a floor from a disk: no lower head confirms it."""
        scorer = self._get_scorer(part_type)
        scorer.raise_floor(int(version), digest, validate_channel(channel), is_stored=is_stored)

    async def discard_floor(self, part_type: str, version: int, digest: str) -> None:
        """Undo `raise_floor` with another cluster's `version` and `digest`. Other floors stay."""
        self._get_scorer(part_type).discard_floor(version, digest)
