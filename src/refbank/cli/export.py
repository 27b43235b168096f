"""`refbank export`."""

from __future__ import annotations

from pathlib import Path
from typing import Annotated

import typer

from refbank.cli.array_files import check_array_paths, write_arrays
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    JsonOption,
    PartTypeArgument,
    VersionOption,
    open_client,
)
from refbank.cli.output import create_progress, print_fields, print_json, redirect_summary


def export_version(
    part_type: PartTypeArgument,
    file: Annotated[Path, typer.Argument(help=".npy file for the (rows, dimension) float32 bank.")],
    version: VersionOption = None,
    vector_ids: Annotated[
        Path | None, typer.Option(help=".npy file for the rows' ascending int64 vector IDs.")
    ] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Write the rows of one version to a file."""
    check_array_paths([file, vector_ids])
    with open_client(config) as client, create_progress() as progress:
        manifest = client.get_manifest(part_type, version)
        task = progress.add_task("Downloading", total=manifest.row_count)
        vectors = client.export_vectors(
            part_type,
            manifest.version,
            report_progress=lambda row_count: progress.update(task, completed=row_count),
        )
        if vector_ids is None:
            write_arrays({file: vectors})
        else:
            ids = client.export_vector_ids(part_type, manifest.version)
            write_arrays({file: vectors, vector_ids: ids})
    with redirect_summary(file, vector_ids):
        (print_json if as_json else print_fields)(
            {
                "version": manifest.version,
                "digest": manifest.digest,
                "row_count": manifest.row_count,
                "dimension": manifest.dimension,
            }
        )
