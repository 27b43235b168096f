"""Held uploads on real nodes: their states, races, quota, storage and older clients."""

import contextlib
import itertools
import secrets
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from refbank import Client, errors
from refbank.protocol import transport
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.protocol.reviews import MAX_BATCH_ID_COUNT
from refbank.protocol.withdrawals import MAX_WITHDRAWN_CONTRIBUTION_COUNT, RowSelection
from refbank.server.ingest import reviews
from refbank.server.ledger.ingest_decision import MAX_HELD_COUNT_PER_STATION
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

SEEDS = itertools.count(100)


def create_healthy_rows(row_count=100):
    return np.random.default_rng(next(SEEDS)).standard_normal((row_count, 16), np.float32)


class Bank:
    """A part type with enough healthy rows that screening holds those at gain 1,000."""

    def __init__(self, cluster):
        self.cluster, self.client = cluster, cluster.create_client()
        self.name = self.client.create_part_type(f"part-{secrets.token_hex(4)}", 16, 1000).name
        self.publish_version(300)

    def send_rows(self, rows, sequence=1, station_id="s1", client=None, **options):
        return (client or self.client).submit_contribution(
            self.name, rows, station_id=station_id, sequence=sequence, **options
        )

    def publish_version(self, row_count=10):
        receipt = self.send_rows(create_healthy_rows(row_count), next(SEEDS), "healthy")
        return self.client.wait_until_published(receipt)

    def hold_upload(self, sequence=1, **options):
        rows = 1000 * create_healthy_rows()
        with pytest.raises(errors.HeldForReviewError) as caught:
            self.send_rows(rows, sequence, **options)
        assert type(caught.value) is errors.HeldForReviewError
        return rows, caught.value.contribution_id

    def list_held_ids(self):
        return [held.contribution_id for held in self.client.list_held_contributions(self.name)]

    def get_blob_directory(self, index):
        return find_part_type_directory(self.cluster.get_data_directory(index), self.name) / "blobs"

    def list_held_blobs(self, indices=range(3)):
        paths = []
        for path in (p for i in indices for p in self.get_blob_directory(i).glob("?" * 64)):
            with contextlib.suppress(FileNotFoundError):
                paths += [path] if b"held-upload" in path.read_bytes()[:64] else []
        return paths


@pytest.fixture
def bank(shared_cluster):
    return Bank(shared_cluster)


def test_held_upload_is_acknowledged_only_by_its_approval(bank):
    client, name = bank.client, bank.name
    rows, contribution_id = bank.hold_upload(residual_radius=2.0)
    assert len(bank.list_held_blobs()) >= 2
    (held,) = client.list_held_contributions(name)
    assert (held.contribution_id, held.station_id, held.row_count) == (contribution_id, "s1", 100)
    for call in (
        lambda: bank.send_rows(rows),
        lambda: bank.send_rows(rows, sequence=2),
        lambda: client.get_contribution(name, contribution_id),
        lambda: client.retract_contribution(name, contribution_id, reason="not acknowledged"),
    ):
        with pytest.raises(errors.HeldForReviewError) as caught:
            call()
        assert (caught.value.contribution_id, caught.value.reason) == (contribution_id, held.reason)
    with pytest.raises(errors.ConflictError, match="sequence=1"):
        bank.send_rows(create_healthy_rows())
    assert contribution_id not in client.list_contribution_ids(name, bank.publish_version())
    status = client.get_status()
    assert [p.held_count for p in status.part_types if p.part_type.name == name] == [1]
    assert ("uploads_held", name) in [(p.kind, p.subject) for p in status.problems]

    wait_until(lambda: len(bank.list_held_blobs()) == 3)
    receipt = client.approve_contribution(name, contribution_id)
    assert (receipt.contribution_id, receipt.sequence) == (contribution_id, 1)
    assert bank.send_rows(rows) == client.approve_contribution(name, contribution_id) == receipt
    client.wait_until_published(receipt)
    assert client.get_contribution(name, contribution_id).residual_radius == 2.0
    assert client.score_patches(name, rows).distances.max() == 0
    assert bank.list_held_ids() == bank.list_held_blobs() == []
    with pytest.raises(errors.ConflictError, match="retract it"):
        client.reject_contribution(name, contribution_id)


