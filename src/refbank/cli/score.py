"""`refbank score`."""

from __future__ import annotations

import math
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from refbank.cli.array_files import (
    ArrayOption,
    check_array_paths,
    convert_slice,
    read_array,
    write_arrays,
)
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    ExtractorOption,
    JsonOption,
    PartTypeArgument,
    VersionOption,
    open_client,
)
from refbank.cli.output import create_progress, print_json, print_records, redirect_summary
from refbank.errors import InvalidInputError
from refbank.protocol.channels import validate_channel
from refbank.protocol.scores import ScoreResult
from refbank.system.files import check_suffix
from refbank.vectors import quote_shape, reshape_to_rows

_CHUNK_BYTES = 32 * 2**20
_MIN_FLATTENED_PATCH_COUNT = 14 * 14  # the smallest usual feature map; few grids are as wide


class PartScore(msgspec.Struct, frozen=True):
    part_index: int
    # None with --above-threshold-only, if no distance is above the threshold.
    score: float | None = None  # the largest patch distance
    patch_index: int | None = None  # of that patch, within the part
    vector_id: int | None = None  # its nearest bank row
    removed_count: int = 0  # of the patches that a retracted or withdrawn row covers


def _summarize_part(part_index: int, result: ScoreResult) -> PartScore:
    removed_count = int(np.count_nonzero(result.is_removed))
    if np.isnan(result.distances).all():
        return PartScore(part_index, removed_count=removed_count)
    index = int(np.nanargmax(result.distances))
    return PartScore(
        part_index,
        float(result.distances[index]),
        index,
        int(result.vector_ids[index]),
        removed_count,
    )


def _apply_grid(shape: tuple[int, ...], grid: tuple[int, int]) -> tuple[int, ...]:
    """Return `shape` with the patches of each part as (H, W)."""
    if shape[-3:-1] == grid:
        return shape
    if len(shape) == 3 and shape[0] == 1:
        shape = shape[1:]
    if min(grid) >= 1 and math.prod(grid) == shape[-2] and len(shape) <= 3:
        return (*shape[:-2], *grid, shape[-1])
    raise InvalidInputError(
        f"--grid={grid} contradicts the {math.prod(shape[-3:-1])} patches of shape {shape}; "
        "expected H and W of (H, W, C), or H * W = N of (N, C) or (B, N, C)"
    )


def _warn_of_flattened_batch(shape: tuple[int, ...], file: Path) -> None:
    """Check an array of three axes that has no --grid, and so is read as one (H, W, C) part."""
    if shape[0] > 1 and shape[1] >= _MIN_FLATTENED_PATCH_COUNT:
        print(
            f"warning: {file} is read as one part of {shape[0]} x {shape[1]} patches; if it is a "
            f"batch of {shape[0]} parts, pass --grid H W",
            file=sys.stderr,
        )


def _create_heat_map_writer(
    path: Path, shape: tuple[int, ...], threshold: float | None
) -> Callable[[Sequence[ScoreResult]], None]:
    """Check the arguments before anything is scored. A batch gets one numbered file a part."""
    from refbank.client.heat_maps import write_heat_map  # Pillow is slow to import.

    check_suffix(path, ".png")
    if len(shape) < 3:
        raise InvalidInputError("--heat-map needs an (H, W, C) array, or --grid H W")
    grid_shape = (shape[-3], shape[-2])

    def write_heat_maps(parts: Sequence[ScoreResult]) -> None:
        for index, part in enumerate(parts):
            part_path = path.with_stem(f"{path.stem}-{index}") if len(shape) > 3 else path
            write_heat_map(part.distances, grid_shape, part_path, threshold)

    return write_heat_maps


