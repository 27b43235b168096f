"""Resumable uploads on real nodes. Node 3 only scores, so it forwards each request."""

from urllib.parse import urlencode

import pytest

from refbank import Station
from refbank.errors import OverloadedError
from refbank.protocol.uploads import compute_upload_id
from refbank.server.api import staged_uploads
from refbank.server.api.staged_uploads import StagedUploads
from refbank.testing.waiting import wait_until


class Upload:
    def __init__(self, send_request, part_type, body):
        self._send_request, self._path = send_request, f"/v1/part-types/{part_type}"
        self.body, self.query = body, {"upload_id": compute_upload_id([body])}

    def _send(self, method, name, body, query, options):
        def find_response():
            """On a loaded machine, a node can miss heartbeats and then answer 503."""
            path = f"{self._path}/{name}?{urlencode(self.query | query)}"
            response = self._send_request(method, path, body, **options)
            return None if response.status == 503 else response

        return wait_until(find_response)

    def send_piece(self, offset, piece, **options):
        return self._send("PUT", "upload-pieces", piece, {"offset": offset}, options)

    def complete_upload(self, **options):
        query = {"station_id": "s1", "sequence": 1}
        return self._send("POST", "contributions", None, query, options)


@pytest.fixture
def upload(send_request, empty_part_type, create_rows, encode_npy):
    seed = int(empty_part_type.removeprefix("part-"), 16)
    return Upload(send_request, empty_part_type, encode_npy(create_rows(100, seed)))


def test_any_node_continues_and_completes_an_upload(upload, shared_cluster):
    assert upload.complete_upload().get_error() == (409, "incomplete_upload")

    def try_upload():
        """A holder that misses heartbeats is replaced, and the upload then starts again."""
        upload.query["holder_url"] = shared_cluster.endpoints[0]
        for index in range(4):
            piece = upload.body[2000 * index : 2000 * index + 2100]
            state = upload.send_piece(2000 * index, piece, index=index).decode_json()
        response = upload.complete_upload(index=1)
        return response.status != 409 and (state, response.decode_json())

    state, receipt = wait_until(try_upload)
    assert state == {"holder_url": shared_cluster.endpoints[0], "received_bytes": len(upload.body)}
    assert receipt["row_count"] == 100


def test_a_piece_after_a_gap_is_ignored(upload):
    upload.send_piece(0, upload.body[:100])
    assert upload.send_piece(101, upload.body[101:]).decode_json()["received_bytes"] == 100
    assert upload.complete_upload().get_error() == (409, "incomplete_upload")


def test_bytes_that_differ_from_the_digest_are_refused(
    upload, empty_part_type, assert_nothing_stored
):
    upload.send_piece(0, upload.body[:-1] + bytes([upload.body[-1] ^ 1]))
    assert upload.complete_upload().get_error() == (400, "invalid_input")
    assert_nothing_stored(empty_part_type)


def test_sizes_past_the_limits_are_refused(upload):
    assert upload.send_piece(1, upload.body).get_error() == (400, "invalid_input")
    upload.query["upload_id"] = f"{'0' * 64}-{2**30}"
    assert upload.send_piece(0, b"x").get_error() == (400, "invalid_input")
    assert upload.complete_upload().get_error() == (400, "invalid_input")


def test_another_credential_cannot_use_the_staged_bytes(upload, admin_client):
    token = admin_client.create_credential("station", "s1").token
    upload.send_piece(0, upload.body)
    assert upload.complete_upload(token=token).get_error() == (409, "incomplete_upload")


def test_a_station_delivers_a_summary_in_pieces(admin_client, create_rows, tmp_path, send_request):
    admin_client.create_part_type("pieces", 16, 10_000)
    with Station(admin_client, "pieces", station_id="s1", state_directory=tmp_path) as station:
        station.add_approved_patches(create_rows(4000, 0))
        assert [receipt.row_count for receipt in station.sync_contributions()] == [4000]
    metrics = [send_request("GET", "/metrics", index=index).body for index in range(3)]
    assert b'upload-pieces",status="200"' in b"".join(metrics)


async def test_a_credential_leaves_space_for_others_and_idle_uploads_yield_theirs(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(staged_uploads, "_MAX_STAGED_BYTES", 5 * 2**22)
    uploads = StagedUploads(tmp_path)
    first = await uploads.open_upload(("a", "0-10"))
    for index in (1, 2):
        await uploads.open_upload(("a", f"{index}-10"))
    with pytest.raises(OverloadedError):
        await uploads.open_upload(("a", "3-10"))
    await uploads.open_upload(("b", "0-10"))
    first.used_at -= 3600
    await uploads.open_upload(("c", f"0-{2**23}"))
    assert uploads.get_upload(("a", "0-10")) is None
    assert uploads.get_upload(("a", "1-10")) is not None
