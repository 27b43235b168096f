"""A client that records its calls. A Station that is given one has its uploads recorded too."""

from __future__ import annotations

import contextlib
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError, ReviewError, UnavailableError
from refbank.protocol.channels import Channel, ChannelName, PromotionPolicy
from refbank.protocol.decision_replies import (
    RejectionReply,
    RetractionReply,
    UnmatchedRetractionReply,
    WithdrawalReply,
)
from refbank.protocol.ledger import (
    ContributionRecord,
    Receipt,
    UnmatchedRetraction,
    compute_contribution_id,
)
from refbank.protocol.manifests import Manifest
from refbank.protocol.origins import Approval
from refbank.protocol.reviews import HeldContribution
from refbank.protocol.scores import ScoreResult
from refbank.protocol.withdrawals import RowSelection
from refbank.testing.history import events
from refbank.testing.history.events import HistoryWriter, compute_rows_digest, pack_array
from refbank.vectors import Vectors


def _flatten_to_rows(array: ArrayLike) -> Vectors:
    rows = np.asarray(array, np.float32)
    return rows.reshape(-1, rows.shape[-1])


class RecordingClient(Client):
    """A Client that writes to `history` what it sends and receives."""

    def __init__(
        self, history: HistoryWriter, endpoints: Sequence[str], token: str, **options: Any
    ) -> None:
        super().__init__(endpoints, token, **options)
        self._record_event = history.record_event
        self.before_submission: Callable[[int], None] | None = None  # gets the upload's sequence
        self._has_several_endpoints = len(endpoints) > 1
        self._session = f"client-{uuid.uuid4().hex[:8]}"

    def _record_review_call(
        self, part_type: str, contribution_id: str, decision: Literal["approve", "reject"]
    ) -> None:
        identity: dict[str, Any] = {"part_type": part_type, "contribution_id": contribution_id}
        self._record_event(events.ReviewCall(decision=decision, **identity))

    @contextlib.contextmanager
    def _record_review_errors(self, part_type: str, contribution_id: str) -> Iterator[None]:
        started_at = time.monotonic()
        try:
            yield
        except (ReviewError, NotFoundError) as error:
            self._record_event(
                events.ReviewState(
                    part_type=part_type,
                    contribution_id=contribution_id,
                    started_at=started_at,
                    state=error.code,
                )
            )
            raise

    def submit_contribution(
        self, part_type: str, vectors: ArrayLike, *, station_id: str, sequence: int, **options: Any
    ) -> Receipt:
        if self.before_submission is not None:
            self.before_submission(sequence)
        rows = _flatten_to_rows(vectors)
        identity: dict[str, Any] = {"station_id": station_id, "sequence": sequence}
        self._record_event(
            events.Submission(
                part_type=part_type,
                vectors=pack_array(rows),
                origins=options.get("origins"),
                **identity,
            )
        )
        digest = compute_rows_digest(rows)
        contribution_id = compute_contribution_id(part_type, station_id, digest)
        if options.get("skip_review") or options.get("receipt_signature"):
            self._record_review_call(part_type, contribution_id, "approve")
        with self._record_review_errors(part_type, contribution_id):
            receipt = super().submit_contribution(part_type, rows, **identity, **options)
        self._record_event(
            events.Acknowledgement(part_type=part_type, digest=digest, receipt=receipt, **identity)
        )
        return receipt

    def get_contribution(
        self, part_type: str, contribution_id: str, **options: Any
    ) -> ContributionRecord:
        with self._record_review_errors(part_type, contribution_id):
            return super().get_contribution(part_type, contribution_id, **options)

    def list_held_contributions(self, part_type: str, **options: Any) -> list[HeldContribution]:
        started_at = time.monotonic()
        held = super().list_held_contributions(part_type, **options)
        self._record_event(
            events.HeldListing(part_type=part_type, started_at=started_at, contributions=held)
        )
        return held

    def approve_contribution(self, part_type: str, contribution_id: str, **options: Any) -> Receipt:
        self._record_review_call(part_type, contribution_id, "approve")
        receipt = super().approve_contribution(part_type, contribution_id, **options)
        self._record_event(
            events.Acknowledgement(
                part_type=part_type,
                station_id=receipt.station_id,
                sequence=receipt.sequence,
                digest=receipt.digest,
                receipt=receipt,
            )
        )
        return receipt

    def reject_contribution(
        self, part_type: str, contribution_id: str, **options: Any
    ) -> RejectionReply:
        self._record_review_call(part_type, contribution_id, "reject")
        started_at = time.monotonic()
        rejected = super().reject_contribution(part_type, contribution_id, **options)
        self._record_event(
            events.ReviewState(
                part_type=part_type,
                contribution_id=contribution_id,
                started_at=started_at,
                state="rejected",
            )
        )
        return rejected

    def wait_until_published(self, receipt: Receipt, timeout_seconds: float = 900.0) -> int:
        version = super().wait_until_published(receipt, timeout_seconds)
        self._record_event(
            events.Publication(
                part_type=receipt.part_type,
                session=self._session,
                contribution_id=receipt.contribution_id,
                version=version,
            )
        )
        return version

    def retract_contribution(
        self, part_type: str, contribution_id: str, **options: Any
    ) -> RetractionReply | UnmatchedRetractionReply:
        identity: dict[str, Any] = {"part_type": part_type, "contribution_id": contribution_id}
        self._record_event(events.RetractionCall(is_acknowledged=False, **identity))
        record = super().retract_contribution(part_type, contribution_id, **options)
        identity["is_unmatched"] = isinstance(record, UnmatchedRetraction)
        self._record_event(events.RetractionCall(is_acknowledged=True, **identity))
        return record

    def withdraw_rows(
        self, part_type: str, contributions: Sequence[RowSelection], **options: Any
    ) -> WithdrawalReply:
        def record_call(item: RowSelection, *, is_acknowledged: bool) -> None:
            self._record_event(
                events.WithdrawalCall(
                    part_type=part_type,
                    contribution_id=item.contribution_id,
                    row_indices=item.row_indices,
                    approval=options.get("approval"),
                    is_acknowledged=is_acknowledged,
                )
            )

        for item in contributions:
            record_call(item, is_acknowledged=False)
        result = super().withdraw_rows(part_type, contributions, **options)
        for item in contributions:
            if item.contribution_id in result.contribution_ids:
                record_call(item, is_acknowledged=True)
        return result

    def record_withdrawn_approval(
        self, part_type: str, station_id: str, approval: Approval, **options: Any
    ) -> None:
        self._record_event(
            events.BatchWithdrawalCall(
                part_type=part_type, station_id=station_id, approval=approval
            )
        )
        super().record_withdrawn_approval(part_type, station_id, approval, **options)

    def score_patches(self, part_type: str, patches: ArrayLike, **options: Any) -> ScoreResult:
        call: dict[str, Any] = {
            "part_type": part_type,
            "session": self._session,
            "started_at": time.monotonic(),
        }
        try:
            result = super().score_patches(part_type, patches, **options)
        except UnavailableError as error:
            can_fail_over = self._has_several_endpoints and options.get("version") is None
            self._record_event(
                events.Refusal(reason=str(error), can_fail_over=can_fail_over, **call)
            )
            raise
        excluded_ids = options.get("excluded_vector_ids")
        self._record_event(
            events.Score(
                **call,
                patches=pack_array(_flatten_to_rows(patches)),
                version=result.version,
                distances=pack_array(result.distances),
                digest=result.digest,
                vector_ids=pack_array(result.vector_ids),
                requested_version=options.get("version"),
                channel=options.get("channel", "latest"),
                top_count=options.get("top_count"),
                excluded_ids=None if excluded_ids is None else pack_array(np.ravel(excluded_ids)),
                without_removed_rows=options.get("without_removed_rows", False),
                distance_floor=options["threshold"] if options.get("with_upper_bounds") else None,
            )
        )
        return result

    def get_manifest(self, part_type: str, version: int | None = None, **options: Any) -> Manifest:
        call: dict[str, Any] = {
            "part_type": part_type,
            "started_at": time.monotonic(),
            "is_head": version is None,
        }
        try:
            manifest = super().get_manifest(part_type, version, **options)
        except NotFoundError:
            if version is None:
                self._record_event(events.ManifestRead(version=0, digest=None, **call))
            raise
        self._record_event(
            events.ManifestRead(version=version or manifest.version, digest=manifest.digest, **call)
        )
        return manifest

    def _record_channel(self, channel: Channel, started_at: float) -> Channel:
        if channel.name == "stable":
            self._record_event(
                events.ChannelRead(
                    part_type=channel.part_type,
                    started_at=started_at,
                    version=channel.version,
                    head_version=channel.head_version,
                )
            )
        return channel

    def get_channel(
        self, part_type: str, channel: ChannelName = "stable", **options: Any
    ) -> Channel:
        started_at = time.monotonic()
        return self._record_channel(super().get_channel(part_type, channel, **options), started_at)

    def set_promotion_policy(
        self, part_type: str, policy: PromotionPolicy, **options: Any
    ) -> Channel:
        self._record_event(call := events.PolicyCall(part_type=part_type, policy=policy))
        channel = super().set_promotion_policy(part_type, policy, **options)
        self._record_event(
            events.PolicyCall(part_type=part_type, policy=policy, stable_version=channel.version)
        )
        return self._record_channel(channel, call.recorded_at)

    def promote_version(self, part_type: str, version: int, **options: Any) -> Channel:
        self._record_event(call := events.PromotionCall(part_type=part_type, version=version))
        channel = super().promote_version(part_type, version, **options)
        return self._record_channel(channel, call.recorded_at)

    def record_snapshot(self, part_type: str, version: int) -> None:
        """Record the manifest, ledger and rows of `version`, which the checker needs."""
        contributions = [
            events.ListedContribution(
                record.receipt.contribution_id,
                record.receipt.station_id,
                record.receipt.digest,
                -1 if record.first_vector_id is None else record.first_vector_id,
                record.retracted_version is not None and record.retracted_version <= version,
                record.withdrawn_vector_ids,
            )
            for record in self.list_contributions(part_type, version)
        ]
        self._record_event(
            events.Snapshot(
                part_type=part_type,
                manifest=self.get_manifest(part_type, version),
                contributions=contributions,
                vector_ids=pack_array(self.export_vector_ids(part_type, version)),
                vectors_digest=compute_rows_digest(self.export_vectors(part_type, version)),
            )
        )
