"""The ingest decision, the quota of held uploads and receipt signatures, without a cluster."""

from dataclasses import replace

import msgspec
import pytest

from refbank import errors
from refbank.protocol.ledger import Receipt
from refbank.protocol.reviews import HeldContribution, Rejection
from refbank.protocol.signatures import SigningKey
from refbank.server.api.review_responses import RESEND_DELAY_SECONDS, ResendDelays
from refbank.server.ledger import ingest_decision as limits
from refbank.server.ledger.ingest_decision import (
    KnownUploads,
    Screening,
    Step,
    Upload,
    check_quota,
    decide_upload,
)
from refbank.server.ledger.receipt_signatures import ReceiptSigner, verify_signature

IDENTITY = {"part_type": "door", "station_id": "s1", "sequence": 1, "digest": "a", "row_count": 1}
UPLOAD = Upload(residual_radius=0.0, **IDENTITY)
EXEMPT = replace(UPLOAD, is_approved=True)
RECEIPT = Receipt(contribution_id=UPLOAD.contribution_id, acknowledged_at=1.0, **IDENTITY)
HELD = HeldContribution(
    contribution_id=UPLOAD.contribution_id,
    residual_radius=0.0,
    held_at=1.0,
    reason="far",
    **IDENTITY,
)
REJECTED = msgspec.structs.replace(
    HELD, rejection=Rejection(rejected_by="admin", reason="gain", rejected_at=2.0)
)
PASSED, SUSPICIOUS = Screening(None), Screening("far")
SCREENINGS = [None, PASSED, SUSPICIOUS]
DIMENSION, FREE_BYTES = 256, 2**40


def change(struct, **fields):
    return msgspec.structs.replace(struct, **fields)


def test_unknown_upload_is_screened_before_anything_is_stored():
    steps = [decide_upload(UPLOAD, KnownUploads(), screening) for screening in SCREENINGS]
    assert steps == [Step.SCREEN, Step.ACKNOWLEDGE, Step.HOLD]


def test_an_open_review_holds_the_stations_later_uploads_unless_they_are_exempt():
    known = KnownUploads(oldest_held_id="earlier")
    assert decide_upload(UPLOAD, known, PASSED) is Step.HOLD
    assert "earlier" in limits.get_hold_reason(known, PASSED)
    assert limits.get_hold_reason(known, SUSPICIOUS) == "far"
    for upload in (EXEMPT, replace(UPLOAD, signature="ab")):
        assert decide_upload(upload, known, None) is Step.ACKNOWLEDGE


@pytest.mark.parametrize("screening", SCREENINGS)
class TestWhateverTheScreening:
    def test_exempt_upload_is_acknowledged(self, screening):
        for known in (KnownUploads(), KnownUploads(review=HELD, reserving_id=HELD.contribution_id)):
            assert decide_upload(EXEMPT, known, screening) is Step.ACKNOWLEDGE

    @pytest.mark.parametrize("sequence", [1, 2])
    @pytest.mark.parametrize("review", [None, HELD, REJECTED])
    def test_resend_returns_the_original_receipt(self, screening, sequence, review):
        known = KnownUploads(receipts=[RECEIPT], review=review)
        for upload in (UPLOAD, EXEMPT):
            assert decide_upload(replace(upload, sequence=sequence), known, screening) is RECEIPT

    def test_original_wins_over_a_recovered_entry_with_its_sequence(self, screening):
        known = KnownUploads(receipts=[change(RECEIPT, digest="b"), RECEIPT])
        assert decide_upload(UPLOAD, known, screening) is RECEIPT

    @pytest.mark.parametrize(
        "known",
        [
            KnownUploads(receipts=[change(RECEIPT, digest="b")]),
            KnownUploads(receipts=[change(RECEIPT, sequence=2), change(RECEIPT, digest="b")]),
            KnownUploads(reserving_id="other"),
        ],
    )
    def test_sequence_of_other_vectors_is_a_conflict(self, screening, known):
        for upload in (UPLOAD, EXEMPT):
            with pytest.raises(errors.ConflictError, match="sequence=1"):
                decide_upload(upload, known, screening)

    def test_held_upload_stays_held(self, screening):
        with pytest.raises(errors.HeldForReviewError) as caught:
            decide_upload(replace(UPLOAD, sequence=2), KnownUploads(review=HELD), screening)
        assert (caught.value.contribution_id, caught.value.reason) == (HELD.contribution_id, "far")

    def test_rejection_is_final(self, screening):
        for upload in (UPLOAD, EXEMPT):
            with pytest.raises(errors.ContributionRejectedError, match="by admin: gain"):
                decide_upload(upload, KnownUploads(review=REJECTED), screening)


