"""The checker accepts correct reviews, and catches each planted violation."""

import pytest
from msgspec.structs import replace

from refbank.protocol.ledger import Receipt
from refbank.protocol.reviews import HeldContribution
from refbank.testing.history import check_history, events
from refbank.testing.history.model import PartTypeHistory
from refbank.testing.history.review_checks import check_reviews

IDENTITY = {"part_type": "door", "station_id": "s1", "sequence": 1, "digest": "d"}
HELD = HeldContribution(
    contribution_id="a", row_count=1, residual_radius=0.0, held_at=0.0, reason="far", **IDENTITY
)


def create_event(name, now):
    """A name that starts with "slow_" is a call that started before all other events."""
    times = {"started_at": -1.0 if name.startswith("slow_") else now - 0.5, "recorded_at": now}
    match name := name.removeprefix("slow_"):
        case "approve" | "reject":
            return events.ReviewCall(
                part_type="door", contribution_id="a", decision=name, recorded_at=now
            )
        case "acknowledged" | "rival_acknowledged":
            contribution_id = "a" if name == "acknowledged" else "b"
            receipt = Receipt(
                contribution_id=contribution_id, row_count=1, acknowledged_at=0.0, **IDENTITY
            )
            return events.Acknowledgement(receipt=receipt, recorded_at=now, **IDENTITY)
        case "listed" | "omitted":
            contributions = [HELD] if name == "listed" else []
            return events.HeldListing(part_type="door", contributions=contributions, **times)
    return events.ReviewState(part_type="door", contribution_id="a", state=name, **times)


def list_violations(names):
    history = PartTypeHistory([create_event(name, now) for now, name in enumerate(names.split())])
    return [violation.description for violation in check_reviews(history)]


@pytest.mark.parametrize(
    "names",
    [
        "not_found over_quota held listed approve held acknowledged omitted slow_held",
        "held reject rejected omitted rejected slow_held slow_listed",
        "held approve reject omitted rejected",
        "held slow_omitted slow_not_found",
        "over_quota acknowledged",
    ],
)
def test_correct_history_passes(names):
    assert list_violations(names) == []


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ("held acknowledged", "without an approval"),
        ("held acknowledged approve", "without an approval"),
        ("held approve reject rejected acknowledged", "both acknowledged and rejected"),
        ("held rejected", "rejected without a request"),
        ("approve acknowledged held", "held after its acknowledgement"),
        ("held approve acknowledged listed", "held after its acknowledgement"),
        ("held reject rejected held", "held after its rejection"),
        ("held reject rejected not_found", "not_found after its rejection"),
        ("held not_found", "is lost"),
        ("held omitted", "is lost"),
        ("listed rival_acknowledged", "shares its sequence"),
    ],
)
def test_violation_is_caught(names, expected):
    (description,) = list_violations(names)
    assert expected in description


@pytest.mark.parametrize(
    ("fields", "hold_count", "expected"),
    [
        ({}, 26, ["part_type=door: 26 of 26 healthy uploads were held"]),
        ({}, 25, []),
        ({"station_id": "s1-faulty"}, 100, []),
        ({"reason": "the station's earlier upload a was awaiting a review"}, 100, []),
    ],
)
def test_false_holds_are_limited(fields, hold_count, expected):
    held = [replace(HELD, contribution_id=str(index), **fields) for index in range(hold_count)]
    listing = events.HeldListing(part_type="door", started_at=0.0, contributions=held)
    violations = check_history([listing]).violations
    assert [item.description for item in violations if item.promise == "screening"] == expected
