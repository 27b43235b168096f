"""An upload pauses for live parts, in virtual time."""

import asyncio
from unittest.mock import Mock

import numpy as np

from refbank.protocol.upload_pacing import UploadPacer
from refbank.vectors import compute_vectors_digest

BODY = np.random.default_rng(0).bytes(100 * 2**14 + 1)
PIECE_SECONDS = 0.01


async def upload_beside_part(part_seconds):
    """Return the times of the writes. The part starts after 0.1 s."""
    pacer, loop, times, pieces = UploadPacer(), asyncio.get_running_loop(), [], []
    started_at = loop.time()

    async def write_piece(piece):
        times.append(loop.time() - started_at)
        pieces.append(piece)
        await asyncio.sleep(PIECE_SECONDS)

    async def score_part():
        await asyncio.sleep(0.1)
        with pacer.enter_live():
            await asyncio.sleep(part_seconds)

    await asyncio.gather(pacer.write_chunks(Mock(), [b"head", BODY], write_piece), score_part())
    assert b"".join(pieces) == b"head" + BODY
    return np.array(times)


def test_upload_sends_nothing_during_a_part(run_in_virtual_time):
    times = run_in_virtual_time(upload_beside_part(0.2))
    assert not ((times > 0.101) & (times < 0.3)).any()
    assert times[-1] < 1.25


def test_upload_finishes_beside_a_saturated_line(run_in_virtual_time):
    assert run_in_virtual_time(upload_beside_part(3600))[-1] < 4.5


def test_paced_upload_and_background_request_arrive_whole(admin_client, published_bank):
    name, rows = published_bank.name, published_bank.rows
    admin_client.score_patches(name, rows[:1])
    patches = np.resize(rows, (20_000, rows.shape[1]))
    assert not admin_client.score_patches(name, patches, priority="background").distances.any()
    admin_client.create_part_type("paced", rows.shape[1], 100)
    receipt = admin_client.submit_contribution("paced", patches, station_id="s", sequence=1)
    assert receipt.digest == compute_vectors_digest(patches)
