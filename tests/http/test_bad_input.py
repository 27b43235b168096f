import io
import re
import socket
from urllib.parse import quote, urlsplit

import numpy as np
import pytest

from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES, MAX_JSON_BYTES, MAX_SCORE_BYTES

SCORING_ONLY_INDEX = 3


def format_upload_path(part_type, station_id="s1", sequence=1):
    return f"/v1/part-types/{part_type}/contributions?station_id={station_id}&sequence={sequence}"


@pytest.mark.parametrize("index", [0, SCORING_ONLY_INDEX])
def test_invalid_array_is_refused_and_not_stored(
    send_request, invalid_array, empty_part_type, published_bank, assert_nothing_stored, index
):
    body, pattern = invalid_array
    for path in (format_upload_path(empty_part_type), "/v1/part-types/published/scores"):
        response = send_request("POST", path, body, index=index)
        assert response.get_error() == (400, "invalid_input")
        assert re.search(pattern, response.decode_json()["message"])
    assert_nothing_stored(empty_part_type)


def test_array_form_equals_its_float32_rows(
    send_request, convert_to_form, published_bank, empty_part_type, create_rows, encode_npy
):
    rows = create_rows(48, 2)
    for path in ("/v1/part-types/published/scores", format_upload_path(empty_part_type)):
        actual = send_request("POST", path, encode_npy(convert_to_form(rows)))
        expected = send_request("POST", path, encode_npy(rows))
        assert (actual.status, actual.body) == (200, expected.body)


@pytest.mark.parametrize("index", [0, SCORING_ONLY_INDEX])
def test_scores_match_brute_force(send_request, published_bank, create_rows, encode_npy, index):
    patches = np.concatenate([create_rows(50, 3), published_bank.rows[:2]])
    expected, body = published_bank.compute_distances(patches), encode_npy(patches)
    path = "/v1/part-types/published/scores"
    response = send_request("POST", path, [body[:100], body[100:]], index=index)  # chunked
    records = np.load(io.BytesIO(response.body))
    assert response.headers["Refbank-Version"] == "1"
    np.testing.assert_allclose(records["distance"], expected.min(axis=1), rtol=1e-6)
    np.testing.assert_array_equal(records["vector_id"], expected.argmin(axis=1))

    top = send_request("POST", f"{path}?format=json&top_count=1", body, index=index).decode_json()
    assert [d for d in top["distances"] if d is not None] == [records["distance"].max()]


@pytest.mark.parametrize("index", [0, SCORING_ONLY_INDEX])
def test_unknown_part_type_version_and_empty_bank(
    send_request, empty_part_type, published_bank, create_rows, encode_npy, index
):
    for path, pattern in (
        (format_upload_path("unknown"), "unknown"),
        ("/v1/part-types/unknown/scores", "unknown"),
        (f"/v1/part-types/{empty_part_type}/scores", "empty"),
        ("/v1/part-types/published/scores?version=99", "99"),
    ):
        response = send_request("POST", path, encode_npy(create_rows(5, 0)), index=index)
        assert response.get_error() == (404, "not_found")
        assert pattern in response.decode_json()["message"]


@pytest.mark.parametrize("name", ["../x", "a/b", ".hidden", "a b", "tür", "a\n", "a\0", "x" * 65])
def test_invalid_name_is_refused(
    send_request,
    shared_cluster,
    empty_part_type,
    assert_nothing_stored,
    create_rows,
    encode_npy,
    name,
):
    encoded, body = quote(name, safe=""), encode_npy(create_rows(5, 0))
    for request in (
        ("PUT", f"/v1/part-types/{encoded}", {"dimension": 16}),
        ("POST", format_upload_path(encoded), body),
        ("POST", format_upload_path(empty_part_type, station_id=encoded), body),
        ("POST", f"/v1/part-types/{encoded}/scores", body),
        ("GET", f"/v1/part-types/{empty_part_type}/contributions/{encoded}"),
        ("GET", f"/v1/part-types/{empty_part_type}/blobs/{encoded}"),
        ("POST", "/v1/credentials", {"role": "station", "subject": name}),
    ):
        assert send_request(*request).get_error() == (400, "invalid_input"), request[:2]
    assert_nothing_stored(empty_part_type)
    assert list(shared_cluster.directory.path.rglob("x")) == []


