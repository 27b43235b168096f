import os
import urllib.error
import urllib.request

import numpy as np
import pytest

from refbank.client.heat_maps import write_heat_map
from refbank.errors import AuthenticationError, InvalidInputError
from refbank.protocol.credentials import derive_scoring_token, read_claims
from refbank.protocol.node_tokens import NODE_TOKEN_HEADER
from refbank.server.config import read_node_config
from refbank.testing import LocalCluster


def test_a_clients_token_is_refused_in_the_node_token_header(
    shared_cluster, admin_client, published_bank
):
    token = admin_client.create_credential("station", "s2").token
    url = f"{shared_cluster.endpoints[3]}/v1/part-types/{published_bank.name}/versions"
    with pytest.raises(urllib.error.HTTPError, match="401") as raised:
        urllib.request.urlopen(urllib.request.Request(url, headers={NODE_TOKEN_HEADER: token}))
    raised.value.close()


def test_an_administrators_scoring_token_sends_no_report(shared_cluster, published_bank):
    url = f"{shared_cluster.endpoints[0]}/v1/part-types/{published_bank.name}/replica/reports/s1"

    def send_report(token):
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(url, b'{"session_id": "a"}', headers, method="PUT")
        urllib.request.urlopen(request).close()

    send_report(shared_cluster.admin_token)
    with pytest.raises(urllib.error.HTTPError, match="401") as raised:
        send_report(derive_scoring_token(shared_cluster.admin_token))
    raised.value.close()


def test_another_administrator_lists_and_revokes_the_first(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        first, credential = cluster.create_client(), read_claims(cluster.admin_token)
        second = cluster.create_client(first.create_credential("admin", "alice").token)
        assert credential in second.list_credentials()
        second.revoke_credential(credential.credential_id)
        with pytest.raises(AuthenticationError, match="revoked"):
            first.list_credentials()


@pytest.mark.parametrize("index", [0, 1])
def test_a_secret_file_may_have_a_bom_and_crlf(tmp_path, index):
    cluster = LocalCluster(tmp_path, 1, scoring_node_count=1)
    cluster.close()
    config = read_node_config(cluster.get_config_path(index))
    expected, text = config.read_secrets(), config.secret_file.read_text()
    config.secret_file.write_text(text, "utf-8-sig", newline="\r\n")
    assert config.read_secrets() == expected
    config.secret_file.write_text(text, "utf-16")
    with pytest.raises(InvalidInputError, match=r"secret is UTF-16"):
        config.read_secrets()


def test_a_heat_map_is_readable_by_its_owner_alone(tmp_path):
    umask = os.umask(0o022)
    try:
        write_heat_map(np.ones(4), (2, 2), tmp_path / "map.png")
    finally:
        os.umask(umask)
    assert (tmp_path / "map.png").stat().st_mode & 0o777 == 0o600
