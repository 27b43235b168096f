"""Options that several commands share, and the client that they configure."""

from __future__ import annotations

from pathlib import Path
from typing import Annotated

import typer

from refbank.client.sync_client import Client
from refbank.errors import ConflictError, NotFoundError
from refbank.protocol.messages import ClusterStatus

DEFAULT_DIRECTORY = Path("refbank-cluster")
DEFAULT_CONFIG = DEFAULT_DIRECTORY / "client.toml"

ConfigOption = Annotated[
    Path,
    typer.Option("--config", "-c", envvar="REFBANK_CONFIG", help="Client configuration file."),
]
DirectoryConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        "-c",
        envvar="REFBANK_CONFIG",
        help="An administrator's client configuration file.",
        show_default="client.toml in the directory",
    ),
]
DirectoryOption = Annotated[
    Path, typer.Option("--directory", "-d", help="Directory that defines the cluster.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON for scripts.")]
PartTypeArgument = Annotated[str, typer.Argument(help="Name of the part type.")]
VersionOption = Annotated[
    int | None, typer.Option(min=1, help="Version number.", show_default="the newest")
]
ReasonOption = Annotated[str | None, typer.Option(help="For the audit log.")]
RequiredReasonOption = Annotated[str, typer.Option(help="For the audit log.")]
ExtractorOption = Annotated[str | None, typer.Option(help="ID of the feature extractor.")]


def open_client(config_path: Path) -> Client:
    if not config_path.exists():
        raise NotFoundError(
            f"the client configuration {config_path} does not exist; run `refbank cluster up`, "
            "pass --config or set REFBANK_CONFIG"
        )
    return Client.from_config(config_path)


def require_upgrade(status: ClusterStatus, option: str) -> None:
    """Refuse `option` before a command's first write, if a later request would be refused."""
    if not status.is_upgraded:
        raise ConflictError(
            f"cannot use {option} before every node runs this release; upgrade and start, or "
            "remove, the nodes that `refbank status` does not list with it"
        )
