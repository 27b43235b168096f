"""The comparison of an etcd member's database with those of its peers."""

from unittest.mock import AsyncMock, Mock

import pytest

from refbank.errors import UnavailableError
from refbank.server.etcd import verification


@pytest.mark.parametrize(("own_seconds", "is_verified"), [(0.01, False), (4.0, True)])
async def test_peers_get_more_time_for_a_large_database(monkeypatch, own_seconds, is_verified):
    async def answer_after_eight_seconds(*_, timeout_seconds, **__):
        if timeout_seconds < 8:
            raise UnavailableError("timed out")
        return "digest"

    monkeypatch.setattr(verification, "compute_digest", AsyncMock(return_value="digest"))
    monkeypatch.setattr(verification, "time", Mock(monotonic=Mock(side_effect=[0, own_seconds])))
    etcd = Mock(post_request=AsyncMock(return_value={"members": 3 * [{}]}))
    transport = Mock(request_json=answer_after_eight_seconds)
    verifying = verification.verify_database(etcd, transport, "node-0", [Mock(), Mock()])
    if is_verified:
        assert await verifying is None
    else:
        with pytest.raises(UnavailableError, match="1 sent a digest"):
            await verifying