@pytest.mark.parametrize(
    "held",
    [
        [HELD] * limits.MAX_HELD_COUNT_PER_STATION,
        [change(HELD, row_count=limits.MAX_HELD_BYTES_PER_STATION // (4 * DIMENSION))],
    ],
)
def test_full_station_quota_leaves_room_for_other_stations(held):
    check_quota(held[-1], held[:-1], DIMENSION, FREE_BYTES)
    check_quota(change(held[-1], station_id="s2"), held, DIMENSION, FREE_BYTES)
    with pytest.raises(errors.ReviewQuotaError, match="the station already has"):
        check_quota(HELD, held, DIMENSION, FREE_BYTES)


@pytest.mark.parametrize(
    ("count", "row_count"),
    [
        (limits.MAX_HELD_COUNT_PER_PART_TYPE, 1),
        (64, limits.MAX_HELD_BYTES_PER_PART_TYPE // (64 * 4 * DIMENSION)),
    ],
)
def test_many_stations_share_a_bounded_quota(count, row_count):
    held = [change(HELD, station_id=f"p{index}", row_count=row_count) for index in range(count)]
    check_quota(held[-1], held[:-1], DIMENSION, FREE_BYTES)
    with pytest.raises(errors.ReviewQuotaError, match="the part type already has"):
        check_quota(HELD, held, DIMENSION, FREE_BYTES)


def test_held_uploads_leave_disk_space_to_acknowledgements():
    check_quota(HELD, [], DIMENSION, 4 * DIMENSION)
    with pytest.raises(errors.ReviewQuotaError, match="reserved"):
        check_quota(HELD, [], DIMENSION, 4 * DIMENSION - 1)


def test_signature_is_valid_only_for_its_contribution_and_key():
    signer, other = (ReceiptSigner(lambda s=s: SigningKey(s)) for s in ("secret", "other secret"))
    signature = signer.sign_contribution("a", 1234.5)
    public_keys = [other.public_key, signer.public_key]
    assert verify_signature(public_keys, "a", signature)
    assert not verify_signature(public_keys, "b", signature)
    assert not verify_signature([other.public_key], "a", signature)
    digits = signature[:128]
    for malformed in ("", "zz", "é", signature[:-2], "0" * 128, digits, digits + "-1.0", "-\udcff"):
        assert not verify_signature(public_keys, "a", malformed)


def test_receipt_equals_its_copy_without_the_signature():
    signed, other = change(RECEIPT, signature="ab"), change(RECEIPT, sequence=2)
    assert (signed == RECEIPT, signed != RECEIPT, len({signed, RECEIPT})) == (True, False, 1)
    assert (other == RECEIPT, other != RECEIPT) == (False, True)


def test_resend_delay_ends_and_is_forgotten():
    delays = ResendDelays()
    delays.record_refusal("a", 0.0)
    assert delays.is_delayed("a", RESEND_DELAY_SECONDS - 1) and not delays.is_delayed("b", 0.0)
    assert not delays.is_delayed("a", RESEND_DELAY_SECONDS)
    delays.record_refusal("b", RESEND_DELAY_SECONDS)
    assert not delays.is_delayed("a", 0.0)
