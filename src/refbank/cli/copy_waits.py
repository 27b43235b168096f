"""`refbank cluster waive-copies`, and the output that names the awaited holders of copies."""

from __future__ import annotations

import sys
from typing import Annotated

import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, ReasonOption, open_client
from refbank.client.sync_client import Client
from refbank.protocol.copy_waits import describe_copy_wait, describe_holders

application = typer.Typer()


def print_copy_waits(client: Client) -> None:
    for name, wait in sorted(client.list_copy_waits().items()):
        print(f"warning: {describe_copy_wait(name, wait)}", file=sys.stderr)


@application.command("waive-copies")
def waive_copies(
    part_types: Annotated[
        list[str] | None, typer.Argument(help="Names of the part types.", show_default="all")
    ] = None,
    reason: ReasonOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
) -> None:
    """After a restore or a recovery, let parts pass without the absent stations' copies.

    A defect passes again if only an absent station or node knows of its retraction.
    """
    with open_client(config) as client:
        names = part_types or sorted(client.list_copy_waits())
        for name in names:
            wait = client.waive_copies(name, reason=reason)
            result = (
                f"waived the copies of {describe_holders(wait)}" if wait else "awaits no copies"
            )
            print(f"{name}: {result}")
        if not names:
            print("No part type awaits copies.")