@pytest.mark.parametrize(
    "query",
    [
        "station_id=s1",
        "station_id=s1&sequence=-1",
        "station_id=s1&sequence=1.5",
        f"station_id=s1&sequence={2**63}",
        "station_id=s1&sequence=1&residual_radius=nan",
        "station_id=s1&sequence=1&misspelled=1",
    ],
)
def test_invalid_query_is_refused(
    send_request, empty_part_type, assert_nothing_stored, create_rows, encode_npy, query
):
    path = f"/v1/part-types/{empty_part_type}/contributions?{query}"
    assert send_request("POST", path, encode_npy(create_rows(5, 0))).status == 400
    assert_nothing_stored(empty_part_type)


@pytest.mark.parametrize(
    "body",
    [b"", b"{", b"\xff", b"[]", {"dimension": 0}, {"dimension": 4097}, {"dimension": 1, "x": 1}],
)
def test_invalid_json_is_refused(send_request, body):
    assert send_request("PUT", "/v1/part-types/invalid", body).status == 400
    assert send_request("GET", "/v1/part-types/invalid").status == 404


def test_conflict_and_extractor_mismatch_keep_the_original(
    send_request, admin_client, create_rows, encode_npy
):
    admin_client.create_part_type("conflicts", 16, 1000, extractor_id="resnet")
    path, body = format_upload_path("conflicts"), encode_npy(create_rows(5, 0))
    response = send_request("POST", f"{path}&extractor_id=other", body)
    assert response.status == 400 and "resnet" in response.decode_json()["message"]
    for unlabeled_path in (path, "/v1/part-types/conflicts/scores"):
        response = send_request("POST", unlabeled_path, body)
        assert response.status == 400
        assert "extractor_id is missing" in response.decode_json()["message"]
    path += "&extractor_id=resnet"
    receipt = send_request("POST", path, body).decode_json()
    other_body = encode_npy(create_rows(5, 1))
    assert send_request("POST", path, other_body).get_error() == (409, "conflict")
    assert send_request("POST", path, body, index=1).decode_json() == receipt
    assert send_request("PUT", "/v1/part-types/conflicts", {"dimension": 8}).status == 409


@pytest.mark.parametrize("index", [0, SCORING_ONLY_INDEX])
@pytest.mark.parametrize("expect_header", ["", "Expect: 100-continue\r\n"])
@pytest.mark.parametrize(
    ("request_line", "limit"),
    [
        (f"POST {format_upload_path('published')}", MAX_CONTRIBUTION_BYTES),
        ("POST /v1/part-types/published/scores", MAX_SCORE_BYTES),
        ("PUT /v1/part-types/oversized", MAX_JSON_BYTES),
    ],
)
def test_oversized_body_is_refused_before_it_is_sent(
    shared_cluster, published_bank, request_line, limit, expect_header, index
):
    url = urlsplit(shared_cluster.endpoints[index])
    head = (
        f"{request_line} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {limit + 2**13}\r\n"
        f"Authorization: Bearer {shared_cluster.admin_token}\r\n{expect_header}\r\n"
    )
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(head.encode())
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")


def test_oversized_chunked_body_is_refused(send_request):
    chunks = [b'{"dimension": 16}', b" " * MAX_JSON_BYTES]
    response = send_request("PUT", "/v1/part-types/oversized", chunks)
    assert response.status == 400 and str(MAX_JSON_BYTES) in response.decode_json()["message"]


def test_interrupted_upload_stores_nothing(
    shared_cluster, send_request, empty_part_type, assert_nothing_stored, create_rows, encode_npy
):
    url, body = urlsplit(shared_cluster.endpoints[0]), encode_npy(create_rows(500, 0))
    head = (
        f"POST {format_upload_path(empty_part_type)} HTTP/1.1\r\nHost: {url.netloc}\r\n"
        f"Authorization: Bearer {shared_cluster.admin_token}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(head.encode() + body[:-64])
        connection.shutdown(socket.SHUT_WR)
        assert not connection.recv(4096).startswith(b"HTTP/1.1 200")
    assert_nothing_stored(empty_part_type)
    assert send_request("POST", format_upload_path(empty_part_type), body).status == 200
