"""`refbank credential`. A token is written only to a file that its owner alone can read."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    ReasonOption,
    open_client,
    require_upgrade,
)
from refbank.cli.output import print_backup_state, print_json, print_records
from refbank.client.enrollment import redeem_code
from refbank.concurrency import run_coroutine
from refbank.deployment.cluster_directory import write_config_file
from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import (
    UNLISTED_SUBJECT,
    has_checksum,
    list_scoring_urls,
    read_claims,
)
from refbank.protocol.enrollment import ClientBundle
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, IssuedRole
from refbank.system.files import AtomicFile, create_directory, write_file_atomically

application = typer.Typer()

_CONFIG_NAME, _CERTIFICATE_NAME = "client.toml", "ca.crt"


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


def _prepare_directory(directory: Path, certificate: bytes | None) -> None:
    """Raise unless `_write_bundle` can write. An interrupted run may have left `certificate`."""
    for path in (directory / _CONFIG_NAME, directory / _CERTIFICATE_NAME):
        if path.exists() and path.read_bytes() != certificate:
            raise ConflictError(f"{path} exists; choose another --output-directory")
    create_directory(directory.absolute())
    AtomicFile(directory).discard()


def _write_bundle(directory: Path, bundle: ClientBundle) -> Path:
    """Return the path of the configuration."""
    if bundle.certificate is not None:
        write_file_atomically(directory / _CERTIFICATE_NAME, bundle.certificate)
    config = ClientConfig(
        endpoints=bundle.endpoints,
        token=bundle.token,
        ca_certificate=None if bundle.certificate is None else Path(_CERTIFICATE_NAME),
        site=bundle.site,
    )
    write_config_file(directory / _CONFIG_NAME, config)
    return directory / _CONFIG_NAME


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
    enroll: Annotated[
        bool, typer.Option("--enroll", help="Print a one-time code instead of writing files.")
    ] = False,
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Issue a credential, and write client.toml and ca.crt for its holder."""
    if may_replicate is None:
        may_replicate = role == "station"
    directory = output_directory or Path(validate_name(subject, "subject"))
    if enroll and output_directory is not None:
        raise InvalidInputError("--enroll writes no files, so it excludes --output-directory")
    with open_client(config) as client:
        ca_certificate = read_config_file(config, ClientConfig).ca_certificate
        certificate = ca_certificate.read_bytes() if ca_certificate else None
        status = client.get_status()
        members = [node.member for node in status.nodes]
        for name in sorted({*(part_types or ())} - {p.part_type.name for p in status.part_types}):
            typer.echo(f"Note: part_type={name!r} does not exist yet.", err=True)
        if site is not None and site not in (sites := sorted({m.site for m in members})):
            raise InvalidInputError(f"no node has site={site!r}; the sites are {sites}")
        if enroll:
            require_upgrade(status, "--enroll")
        else:
            _prepare_directory(directory, certificate)
        issued = client.create_credential(
            role,
            subject,
            part_types=part_types or None,
            may_replicate=may_replicate,
            site=site,
            reason=reason,
        )
        # A client of release 0.6.0 would send a scoring-only endpoint a reviewer's whole token.
        scoring_urls = [] if role in ("admin", "reviewer") else list_scoring_urls(members, site)
        listed = [m for m in members if m.url in scoring_urls or not m.is_scoring_only]
        site_urls = [member.url for member in listed if member.site == site]
        storage_urls = [m.url for m in members if m.group is not None or m.is_spare]
        bundle = ClientBundle(
            endpoints=tuple(dict.fromkeys(site_urls + storage_urls)),
            token=issued.token,
            site=site,
            certificate=certificate,
        )
        if enroll:
            url = next(n.member.url for n in status.nodes if n.admitted and n.member.group)
            result = {"url": url, "code": (code := client.create_enrollment(bundle))}
            hint = (
                f"Within 7 days, run this once on its PC:\n  refbank credential enroll {url} {code}"
            )
        else:
            result = {"client_config": str(_write_bundle(directory, bundle))}
            hint = f"The token is in {result['client_config']}; the cluster keeps no copy."
    if as_json:
        print_json({"credential": issued.credential, **result})
    else:
        _print_credentials([issued.credential])
        print(f"\n{hint}")


@application.command("enroll")
def enroll_client(
    url: Annotated[str, typer.Argument(help="Of any storage node.")],
    code: Annotated[str, typer.Argument(help="From `create --enroll`.")],
    directory: Annotated[
        Path, typer.Option("--output-directory", "-o", help="For the files.")
    ] = Path(),
) -> None:
    """Fetch this PC's client.toml and ca.crt with a one-time code."""
    _prepare_directory(directory, None)  # A failure afterwards would waste the code.
    bundle = run_coroutine(redeem_code(url, code))
    credential, path = read_claims(bundle.token), _write_bundle(directory, bundle)
    print(f"The token of {credential.role} {credential.subject} is in {path}.")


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
    """Revoke a credential for good.

    After a restore or a recovery, an unlisted ID is accepted too: the fourth
    ~-separated field of the token. If it has only 16 digits, nothing verifies
    it, and the exit status is 1.
    """
    with open_client(config) as client:
        credential = client.revoke_credential(credential_id, reason=reason)
    print_backup_state([credential.is_backed_up])
    if credential.subject == UNLISTED_SUBJECT and not has_checksum(credential_id):
        raise NotFoundError(
            f"credential_id={credential_id!r} is now revoked, but it has no checksum and no known "
            "token has it; if it is mistyped, the intended token stays valid"
        )
    if credential.subject == UNLISTED_SUBJECT:
        typer.echo(f"Note: credential_id={credential_id!r} was not listed; check the ID.", err=True)
    if as_json:
        print_json(credential)
    else:
        _print_credentials([credential])
