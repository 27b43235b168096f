import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.protocol.credentials import issue_credential
from refbank.protocol.messages import Member
from refbank.server.api import internal
from refbank.server.cluster import keys
from refbank.server.cluster.administration import list_credentials, revoke_credential
from refbank.server.cluster.catalog import FEATURE_LEVEL, MIN_FEATURE_LEVEL, Catalog, CatalogUpdate
from refbank.server.cluster.coordinator import Coordinator
from refbank.storage.metadata import Record
from refbank.storage.sqlite_store import SqliteStore


def test_revocation_is_durable_before_the_node_confirms_it(tmp_path, monkeypatch):
    records = {keys.REVOCATIONS + "abc": Record(b"true", 1)}
    update = CatalogUpdate(position=(0, 1), after_revision=0, records=records)
    monkeypatch.setattr(internal, "read_message", AsyncMock(return_value=update))
    node = SimpleNamespace(catalog=Catalog(tmp_path / "catalog", []), peers=Mock())
    asyncio.run(internal.InternalApi(node).update_catalog(None))
    assert Catalog(tmp_path / "catalog", []).revoked_ids == {"abc"}


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_revocation_reaches_a_node_that_lacks_an_earlier_change(tmp_path, is_upgraded):
    members = [Member(node_id="scorer", url="http://scorer")]
    sender, receiver = (Catalog(tmp_path / name, members) for name in ("sender", "receiver"))
    own = Member(node_id="sender", url="http://sender")
    credential = issue_credential("secret", "admin", "admin").credential

    async def call_peer(*_, message):
        receiver.apply_update(message)
        return msgspec.json.encode(receiver.position) if is_upgraded else b""

    async def revoke_after_unannounced_change():
        peers = SimpleNamespace(call_peer=call_peer, get_state=lambda _: True, member=own)
        store = SqliteStore(tmp_path / "metadata.sqlite")
        coordinator = Coordinator(sender, peers, store, store_has_quorum=True)
        level = FEATURE_LEVEL if is_upgraded else MIN_FEATURE_LEVEL
        await coordinator.write_catalog({}, {keys.FEATURE_LEVEL: b"%d" % level}, recipients=[])
        await revoke_credential(coordinator, credential.credential_id, credential)
        await store.close()

    asyncio.run(revoke_after_unannounced_change())
    assert receiver.revoked_ids == {credential.credential_id}


async def test_the_list_has_each_revocation_whose_record_is_missing_or_outdated():
    credential = issue_credential("secret", "admin", "admin").credential
    expected = [credential.credential_id, "0" * 16]
    records = {keys.REVOCATIONS + credential_id: Record(b"true", 2) for credential_id in expected}
    records[keys.CREDENTIALS + expected[0]] = Record(msgspec.json.encode(credential), 1)

    async def transact(reads):
        selected = {key: item for key, item in records.items() if key.startswith(tuple(reads))}
        return SimpleNamespace(records=selected)

    listed = await list_credentials(SimpleNamespace(transact=transact))
    assert [item.credential_id for item in listed if item.revoked] == expected
