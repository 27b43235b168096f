"""The calls that read and move a part type's `stable` channel."""

from __future__ import annotations

from collections.abc import Sequence

from refbank.client.calls.base import create_message
from refbank.client.calls.scoring import ScoringCalls
from refbank.client.calls.versions import VersionCalls
from refbank.errors import InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.channels import (
    BlockingDefect,
    Channel,
    ChannelName,
    GateResult,
    PolicyRequest,
    PromotionPolicy,
    PromotionRequest,
    RevertPreview,
    RevertRequest,
    RevertResult,
    RevertScope,
    validate_channel,
)
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.heads import SignedHead, read_statement
from refbank.protocol.limits import validate_name

PROMOTION_TIMEOUT_SECONDS = 900.0  # The cluster may have to index an old version again.


class ChannelCalls(ScoringCalls, VersionCalls):
    def _adopt_channel(self, channel: Channel) -> Channel:
        if channel.version > 0:
            scorer = self._get_scorer(channel.part_type)
            scorer.raise_floor(channel.version, channel.digest, channel.name)
        return channel

    async def _read_head_as_channel(
        self, part_type: str, channel: ChannelName, timeout_seconds: float
    ) -> Channel:
        """For a node of release 0.5.0. Until none is left, both channels are the head."""
        try:
            manifest = await self.get_manifest(part_type, timeout_seconds=timeout_seconds)
            version, digest = manifest.version, manifest.digest
        except NotFoundError:
            version, digest = 0, ""
        path = format_path(part_type, "signed-head")
        head = await self._request("GET", path, SignedHead, timeout_seconds)
        if read_statement(head).epoch is not None:
            raise UnavailableError(f"a node of release 0.5.0 cannot name channel={channel!r}")
        return Channel(
            part_type=part_type,
            name=channel,
            version=version,
            digest=digest,
            head_version=version,
            policy="auto",
        )

    async def get_channel(
        self,
        part_type: str,
        channel: ChannelName = "stable",
        *,
        raises_floor: bool = True,
        timeout_seconds: float = TIMEOUT,
    ) -> Channel:
        """Return the channel from a quorum. Its version is 0 before the first version.

        Unless `raises_floor` is False, this client then scores on no older version of the channel.
        """
        path = format_path(part_type, "channels", validate_channel(channel))
        try:
            result = await self._request("GET", path, Channel, timeout_seconds)
        except NotFoundError as error:
            if "no endpoint matches" not in str(error):
                raise
            result = await self._read_head_as_channel(part_type, channel, timeout_seconds)
        return self._adopt_channel(result) if raises_floor else result

    async def set_promotion_policy(
        self,
        part_type: str,
        policy: PromotionPolicy,
        *,
        reason: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> Channel:
        """Under "auto", `stable` moves to each version that passes the gate.

        Under "manual", it stays until `promote_version`.
        """
        create_message(PolicyRequest, policy=policy, reason=reason)
        current = await self.get_channel(part_type, timeout_seconds=timeout_seconds)
        message = PolicyRequest(
            policy=policy, reason=reason, policy_revision=current.policy_revision
        )
        path = format_path(part_type, "promotion-policy")
        channel = await self._request("PUT", path, Channel, timeout_seconds, message=message)
        return self._adopt_channel(channel)

    async def check_gate(
        self, part_type: str, version: int, *, timeout_seconds: float = PROMOTION_TIMEOUT_SECONDS
    ) -> GateResult:
        """Return each protected defect that would pass on `version`, and what covers it."""
        path, query = format_path(part_type, "gate"), {"version": version}
        return await self._request("GET", path, GateResult, timeout_seconds, query=query)

    async def promote_version(
        self,
        part_type: str,
        version: int,
        *,
        reason: str,
        override_gate: bool = False,
        accepted_defects: Sequence[BlockingDefect] | None = None,
        timeout_seconds: float = PROMOTION_TIMEOUT_SECONDS,
    ) -> Channel:
        """Move `stable` forward to `version`, which may be of any age. It is then scoreable.

        Raises ConflictError if `stable` is above it, or if a protected defect would pass on it.
        `override_gate` accepts all such defects, or only `accepted_defects` from `check_gate`.
        """
        names = (
            None
            if accepted_defects is None
            else [
                {"defect_id": item.defect_id, "station_id": item.station_id}
                for item in accepted_defects
            ]
        )
        message = create_message(
            PromotionRequest,
            version=version,
            reason=reason,
            override_gate=False if override_gate is None else override_gate,
            accepted_defects=names,
        )
        path = format_path(part_type, "promotions")
        channel = await self._request("POST", path, Channel, timeout_seconds, message=message)
        return self._adopt_channel(channel)

    async def preview_revert(
        self,
        part_type: str,
        to_version: int,
        *,
        station_ids: Sequence[str] | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> RevertPreview:
        """Return by station what `revert_part_type` would retract. It changes nothing."""
        scope = create_message(RevertScope, to_version=to_version, head_version=to_version)
        query: dict[str, int | str] = {"to_version": scope.to_version}
        if station_ids is not None:
            if isinstance(station_ids, str) or len(station_ids) == 0:
                raise InvalidInputError(
                    f"station_ids={station_ids!r:.80}; expected a list of at least one ID, or None"
                )
            query["station_ids"] = ",".join(validate_name(s, "station_id") for s in station_ids)
        path = format_path(part_type, "revert-preview")
        return await self._request("GET", path, RevertPreview, timeout_seconds, query=query)

    async def apply_revert(
        self,
        part_type: str,
        preview: RevertPreview,
        *,
        reason: str,
        timeout_seconds: float = PROMOTION_TIMEOUT_SECONDS,
    ) -> RevertResult:
        """Like `revert_part_type`, but retract nothing that was acknowledged after `preview`."""
        message = create_message(RevertRequest, scope=preview.scope, reason=reason)
        path = format_path(part_type, "reverts")
        result = await self._request("POST", path, RevertResult, timeout_seconds, message=message)
        self._adopt_channel(result.stable)
        return result

    async def revert_part_type(
        self,
        part_type: str,
        to_version: int,
        *,
        reason: str,
        station_ids: Sequence[str] | None = None,
        timeout_seconds: float = PROMOTION_TIMEOUT_SECONDS,
    ) -> int:
        """Retract what was acknowledged after `to_version`, for good, and promote the result.

        Return that new, higher version. With `station_ids`, other stations' contributions stay.
        Raises ConflictError if the gate refuses the result, or if under "manual" it has an upload
        that came after the call's start. The retractions then stand.
        """
        preview = await self.preview_revert(
            part_type, to_version, station_ids=station_ids, timeout_seconds=timeout_seconds
        )
        result = await self.apply_revert(
            part_type, preview, reason=reason, timeout_seconds=timeout_seconds
        )
        return result.version
