"""`refbank versions`."""

from __future__ import annotations

from typing import Annotated

import typer

from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    open_client,
)
from refbank.cli.output import format_time, print_json, print_records
from refbank.protocol.limits import PAGE_SIZE


def list_versions(
    part_type: PartTypeArgument,
    limit: Annotated[int, typer.Option(min=1, max=PAGE_SIZE, help="Number of versions.")] = 20,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List the newest versions with their certificates. --json prints whole manifests."""
    with open_client(config) as client:
        manifests = client.list_manifests(part_type, limit)
    if as_json:
        print_json(manifests)
        return
    print_records(
        {
            "Version": lambda m: m.version,
            "Created": lambda m: format_time(m.created_at),
            "Rows": lambda m: m.row_count,
            "Contributions": lambda m: m.contribution_count,
            "Radius": lambda m: m.coverage_radius,
            "Separation": lambda m: m.separation,
            "Factor": lambda m: round(m.certified_factor, 3),
            "Digest": lambda m: m.digest[:12],
        },
        manifests,
    )
