"""`refbank credential`. A token is written only to a file that its owner alone can read."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, ReasonOption, open_client
from refbank.cli.output import print_backup_state, print_json, print_records
from refbank.deployment.cluster_directory import write_config_file
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import UNLISTED_SUBJECT, list_scoring_urls
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, IssuedRole
from refbank.system.files import create_directory, write_file_atomically

application = typer.Typer()


def _print_credentials(credentials: Sequence[Credential]) -> None:
    print_records(
        {
            "Credential": lambda c: c.credential_id,
            "Role": lambda c: c.role,
            "Subject": lambda c: c.subject,
            "Part types": lambda c: ",".join(c.part_types or ["all"]),
            "May replicate": lambda c: c.may_replicate or c.role == "admin",
            "Revoked": lambda c: c.revoked,
        },
        credentials,
    )


@application.command("create")
def create_credential(
    subject: Annotated[str, typer.Argument(help="Station ID, or a person's or program's name.")],
    role: Annotated[IssuedRole, typer.Option(help="What the credential permits.")] = "station",
    part_types: Annotated[
        list[str] | None,
        typer.Option(
            "--part-type", help="Limit it to this part type; repeatable.", show_default="all"
        ),
    ] = None,
    may_replicate: Annotated[
        bool | None,
        typer.Option(
            "--may-replicate/--no-replicate",
            help="Let it hold replicas, so that a station inspects through an outage.",
            show_default="on for a station",
        ),
    ] = None,
    site: Annotated[
        str | None, typer.Option(help="The station's plant, whose nodes it prefers.")
    ] = None,
    output_directory: Annotated[
        Path | None,
        typer.Option("--output-directory", "-o", help="For the files.", show_default="./SUBJECT"),
    ] = None,
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Issue a credential, and write client.toml and ca.crt for its holder."""
    if may_replicate is None:
        may_replicate = role == "station"
    directory = output_directory or Path(validate_name(subject, "subject"))
    config_path, certificate_path = directory / "client.toml", directory / "ca.crt"
    with open_client(config) as client:
        ca_certificate = read_config_file(config, ClientConfig).ca_certificate
        certificate = ca_certificate.read_bytes() if ca_certificate else None
        for path in (config_path, certificate_path):
            if (
                path.exists() and path.read_bytes() != certificate
            ):  # An interrupted run leaves that.
                raise ConflictError(f"{path} exists; choose another --output-directory")
        status = client.get_status()
        members = [node.member for node in status.nodes]
        for name in sorted({*(part_types or ())} - {p.part_type.name for p in status.part_types}):
            typer.echo(f"Note: part_type={name!r} does not exist yet.", err=True)
        if site is not None and site not in (sites := sorted({m.site for m in members})):
            raise InvalidInputError(f"no node has site={site!r}; the sites are {sites}")
        create_directory(directory.absolute())
        issued = client.create_credential(
            role,
            subject,
            part_types=part_types or None,
            may_replicate=may_replicate,
            site=site,
            reason=reason,
        )
    if certificate is not None:
        write_file_atomically(certificate_path, certificate)
    # An endpoint receives the whole token, and a scoring-only node must not get an administrator's.
    scoring_urls = [] if role in ("admin", "reviewer") else list_scoring_urls(members, site)
    listed = [m for m in members if m.url in scoring_urls or not m.is_scoring_only]
    site_urls = [member.url for member in listed if member.site == site]
    storage_urls = [m.url for m in members if m.group is not None or m.is_spare]
    write_config_file(
        config_path,
        ClientConfig(
            endpoints=tuple(dict.fromkeys(site_urls + storage_urls)),
            token=issued.token,
            ca_certificate=ca_certificate and Path(certificate_path.name),
            site=site,
        ),
    )
    if as_json:
        print_json({"credential": issued.credential, "client_config": str(config_path)})
    else:
        _print_credentials([issued.credential])
        print(f"\nThe token is in {config_path}; the cluster keeps no copy.")


@application.command("list")
def list_credentials(config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False) -> None:
    """List the issued credentials, without their tokens."""
    with open_client(config) as client:
        (print_json if as_json else _print_credentials)(client.list_credentials())


@application.command("revoke")
def revoke_credential(
    credential_id: Annotated[str, typer.Argument(help="ID from `create` or `list`.")],
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Revoke a credential for good."""
    with open_client(config) as client:
        credential = client.revoke_credential(credential_id, reason=reason)
    print_backup_state([credential.is_backed_up])
    if credential.subject == UNLISTED_SUBJECT:
        typer.echo(f"Note: credential_id={credential_id!r} was not listed; check the ID.", err=True)
    if as_json:
        print_json(credential)
    else:
        _print_credentials([credential])
