"""`refbank cluster rotate-secret`: replaces the secret that release 0.2.0 gave to every node."""

from __future__ import annotations

from typing import Annotated

import typer

from refbank import Client
from refbank.cli.member_editor import select_admin_config
from refbank.cli.options import (
    DEFAULT_DIRECTORY,
    DirectoryConfigOption,
    DirectoryOption,
    JsonOption,
    open_client,
)
from refbank.cli.output import print_json
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.errors import AuthenticationError, ConflictError, UnavailableError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import create_credential, read_claims, sign_token

_CHECK_TIMEOUT_SECONDS = 10.0
_COPY_ADVICE = (
    "Copy each bundle's cluster.secret over the one on its node, then restart the nodes one at a "
    "time."
)

application = typer.Typer()


def _check_new_key_is_accepted(cluster: ClusterDirectory) -> None:
    """A node without the new key would be cut off. The probe's token can read nothing."""
    probe = create_credential("station", "rotate-secret", part_types=())
    token, failures = sign_token(cluster.keys.read_signing_key(), probe), []
    for member in cluster.read_description().members:
        with Client([member.url], token, ca_certificate=cluster.ca_certificate_path) as client:
            try:
                client.list_part_types(timeout_seconds=_CHECK_TIMEOUT_SECONDS)
            except AuthenticationError:
                failures.append(f"{member.node_id} still runs with the old file")
            except UnavailableError:
                failures.append(f"{member.node_id} does not answer (start or remove it)")
    if failures:
        raise ConflictError(f"the rotation cannot finish: {'; '.join(failures)}. {_COPY_ADVICE}")


@application.command("rotate-secret")
def rotate_secret(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    finish: Annotated[
        bool, typer.Option("--finish", help="The second step: stop accepting the old secret.")
    ] = False,
    config: DirectoryConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Replace the secret of release 0.2.0 with one that no scoring-only node gets."""
    cluster = ClusterDirectory(directory)
    config = select_admin_config(cluster, config)
    state = cluster.keys.get_state()
    if state == "shared" and finish:
        raise ConflictError("no rotation has begun; run the command without --finish first")
    if state == "private" and not finish:
        raise ConflictError(
            f"no scoring-only node has the secret of the cluster in {directory}; to replace a "
            "storage node's secret, restore a backup into a new cluster"
        )
    cluster.check_bundles()
    if state == "shared":
        with open_client(config) as client:
            issued = client.list_credentials()
        if cluster.client_config_path.exists():  # --finish renews that token.
            renewed = read_claims(read_config_file(cluster.client_config_path, ClientConfig).token)
            issued = [item for item in issued if item.credential_id != renewed.credential_id]
        cluster.keys.begin_rotation(issued)
    elif state == "rotating" and finish:
        _check_new_key_is_accepted(cluster)
        cluster.renew_admin_token()
        cluster.keys.finish_rotation()
    cluster.rewrite_secret_files()
    ending = [] if finish else cluster.keys.read_ending_credentials()
    if as_json:
        print_json({"state": cluster.keys.get_state(), "ending_credentials": ending})
        return
    print(_COPY_ADVICE)
    if finish:
        print(f"The old secret is then worthless. {cluster.client_config_path} has a new token.")
        return
    print("Issue no credential until all have restarted.")
    if ending:
        print("Then issue these again, since their tokens end with the old secret:")
        for credential in ending:
            print(f"  {credential.role} {credential.subject} ({credential.credential_id})")
    print("Finally run `refbank cluster rotate-secret --finish`.")
