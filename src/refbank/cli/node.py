"""`refbank node`."""

from __future__ import annotations

from pathlib import Path
from typing import Annotated

import typer

from refbank.server.main import run_node


def run_node_command(
    config: Annotated[Path, typer.Option("--config", "-c", help="The bundle's node.toml.")],
) -> None:
    """Run one node until SIGTERM or SIGINT. It logs JSON lines to standard error."""
    run_node(config)