def test_rejection_frees_the_storage_and_is_final(bank):
    client, name = bank.client, bank.name
    rows, contribution_id = bank.hold_upload()
    _, other_id = bank.hold_upload(station_id="s2")
    with pytest.raises(errors.HeldForReviewError) as duplicate:  # It has another blob.
        bank.send_rows(rows, station_id="s3")
    wait_until(lambda: len(bank.list_held_blobs()) == 9)
    rejected = client.reject_contribution(name, contribution_id, reason="gain")
    assert (rejected.rejection.rejected_by, rejected.rejection.reason) == ("admin", "gain")
    assert client.reject_contribution(name, contribution_id, reason="again") == rejected
    assert bank.list_held_ids() == [other_id, duplicate.value.contribution_id]
    assert len(bank.list_held_blobs()) == 6
    for call in (
        lambda: bank.send_rows(rows),
        lambda: bank.send_rows(rows, sequence=2, skip_review=True),
        lambda: client.get_contribution(name, contribution_id),
    ):
        with pytest.raises(errors.ContributionRejectedError, match="gain"):
            call()
    with pytest.raises(errors.ConflictError, match="rejected"):
        client.approve_contribution(name, contribution_id)
    assert client.approve_contribution(name, duplicate.value.contribution_id).station_id == "s3"
    assert bank.send_rows(create_healthy_rows(), sequence=2).sequence == 2
    with pytest.raises(errors.NotFoundError):
        client.reject_contribution(name, "unknown")


def test_later_uploads_are_held_until_every_review_of_the_station_has_ended(bank):
    _, first_id = bank.hold_upload()
    held_ids = [first_id]
    for sequence, decide in enumerate(["approve_contribution", "reject_contribution"], 2):
        with pytest.raises(errors.HeldForReviewError, match=f"upload {held_ids[0]}") as caught:
            bank.send_rows(create_healthy_rows(), sequence)
        bank.send_rows(create_healthy_rows(), sequence, "s10")
        held_ids.append(caught.value.contribution_id)
        getattr(bank.client, decide)(bank.name, held_ids.pop(0))
    bank.client.approve_contribution(bank.name, held_ids[0])
    assert bank.send_rows(create_healthy_rows(), 4).sequence == 4


def test_a_review_names_the_batches_and_the_recent_accepted_uploads(bank):
    client, name = bank.client, bank.name
    receipts = [bank.send_rows(create_healthy_rows(), sequence) for sequence in range(2)]
    client.retract_contribution(name, receipts[0].contribution_id, reason="earlier")
    client.wait_until_retracted(name, receipts[0].contribution_id)
    receipts += [bank.send_rows(create_healthy_rows(), sequence) for sequence in (2, 3)]
    client.retract_contribution(name, receipts[2].contribution_id, reason="pending")
    with Client(bank.cluster.endpoints[3:], bank.cluster.admin_token) as forwarding_client:
        _, held_id = bank.hold_upload(4, client=forwarding_client, batch_ids=np.arange(1000))
    (held,) = client.list_held_contributions(name)
    assert held.batch_ids == tuple(range(1000 - MAX_BATCH_ID_COUNT, 1000))
    expected_ids = (receipts[1].contribution_id, receipts[3].contribution_id)
    assert held.recent_contribution_ids == expected_ids
    assert client.reject_contribution(name, held_id).recent_contribution_ids == expected_ids
    bank.send_rows(create_healthy_rows(), 5)
    assert client.reject_contribution(name, held_id).recent_contribution_ids == expected_ids
    for batch_ids in ([-1], [1.5], ["a\n"]):
        with pytest.raises(errors.InvalidInputError, match="batch_ids"):
            bank.send_rows(create_healthy_rows(), 6, batch_ids=batch_ids)


