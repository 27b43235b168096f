import json
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPMessage
from importlib.resources import files
from urllib.parse import urlsplit

import pytest

from refbank.testing.waiting import wait_until


@dataclass(frozen=True)
class Response:
    status: int
    headers: HTTPMessage
    body: bytes

    def decode_json(self):
        return json.loads(self.body)

    def get_error(self):
        return self.status, self.decode_json()["code"]


@pytest.fixture(scope="module")
def send_request(shared_cluster):
    """Send one request without refbank's client; by default as the administrator."""

    def send(method, path, body=None, *, token=shared_cluster.admin_token, headers=(), index=0):
        connection = HTTPConnection(urlsplit(shared_cluster.endpoints[index]).netloc, timeout=120)
        authorization = {} if token is None else {"Authorization": f"Bearer {token}"}
        try:
            body = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, body, authorization | dict(headers))
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())
        finally:
            connection.close()

    def send_until_forwarded(*arguments, **options):
        """On a loaded machine, a forwarding node can miss all heartbeats of the storage nodes."""

        def find_response():
            response = send(*arguments, **options)
            is_cut_off = response.status == 503 and b"reaches no storage node" in response.body
            return None if is_cut_off else response

        return wait_until(find_response)

    return send_until_forwarded


@pytest.fixture(scope="session")
def openapi():
    return json.loads(files("refbank.server").joinpath("openapi.json").read_bytes())
