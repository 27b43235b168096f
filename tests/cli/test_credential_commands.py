from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import read_claims


def test_rights_reach_the_token_and_the_list(admin_cli, published_bank, tmp_path):
    options = ("--part-type", "published", "--part-type", "pubilshed", "--may-replicate")
    result = admin_cli.run_command("credential", "create", "s1", *options)
    assert result.exit_code == 0 and "'pubilshed' does not exist" in result.error_output
    credential = read_claims(read_config_file(tmp_path / "s1/client.toml", ClientConfig).token)
    assert (credential.part_types, credential.may_replicate) == (("pubilshed", "published"), True)
    assert "pubilshed,published" in admin_cli.read_text("credential", "list")


def test_administrator_gets_no_scoring_only_endpoint(admin_cli, shared_cluster, tmp_path):
    for role, expected in (
        ("station", shared_cluster.endpoints),
        ("admin", shared_cluster.endpoints[:3]),
    ):
        admin_cli.read_text("credential", "create", role, "--role", role, "--site", "main")
        config = read_config_file(tmp_path / role / "client.toml", ClientConfig)
        assert list(config.endpoints) == expected


def test_creation_is_repeated_after_an_interruption_between_the_files(admin_cli, tmp_path):
    admin_cli.read_text("credential", "create", "s2")
    assert "client.toml exists" in admin_cli.read_error("credential", "create", "s2")
    (tmp_path / "s2" / "client.toml").unlink()
    admin_cli.read_text("credential", "create", "s2")


def test_only_a_station_may_replicate_by_default(admin_cli):
    for subject, options, expected in (
        ("protected", (), True),
        ("restricted", ("--no-replicate",), False),
        ("viewer", ("--role", "reader"), False),
    ):
        result = admin_cli.read_json("credential", "create", subject, *options)
        assert result["credential"]["may_replicate"] is expected