def test_an_upload_that_was_approved_after_the_hold_is_not_recent(bank):
    earlier = bank.send_rows(create_healthy_rows(), 0)
    bank.client.wait_until_published(earlier)
    _, held_id = bank.hold_upload()
    with pytest.raises(errors.HeldForReviewError) as caught:
        bank.send_rows(create_healthy_rows(), 2)
    bank.client.approve_contribution(bank.name, caught.value.contribution_id)
    rejected = bank.client.reject_contribution(bank.name, held_id)
    assert rejected.recent_contribution_ids == (earlier.contribution_id,)


@pytest.mark.parametrize(("version", "acknowledged_at", "is_recent"), [(3, 9, True), (5, 1, False)])
def test_the_ledger_orders_a_hold_after_a_step_of_the_clock(version, acknowledged_at, is_recent):
    review = SimpleNamespace(head_version=3, held_at=5)
    receipt = SimpleNamespace(acknowledged_at=acknowledged_at)
    assert reviews._precedes_hold(review, receipt, version) == is_recent


def test_station_cannot_exempt_its_upload(bank):
    station = bank.cluster.create_client(bank.client.create_credential("station", "s1").token)
    signature = bank.send_rows(create_healthy_rows(), 9, client=station).signature
    rows, contribution_id = bank.hold_upload(client=station, receipt_signature=signature)
    for call in (
        lambda: bank.send_rows(rows, client=station, skip_review=True),
        lambda: station.approve_contribution(bank.name, contribution_id),
        lambda: station.reject_contribution(bank.name, contribution_id),
    ):
        with pytest.raises(errors.AuthenticationError):
            call()
    assert bank.list_held_ids() == [contribution_id]
    assert bank.send_rows(rows, sequence=2, skip_review=True).contribution_id == contribution_id
    assert bank.list_held_ids() == []


def test_node_outside_the_group_forwards_the_state(bank):
    with Client(bank.cluster.endpoints[3:], bank.cluster.admin_token) as client:
        rows, contribution_id = bank.hold_upload(client=client)
        client.reject_contribution(bank.name, contribution_id)
        with pytest.raises(errors.ContributionRejectedError):
            bank.send_rows(rows, client=client)


def test_concurrent_approval_rejection_and_resend_have_one_outcome(bank):
    cluster, name = bank.cluster, bank.name
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(4))
        clients = [
            stack.enter_context(Client([url], cluster.admin_token)) for url in cluster.endpoints[:3]
        ]

        def reject_later(contribution_id, delay_seconds):
            time.sleep(delay_seconds)  # varies the step of the approval that it meets
            return clients[1].reject_contribution(name, contribution_id)

        uploads = [bank.hold_upload(sequence) for sequence in range(20)]
        approved_ids = set()
        for sequence, (rows, contribution_id) in enumerate(uploads):
            approval, rejection, resend = (
                pool.submit(clients[0].approve_contribution, name, contribution_id),
                pool.submit(reject_later, contribution_id, 0.003 * sequence),
                pool.submit(bank.send_rows, rows, sequence, client=clients[2]),
            )
            outcomes = [type(future.exception()) for future in (approval, rejection)]
            assert sorted(outcomes, key=str) == [type(None), errors.ConflictError]
            if approval.exception() is None:
                approved_ids.add(contribution_id)
                assert not isinstance(resend.exception(), errors.ContributionRejectedError)
            else:
                assert isinstance(resend.exception(), errors.ReviewError)
    records = bank.client.list_contributions(name, bank.publish_version(), station_id="s1")
    assert sorted(record.receipt.contribution_id for record in records) == sorted(approved_ids)


def test_one_sequence_is_either_held_or_acknowledged(bank):
    with ThreadPoolExecutor(2) as pool:
        for sequence in range(20):
            futures = [
                pool.submit(bank.send_rows, gain * create_healthy_rows(), sequence)
                for gain in (1000, 1)
            ]
            assert sum(isinstance(f.exception(), errors.ConflictError) for f in futures) == 1