def score_file(
    part_type: PartTypeArgument,
    file: Annotated[
        Path,
        typer.Argument(
            help=".npy, .npz or safetensors: one part (N, C) or (H, W, C); a batch (B, H, W, C)."
        ),
    ],
    array_name: ArrayOption = None,
    version: VersionOption = None,
    channel: Annotated[
        str, typer.Option(help="Without --version: latest, or stable as the stations use it.")
    ] = "latest",
    top_count: Annotated[
        int | None, typer.Option(min=1, help="Compute only each part's largest distances.")
    ] = None,
    extractor_id: ExtractorOption = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help=".npy file for all patch distances.")
    ] = None,
    heat_map: Annotated[Path | None, typer.Option(help="PNG file for the distances.")] = None,
    grid: Annotated[
        tuple[int, int] | None,
        typer.Option(metavar="H W", help="Patch grid of one part (N, C) or a batch (B, N, C)."),
    ] = None,
    threshold: Annotated[
        float | None, typer.Option(min=0, help="The heat map shows larger distances in red.")
    ] = None,
    above_threshold_only: Annotated[
        bool,
        typer.Option("--above-threshold-only", help="Compute only distances above --threshold."),
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Print each part's score: the largest exact distance from one of its patches to the bank.

    All parts are scored on one version. --json adds every patch's distance and nearest row.
    """
    check_array_paths([output], file)
    array = read_array(file, array_name)
    # --grid confirms the layout of three axes.
    has_confirmed_layout = grid is not None and array.ndim == 3
    rows = reshape_to_rows(
        array.reshape(math.prod(array.shape[:2]), array.shape[2])
        if has_confirmed_layout
        else array,
        name=str(file),
    )
    if len(rows) == 0:
        raise InvalidInputError(f"{file} is empty; expected at least one row")
    if (above_threshold_only and threshold is None) or (
        threshold is not None and heat_map is None and not above_threshold_only
    ):
        raise InvalidInputError(
            "--above-threshold-only needs --threshold, which applies only to it and to --heat-map"
        )
    if grid is None and array.ndim == 3:
        _warn_of_flattened_batch(array.shape, file)
    shape = array.shape if grid is None else _apply_grid(array.shape, grid)
    write_heat_maps = None
    if heat_map is not None:
        write_heat_maps = _create_heat_map_writer(heat_map, shape, threshold)
    patch_count = math.prod(shape[-3:-1])
    chunk_row_count = _CHUNK_BYTES // (4 * rows.shape[1])
    parts = []
    with (
        quote_shape(array.shape, str(file)),
        open_client(config) as client,
        create_progress() as progress,
    ):
        task = progress.add_task("Scoring", total=len(rows))
        for part_start in range(0, len(rows), patch_count):
            part_end, chunks = part_start + patch_count, []
            for start in range(part_start, part_end, chunk_row_count):
                patches = convert_slice(rows, start, min(chunk_row_count, part_end - start), file)
                result = client.score_patches(
                    part_type,
                    patches,
                    version=version,
                    channel=validate_channel(channel),
                    top_count=top_count,
                    threshold=threshold if above_threshold_only else None,
                    extractor_id=extractor_id,
                    priority="background" if len(rows) > patch_count else None,
                )
                version = result.version
                chunks.append(result)
                progress.advance(task, len(patches))
            parts.append(ScoreResult.concatenate(chunks).finalize(top_count))

    result = ScoreResult.concatenate(parts)
    scores = [_summarize_part(index, part) for index, part in enumerate(parts)]
    if output is not None:
        write_arrays({output: result.distances.reshape(array.shape[:-1])})
    if write_heat_maps is not None:
        write_heat_maps(parts)
    if marked_count := sum(score.removed_count > 0 for score in scores):
        print(
            f"warning: the scores of {marked_count} parts may be too low, because "
            f"version={version} covers some of their patches with retracted or withdrawn rows",
            file=sys.stderr,
        )
    with redirect_summary(output, heat_map):
        if as_json:
            print_json(
                {
                    "version": result.version,
                    "digest": result.digest,
                    "parts": scores,
                    "distances": result.distances.tolist(),
                    "vector_ids": result.vector_ids.tolist(),
                    "removed_patch_indices": np.flatnonzero(result.is_removed).tolist(),
                }
            )
            return
        print_records(
            {
                "Part": lambda s: s.part_index,
                "Patches": lambda _: patch_count,
                "Score": lambda s: s.score,
                "Farthest patch": lambda s: s.patch_index,
                "Nearest vector": lambda s: s.vector_id,
                "Version": lambda _: version,
            }
            | ({"Patches on removed rows": lambda s: s.removed_count} if marked_count else {}),
            scores,
        )
