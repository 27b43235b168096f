"""A code ends with its use or its time, whatever is repeated."""

import msgspec
import pytest

from refbank.errors import AuthenticationError
from refbank.protocol.credentials import create_credential
from refbank.protocol.enrollment import Enrollment
from refbank.server.cluster import enrollments, keys


async def test_a_used_or_expired_code_stays_invalid(nodes, monkeypatch):
    node, credential = nodes[0].archive.coordinator, create_credential("station", "s1")
    key = keys.CREDENTIALS + credential.credential_id
    await node.transact(puts={key: msgspec.json.encode(credential)})
    message = Enrollment(credential_id=credential.credential_id, encrypted_bundle=bytes(16))
    store, (used_id, expired_id) = enrollments.Enrollments(node), ("a" * 64, "b" * 64)
    await store.add_enrollment(used_id, message)
    assert await store.redeem_enrollment(used_id, None) == message
    await store.add_enrollment(used_id, message)
    monkeypatch.setattr(enrollments, "VALID_SECONDS", -1)
    await store.add_enrollment(expired_id, message)
    for enrollment_id in (used_id, expired_id):
        with pytest.raises(AuthenticationError, match="used or expired"):
            await store.redeem_enrollment(enrollment_id, None)
    await enrollments.Enrollments(node).add_enrollment(used_id, message)
    assert not (await node.transact(reads=[keys.ENROLLMENTS])).records
