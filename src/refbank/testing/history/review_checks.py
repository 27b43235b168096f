"""P1 for screening: a held upload is kept, and enters the ledger only through an approval."""

from __future__ import annotations

import math
from collections.abc import Iterable, Iterator

from refbank.protocol.ledger import Receipt
from refbank.protocol.reviews import HeldContribution
from refbank.testing.history.events import (
    FAULTY_SUFFIX,
    Acknowledgement,
    HeldListing,
    ReviewCall,
    ReviewState,
    Snapshot,
)
from refbank.testing.history.model import PartTypeHistory, Violation

# The load's banks are small, and it repeats retracted rows, so screening holds a few uploads.
_MAX_FALSE_HOLD_SHARE, _FALSE_HOLD_MARGIN = 0.2, 20
# These holds follow from another one, not from the upload's rows.
_INHERITED_HOLD_REASONS = ("the station's earlier upload", "it was held before")


def _find_first_times(observations: Iterable[tuple[str, float]]) -> dict[str, float]:
    times: dict[str, float] = {}
    for contribution_id, observed_at in observations:
        times[contribution_id] = min(observed_at, times.get(contribution_id, math.inf))
    return times


class _Reviews:
    """For each contribution ID, when a client first made each call or saw each state."""

    def __init__(self, history: PartTypeHistory) -> None:
        self.listings = history.list_events(HeldListing)
        self.states = history.list_events(ReviewState) + [
            ReviewState(
                part_type=listing.part_type,
                contribution_id=item.contribution_id,
                state="held",
                started_at=listing.started_at,
                recorded_at=listing.recorded_at,
            )
            for listing in self.listings
            for item in listing.contributions
        ]
        self.held_at, self.rejected_at = (
            _find_first_times(
                (event.contribution_id, event.recorded_at)
                for event in self.states
                if event.state == state
            )
            for state in ("held", "rejected")
        )
        self.approval_sent_at, self.rejection_sent_at = (
            _find_first_times(
                (call.contribution_id, call.recorded_at)
                for call in history.list_events(ReviewCall)
                if call.decision == decision
            )
            for decision in ("approve", "reject")
        )
        self.acknowledged_at = _find_first_times(
            [
                (event.receipt.contribution_id, event.recorded_at)
                for event in history.list_events(Acknowledgement)
            ]
            + [
                (listed.contribution_id, snapshot.recorded_at)
                for snapshot in history.list_events(Snapshot)
                for listed in snapshot.contributions
            ]
        )

    def is_held_throughout(self, contribution_id: str, start: float, end: float) -> bool:
        return self.held_at.get(contribution_id, math.inf) < start and all(
            end < times.get(contribution_id, math.inf)
            for times in (self.approval_sent_at, self.rejection_sent_at)
        )


def _check_outcomes(reviews: _Reviews) -> Iterator[str]:
    for contribution_id, acknowledged_at in reviews.acknowledged_at.items():
        if contribution_id in reviews.rejected_at:
            yield f"contribution {contribution_id} is both acknowledged and rejected"
        elif contribution_id in reviews.held_at and acknowledged_at < reviews.approval_sent_at.get(
            contribution_id, math.inf
        ):
            yield f"held contribution {contribution_id} is acknowledged without an approval"
    for contribution_id, rejected_at in reviews.rejected_at.items():
        if rejected_at < reviews.rejection_sent_at.get(contribution_id, math.inf):
            yield f"contribution {contribution_id} is rejected without a request"


def _check_states(reviews: _Reviews) -> Iterator[str]:
    for event in reviews.states:
        contribution_id, start = event.contribution_id, event.started_at
        if reviews.acknowledged_at.get(contribution_id, math.inf) < start:
            yield f"contribution {contribution_id} is {event.state} after its acknowledgement"
        elif event.state == "rejected":
            continue
        elif reviews.rejected_at.get(contribution_id, math.inf) < start:
            yield f"contribution {contribution_id} is {event.state} after its rejection"
        elif event.state != "held" and reviews.is_held_throughout(
            contribution_id, start, event.recorded_at
        ):
            yield f"held contribution {contribution_id} is lost: it is {event.state}"
    for listing in reviews.listings:
        listed_ids = {item.contribution_id for item in listing.contributions}
        for contribution_id in reviews.held_at.keys() - listed_ids:
            if reviews.is_held_throughout(contribution_id, listing.started_at, listing.recorded_at):
                yield f"held contribution {contribution_id} is lost: a listing omits it"


def _check_sequences(history: PartTypeHistory, reviews: _Reviews) -> Iterator[str]:
    items: list[Receipt | HeldContribution] = [
        *(event.receipt for event in history.list_events(Acknowledgement)),
        *(item for listing in reviews.listings for item in listing.contributions),
    ]
    owners: dict[tuple[str, int], str] = {}
    for item in items:
        owner = owners.setdefault((item.station_id, item.sequence), item.contribution_id)
        if owner != item.contribution_id and item.contribution_id in reviews.held_at:
            yield f"{item} shares its sequence with contribution {owner}"


def check_reviews(history: PartTypeHistory) -> Iterator[Violation]:
    """An upload goes from held to either acknowledged or rejected, on request, and never back."""
    reviews = _Reviews(history)
    descriptions = [
        *_check_outcomes(reviews),
        *_check_states(reviews),
        *_check_sequences(history, reviews),
    ]
    return (Violation("P1", description) for description in dict.fromkeys(descriptions))


def check_false_holds(history: PartTypeHistory) -> Iterator[Violation]:
    """The load approves the held uploads of healthy stations, which must be few."""
    held_ids = {
        item.contribution_id
        for listing in history.list_events(HeldListing)
        for item in listing.contributions
        if not item.station_id.endswith(FAULTY_SUFFIX)
        and not item.reason.startswith(_INHERITED_HOLD_REASONS)
    }
    healthy_ids = held_ids | {
        event.receipt.contribution_id
        for event in history.list_events(Acknowledgement)
        if not event.station_id.endswith(FAULTY_SUFFIX)
    }
    if len(held_ids) > _FALSE_HOLD_MARGIN + _MAX_FALSE_HOLD_SHARE * len(healthy_ids):
        yield Violation(
            "screening", f"{len(held_ids)} of {len(healthy_ids)} healthy uploads were held"
        )


def count_reviews(history: PartTypeHistory) -> dict[str, int]:
    reviews = _Reviews(history)
    return {
        "held": len(reviews.held_at),
        "approved": len(reviews.held_at.keys() & reviews.acknowledged_at.keys()),
        "rejected": len(reviews.rejected_at),
    }