def test_quota_holds_under_concurrent_uploads_and_affects_nothing_else(bank):
    def send_faulty_rows(sequence):
        with pytest.raises(errors.HeldForReviewError) as caught:
            bank.send_rows(1000 * create_healthy_rows(), sequence)
        return caught.value

    with ThreadPoolExecutor(4) as pool:
        refusals = list(pool.map(send_faulty_rows, range(MAX_HELD_COUNT_PER_STATION + 8)))
    unstored = [error for error in refusals if isinstance(error, errors.ReviewQuotaError)]
    assert (len(bank.list_held_ids()), len(unstored)) == (MAX_HELD_COUNT_PER_STATION, 8)
    with pytest.raises(errors.NotFoundError):
        bank.client.get_contribution(bank.name, unstored[0].contribution_id)
    bank.hold_upload(station_id="s2")
    bank.send_rows(create_healthy_rows(), 1000, "s3")
    with pytest.raises(errors.ReviewQuotaError, match="earlier upload"):
        bank.send_rows(create_healthy_rows(), 1000)
    bank.client.reject_contribution(bank.name, bank.list_held_ids()[0])
    bank.hold_upload(1001)


def test_client_without_reviews_waits_instead_of_resending(bank, monkeypatch):
    """Release 0.2.0 has the same retries, but reads only an error's code."""
    _, contribution_id = bank.hold_upload(2)
    codes, create_error = [], transport.create_error
    responses, raise_for_status = [], transport._raise_for_status

    def ignore_review(response):
        codes.append(response.code)
        return create_error(type(response)(code=response.code, message=response.message))

    async def record_response(url, response):
        responses.append((url, response.url.name, response.ok))
        await raise_for_status(url, response)

    monkeypatch.setattr(transport, "create_error", ignore_review)
    monkeypatch.setattr(transport, "_raise_for_status", record_response)
    with pytest.raises(errors.NotFoundError):
        bank.client.get_contribution(bank.name, contribution_id)
    codes.clear()
    rows = 1000 * create_healthy_rows(101)
    with ThreadPoolExecutor(1) as pool, bank.cluster.create_client() as client:
        upload = pool.submit(bank.send_rows, rows, client=client, timeout_seconds=600)
        wait_until(lambda: upload.done() or len(codes) >= 20)
        assert not upload.done()
    assert set(codes) == {"overloaded"}
    # Each resend needs an admission, which only a node that has not seen the upload gives.
    informed_urls, round_urls = set(), set()
    for url, endpoint, is_successful in responses:
        if endpoint == "contributions":
            assert url not in round_urls
            informed_urls.add(url)
            round_urls.add(url)
        elif endpoint == "admission" and is_successful:
            assert url not in informed_urls
            round_urls.clear()
    assert informed_urls
    receipt = bank.client.approve_contribution(bank.name, bank.list_held_ids()[1])
    assert bank.send_rows(rows) == receipt


def test_a_forwarded_upload_whose_review_was_lost_is_held_again(bank):
    cluster = bank.cluster
    options = {"ca_certificate": cluster.ca_certificate}
    with (
        Client(cluster.endpoints[3:], cluster.admin_token, **options) as client,
        pytest.raises(errors.HeldForReviewError),
    ):
        bank.send_rows(create_healthy_rows(), client=client, was_held=True)


def test_a_failed_transfer_keeps_the_upload_held(bank, tmp_path):
    cluster, (rows, contribution_id) = bank.cluster, bank.hold_upload()
    wait_until(lambda: len(bank.list_held_blobs()) == 3)
    own_path, *peer_paths = bank.list_held_blobs()
    for index, path in enumerate(peer_paths):  # Reads fail with EISDIR, which is no corruption.
        path.rename(tmp_path / str(index))
        path.symlink_to(tmp_path)
    own_path.unlink()
    with (
        Client(cluster.endpoints[:1], cluster.admin_token) as client,
        pytest.raises(errors.UnavailableError),
    ):
        client.approve_contribution(bank.name, contribution_id, timeout_seconds=3)
    assert bank.list_held_ids() == [contribution_id]
    for index, path in enumerate(peer_paths):
        (tmp_path / str(index)).replace(path)
    assert bank.client.approve_contribution(bank.name, contribution_id).row_count == len(rows)


