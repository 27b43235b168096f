import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from refbank.server.api import internal
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog, CatalogUpdate
from refbank.storage.metadata import Record


def test_revocation_is_durable_before_the_node_confirms_it(tmp_path, monkeypatch):
    records = {keys.REVOCATIONS + "abc": Record(b"true", 1)}
    update = CatalogUpdate(position=(0, 1), after_revision=0, records=records)
    monkeypatch.setattr(internal, "read_message", AsyncMock(return_value=update))
    node = SimpleNamespace(catalog=Catalog(tmp_path / "catalog", []))
    asyncio.run(internal.InternalApi(node).update_catalog(None))
    assert Catalog(tmp_path / "catalog", []).revoked_ids == {"abc"}
