"""The verification of the only remaining node's blobs before a removal."""

import asyncio
from types import SimpleNamespace

import pytest

from refbank.server.archive import archives


@pytest.mark.parametrize(("delay_seconds", "expected_pass_count"), [(1, 1), (3600, 2)])
async def test_only_a_prompt_retry_reuses_an_interrupted_verification(
    nodes, tmp_path, monkeypatch, delay_seconds, expected_pass_count
):
    node_archives = archives.Archives(tmp_path / "part-types", nodes[0].coordinator, None)
    passes, now = [], 0.0

    async def interrupt_request(*_, **__):
        passes.append(asyncio.current_task())
        request.cancel()
        return []

    monkeypatch.setattr(archives, "scrub_store", interrupt_request)
    monkeypatch.setattr(archives, "time", SimpleNamespace(monotonic=lambda: now))
    request = asyncio.create_task(node_archives._verify_all_blobs())
    await asyncio.wait([request])
    await passes[0]
    now += delay_seconds
    await node_archives._verify_all_blobs()
    assert len(passes) == expected_pass_count
