"""The resend of a lost contribution keeps its time of acknowledgement."""

import time

import pytest

from refbank.protocol.ledger import ContributionQuery, compute_contribution_id
from refbank.protocol.origins import Original, Origins
from refbank.protocol.signatures import SigningKey
from refbank.server.cluster import keys
from refbank.server.ledger.tail import Tail
from refbank.vectors import compute_vectors_digest

TAIL_PREFIX = keys.format_entry_prefix("p")


async def resend_rows(node, rows, signature, *originals):
    query = ContributionQuery(station_id="s", sequence=1, receipt_signature=signature)
    origins = Origins(approvals=(), sent_at=0.0, originals=originals) if originals else None
    return await node.ingest.submit_contribution(query, rows, origins=origins)


async def test_a_resend_gets_its_original_receipt_but_is_no_old_backlog(nodes, create_rows):
    node = nodes[0]
    receipt = await node.submit_rows(1)
    records = (await node.coordinator.transact(reads=[TAIL_PREFIX])).records
    await node.coordinator.transact(deletes=[*records, keys.format_sequence_key("p", "s", 1)])

    resent_at = time.time()
    resent = await resend_rows(node, create_rows(5, 1), receipt.signature)
    assert (resent, resent.signature) == (receipt, receipt.signature)
    records = (await node.coordinator.transact(reads=[TAIL_PREFIX])).records
    assert Tail.decode(records, "p").oldest_entry_at >= resent_at
    await node.publish_version()
    assert (await node.ingest.read_contribution(receipt.contribution_id)).receipt == receipt


async def test_a_resend_with_a_signature_of_release_0_4_gets_the_current_time(nodes, create_rows):
    rows, resent_at = create_rows(5, 1), time.time()
    contribution_id = compute_contribution_id("p", "s", compute_vectors_digest(rows))
    signature = SigningKey("secret").sign_message("receipt", contribution_id.encode())
    assert (await resend_rows(nodes[0], rows, signature)).acknowledged_at >= resent_at


async def test_a_resend_without_a_signature_gets_its_original_receipt(nodes, create_rows):
    node = nodes[0]
    receipt = await node.submit_rows(1)
    records = (await node.coordinator.transact(reads=[TAIL_PREFIX])).records
    await node.coordinator.transact(deletes=[*records, keys.format_sequence_key("p", "s", 1)])
    assert await resend_rows(node, create_rows(5, 1), None) == receipt


@pytest.mark.parametrize(
    ("signed_suffix", "signing_secret", "is_restored", "expected_time"),
    [
        ("-5.0", "secret", True, 5.0),
        ("", "secret", True, 7.0),  # Release 0.4.0 signed no time.
        ("-5.0", "another secret", True, None),
        ("-5.0", "secret", False, None),
    ],
)
async def test_a_partial_resend_gets_the_time_of_its_signed_original(
    nodes, create_rows, signed_suffix, signing_secret, is_restored, expected_time
):
    rows, resent_at = create_rows(5, 1), time.time()
    digest = compute_vectors_digest(rows)
    message = compute_contribution_id("p", "s", digest) + signed_suffix
    signature = SigningKey(signing_secret).sign_message("receipt", message.encode()) + signed_suffix
    original = Original(digest=digest, receipt_signature=signature, acknowledged_at=7.0)
    if is_restored:
        await nodes[0].coordinator.transact(puts={keys.FIRST_VERSION: b"100"})
    receipt = await resend_rows(nodes[0], rows[1:], None, original)
    assert receipt.acknowledged_at == (expected_time or pytest.approx(resent_at, abs=600))