def test_unreadable_copies_keep_the_upload_held(bank):
    rows, contribution_id = bank.hold_upload()
    wait_until(lambda: len(bank.list_held_blobs()) == 3)
    paths = bank.list_held_blobs()
    content = paths[0].read_bytes()
    for path in paths:  # The state after EIO: a marker, and a file that does not yield the blob.
        path.with_suffix(".unreadable").touch()
        path.write_bytes(b"")
    with pytest.raises(errors.UnavailableError):
        bank.client.approve_contribution(bank.name, contribution_id, timeout_seconds=3)
    assert bank.list_held_ids() == [contribution_id]
    paths[0].write_bytes(content)
    assert bank.client.approve_contribution(bank.name, contribution_id).row_count == len(rows)


def test_lost_vectors_make_the_upload_unknown_again(bank):
    rows, contribution_id = bank.hold_upload()
    wait_until(lambda: len(bank.list_held_blobs()) == 3)
    for path in bank.list_held_blobs():
        path.unlink()
    with pytest.raises(errors.NotFoundError, match="must send them again"):
        bank.client.approve_contribution(bank.name, contribution_id)
    assert bank.list_held_ids() == []
    with pytest.raises(errors.HeldForReviewError):
        bank.send_rows(rows)
    assert bank.client.approve_contribution(bank.name, contribution_id).row_count == len(rows)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_held_upload_outlives_collection_restarts_and_every_disk(tmp_path, metadata):
    with LocalCluster(tmp_path, 3, metadata) as cluster:
        bank = Bank(cluster)
        (rows, held_id), (rejected_rows, rejected_id) = bank.hold_upload(1), bank.hold_upload(2)
        bank.client.reject_contribution(bank.name, rejected_id)
        garbage_paths = [bank.get_blob_directory(index) / ("0" * 64) for index in range(3)]
        for path in garbage_paths:
            path.write_bytes(b"unreferenced")
        wait_until(lambda: bank.publish_version() and not any(p.exists() for p in garbage_paths))
        for index in range(3):
            cluster.kill_node(index)
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_node(index)
            cluster.wait_until_ready()
            wait_until(lambda: all(node.admitted for node in bank.client.get_status().nodes))
            assert bank.list_held_blobs([index])
        for action in (cluster.kill_node, cluster.start_node):
            for index in range(3):
                action(index)
        cluster.wait_until_ready()
        with pytest.raises(errors.ContributionRejectedError):
            bank.send_rows(rejected_rows, 2)
        bank.client.wait_until_published(bank.client.approve_contribution(bank.name, held_id))
        assert bank.client.score_patches(bank.name, rows).distances.max() == 0


@pytest.mark.parametrize("deferred_count", [0, MAX_WITHDRAWN_CONTRIBUTION_COUNT])
def test_approval_applies_more_withdrawn_batches_than_fit_one_transaction(bank, deferred_count):
    client, name = bank.client, bank.name
    approvals = [Approval(batch_id=index + 1, approved_at=1.0) for index in range(70)]
    items = [
        ApprovalRows(approval=approval, row_indices=(index,), patch_indices=(0,))
        for index, approval in enumerate(approvals)
    ]
    _, held_id = bank.hold_upload(origins=Origins(approvals=tuple(items), sent_at=2.0))
    for approval in approvals[:deferred_count]:
        selection = RowSelection(contribution_id=held_id)
        client.withdraw_rows(name, [selection], reason="scratches", approval=approval)
    for approval in approvals[deferred_count:]:
        client.record_withdrawn_approval(name, "s1", approval)
    version = client.wait_until_published(client.approve_contribution(name, held_id))
    first_id = client.get_contribution(name, held_id).first_vector_id
    row_indices = client.export_vector_ids(name, version) - first_id
    assert row_indices[row_indices >= 0].tolist() == list(range(70, 100))
