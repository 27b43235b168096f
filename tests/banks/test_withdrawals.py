"""Withdrawn rows leave the bank and the certificate, and blobs carry their rows' origins."""

import msgspec
import numpy as np
import pytest

from refbank.banks.contributions import read_contribution
from refbank.banks.export import read_row_ids
from refbank.banks.origins import read_origins
from refbank.banks.store import PartTypeStore
from refbank.banks.verify import verify_version
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.manifests import decode_manifest, encode_manifest
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.storage.blobs import MissingBlobError


def create_withdrawal(contribution, row_indices):
    return Withdrawal(
        contribution_id=contribution.receipt.contribution_id,
        row_indices=tuple(sorted(set(map(int, row_indices)))),
        withdrawn_by="admin",
        reason="a defect",
        withdrawn_at=1.0,
    )


def test_every_version_is_certified_for_the_remaining_rows(publisher):
    rng, contributions, excluded_ids = np.random.default_rng(1), [], set()
    for step in range(12):
        draft = None
        for _ in range(1 + step % 2):  # A second round extends the draft.
            contributions.append(publisher.create_contribution(60))
            indices = [len(contributions) - 1, *rng.integers(len(contributions), size=2)]
            withdrawals = [create_withdrawal(contributions[i], rng.choice(60, 15)) for i in indices]
            for index, item in zip(indices, withdrawals, strict=True):
                excluded_ids |= {60 * index + row for row in item.row_indices}
            retracted = [contributions[step]] if step % 5 == 4 else []
            excluded_ids |= set(range(60 * step, 60 * step + 60) if retracted else ())
            draft = publisher.build_draft(
                contributions[-1:],
                retracted,
                base=draft,
                withdrawals=withdrawals * 2,
                recompute=step in (6, 7),
            )
        head = publisher.commit_draft(draft)
        vectors, row_ids = publisher.get_all_vectors(), read_row_ids(publisher.store, head)
        assert excluded_ids.isdisjoint(row_ids.tolist())
        remaining = np.delete(vectors, list(excluded_ids), axis=0).astype(np.float64)
        distances = np.linalg.norm(remaining[:, None] - vectors[row_ids], axis=2)
        assert head.coverage_radius == pytest.approx(distances.min(axis=1).max())
        assert verify_version(publisher.store, head, 1).passed
    reopened = PartTypeStore(publisher.store.directory).history
    assert reopened.retracted_version == 12
    assert reopened.list_withdrawn_ids(12) == publisher.store.history.list_withdrawn_ids(12)
    assert (
        set(reopened.list_withdrawn_ids(1)) < set(reopened.list_withdrawn_ids(12)) <= excluded_ids
    )


def test_verification_finds_a_withdrawn_row_in_the_bank(publisher):
    contribution, blobs = publisher.create_contribution(10), publisher.store.blobs
    draft = publisher.build_draft([contribution])
    chunk = publisher.store.read_ledger_chunk(draft)
    assert chunk.format_version == 1  # Earlier releases can read it.
    for row_index, failed_name in ((3, "rows"), (10, "ledger")):
        withdrawals = (create_withdrawal(contribution, [row_index]),)
        encoded = msgspec.json.encode(msgspec.structs.replace(chunk, withdrawals=withdrawals))
        manifest = msgspec.structs.replace(draft, ledger=blobs.write([encoded]))
        report = verify_version(publisher.store, decode_manifest(encode_manifest(manifest)), 1)
        assert [check.name for check in report.checks if not check.passed] == [failed_name]
    draft = publisher.build_draft(
        [contribution], withdrawals=[create_withdrawal(contribution, [3])]
    )
    assert publisher.store.read_ledger_chunk(draft).format_version == 2


def test_origins_are_read_without_the_rows_and_checked(publisher):
    store, vectors = publisher.store, np.ones((2, 8), np.float32)
    rows = ApprovalRows(approval=Approval(batch_id=7), row_indices=(1,), patch_indices=(40,))
    origins = Origins(approvals=(rows,), sent_at=1.0)
    assert read_origins(store.blobs, store.write_contribution(vectors)) is None
    digest = store.write_contribution(vectors, origins)
    assert read_origins(store.blobs, digest) == origins
    assert np.array_equal(read_contribution(store.blobs, digest), vectors)
    path = store.blobs.get_path(digest)
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    with pytest.raises(MissingBlobError):
        read_origins(store.blobs, digest)


def test_withdrawn_ids_end_with_the_newest_withdrawal(publisher):
    contributions = [publisher.create_contribution(60) for _ in range(2)]
    publisher.publish_version(contributions)
    for contribution in reversed(contributions):
        withdrawals = [create_withdrawal(contribution, [1])]
        publisher.commit_draft(publisher.build_draft([], [], withdrawals=withdrawals))
    assert publisher.store.history.list_withdrawn_ids(3) == [61, 1]
