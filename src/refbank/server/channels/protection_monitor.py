"""Stores which defects fail on `stable`, and reports those that the gate cannot protect."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Iterator

from refbank.errors import RefbankError
from refbank.protocol.heads import read_statement
from refbank.protocol.messages import Member, Problem
from refbank.server.channels.promotions import Promotions
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import rank_members
from refbank.server.concurrency import SingleFlight, log_failure
from refbank.server.quality.gate import StableReview

_CONCURRENT_REVIEW_COUNT = 8
_MAX_LISTED_COUNT = 5


def _describe_review(name: str, review: StableReview) -> str:
    ids = review.unprotected_ids
    omitted_count = len(ids) - _MAX_LISTED_COUNT
    listed = ", ".join(ids[:_MAX_LISTED_COUNT]) + f" and {omitted_count} more" * (omitted_count > 0)
    if not review.has_threshold:
        return (
            f"The evaluation set of {name} has no good part, so the gate has no threshold for the "
            f"defective parts {listed}. Add 99 or more with `refbank evaluation-set add`."
        )
    return (
        f"These defective evaluation parts pass on stable of {name}, so the gate cannot protect "
        f"them: {listed}. `refbank evaluate {name}` lists all. Remove the rows that let them pass, "
        "or the good parts that raise the threshold."
    )


class ProtectionMonitor:
    """The node that runs a part type's gate reviews it after each change that can matter.

    It also reviews each part type once after its start, because release 0.6.0 could store a defect
    and leave `stable` on the head.
    """

    def __init__(self, coordinator: Coordinator, promotions: Promotions) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._promotions, self._runs = promotions, SingleFlight()
        self._changes, self._members = self._catalog.watch_part_types(), list[Member]()
        self._slots, self._pending_names = asyncio.Semaphore(_CONCURRENT_REVIEW_COUNT), set[str]()
        self._reviewed_inputs: dict[str, object] = {}
        self._errors: dict[str, str] = {}
        self._messages: dict[str, str] = {}

    def _get_inputs(self, name: str) -> object:
        """Return None unless this node reviews the part type."""
        part_type, member = self._catalog.part_types.get(name), self._peers.member
        if part_type is None or part_type.group != member.group or name not in self._catalog.heads:
            return None
        if part_type.is_retired or rank_members(self._members, name)[:1] != [member]:
            return None
        if (state := self._catalog.channels.get(name)) is None or state.stable is None:
            return part_type.part_type_id, state
        head = self._catalog.get_signed_head(name)
        removal_revision = head and read_statement(head).removal_revision
        positions = state.gate_revision, removal_revision, self._catalog.feature_level
        return part_type.part_type_id, state.stable, positions

    async def _review_part_type(self, name: str, inputs: object) -> None:
        try:
            async with self._slots:
                review = await self._promotions.review_protections(name)
        except (RefbankError, OSError) as error:
            if str(error) != self._errors.get(name):
                log_failure(f"the review of the protected defects of {name}", error)
            self._errors[name], review = str(error), None
        if review is not None:
            self._reviewed_inputs[name] = inputs
            self._errors.pop(name, None)
            self._messages.pop(name, None)
            if review.unprotected_ids:
                self._messages[name] = _describe_review(name, review)
        self._pending_names.add(name)

    async def start_reviews(self) -> None:
        members = self._peers.list_preferred(self._catalog.list_group(self._peers.member.group))
        names, self._pending_names = self._pending_names.union(self._changes.take_names()), set()
        if set(members) != set(self._members):
            self._members = members
            names.update(self._catalog.channels)
        for name in names:
            if (inputs := self._get_inputs(name)) is None:
                for values in (self._reviewed_inputs, self._errors, self._messages):
                    values.pop(name, None)
            elif inputs != self._reviewed_inputs.get(name):
                self._runs.start_task(name, functools.partial(self._review_part_type, name, inputs))

    def list_problems(self) -> Iterator[Problem]:
        for name, message in self._messages.items():
            yield Problem("defects_unprotected", name, message)
