"""`refbank evaluation-set`: adds, lists and removes a part type's labelled parts."""

from __future__ import annotations

import functools
import math
import sys
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, Any

import typer
from numpy.typing import NDArray

from refbank.cli.array_files import ArrayOption, read_array
from refbank.cli.options import (
    DEFAULT_CONFIG,
    ConfigOption,
    ExtractorOption,
    JsonOption,
    PartTypeArgument,
    RequiredReasonOption,
    open_client,
)
from refbank.cli.output import (
    create_progress,
    format_time,
    print_backup_state,
    print_json,
    print_records,
)
from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError
from refbank.protocol.evaluation import EvaluationPart
from refbank.protocol.extractors import get_model_digest
from refbank.protocol.records import Label

_MIN_FLATTENED_SIDE, _MAX_GRID_SIDE = 5, 14 * 14 - 1  # Few feature maps are smaller, or wider.

application = typer.Typer()


def _print_parts(parts: Sequence[EvaluationPart]) -> None:
    print_records(
        {
            "Part": lambda part: part.part_id,
            "Label": lambda part: part.label,
            "Class": lambda part: part.defect_class,
            "Patches": lambda part: part.patch_count,
            "Added by": lambda part: part.added_by,
            "Added at": lambda part: format_time(part.added_at),
        },
        parts,
    )


def _is_plain_grid(height: int, width: int) -> bool:
    """Return whether (height, width, C) is square, and no batch of flattened square grids."""
    side = math.isqrt(width)
    is_flattened = side >= _MIN_FLATTENED_SIDE and side * side == width
    return height == width <= _MAX_GRID_SIDE and not is_flattened


def _split_parts(
    path: Path, array: NDArray[Any], part_id: str, is_batch: bool | None
) -> list[tuple[str, NDArray[Any]]]:
    """Return the file's parts with their IDs."""
    if is_batch is None:
        if array.ndim == 3 and len(array) > 1 and not _is_plain_grid(*array.shape[:2]):
            raise InvalidInputError(
                f"{path} has shape {array.shape}; pass --batch if it has {len(array)} parts, or "
                "--single if it is the grid of one"
            )
        is_batch = array.ndim > 3 and len(array) > 1
    if is_batch and array.ndim < 3:
        raise InvalidInputError(f"{path} has shape {array.shape}; --batch needs at least 3 axes")
    if is_batch:
        return [(f"{part_id}-{index}", part) for index, part in enumerate(array)]
    return [(part_id, array)]


def _select_reader(
    client: Client, part_type: str, array_name: str | None, extractor_id: str | None
) -> tuple[Callable[[Path], NDArray[Any]], str | None]:
    """Return what reads a file's patches, and their extractor's ID.

    Unless the caller names it, a part type with a stored extractor takes images.
    """
    if extractor_id is not None or not get_model_digest(
        client.get_part_type(part_type).extractor_id
    ):
        return functools.partial(read_array, name=array_name), extractor_id
    from refbank.images.extractor import Extractor  # Other commands need no Pillow.

    model = Extractor(client.download_extractor(part_type))
    return lambda path: model.extract_patches(path).reshape(-1, model.dimension), model.extractor_id


@application.command("add")
def add_parts(
    part_type: PartTypeArgument,
    files: Annotated[
        list[Path], typer.Argument(help="Patches, or images if the part type has an extractor.")
    ],
    label: Annotated[Label, typer.Option(help="Of all these parts.")],
    defect_class: Annotated[str | None, typer.Option(help="Such as crack.")] = None,
    part_id: Annotated[
        str | None, typer.Option(help="For a single file.", show_default="the file's stem")
    ] = None,
    is_batch: Annotated[
        bool | None,
        typer.Option(
            "--batch/--single",
            help="Whether the first axis counts parts, whose IDs then end in -0, -1, ...",
            show_default="4 axes are a batch, and 3 a square grid",
        ),
    ] = None,
    array_name: ArrayOption = None,
    extractor_id: ExtractorOption = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Add parts that were never approved into the bank. No image leaves this machine."""
    file_ids = [part_id or path.stem for path in files]
    if repeated_ids := [key for key, count in Counter(file_ids).items() if count > 1]:
        raise InvalidInputError(f"several files would have part_id={repeated_ids[0]!r}")
    added: list[EvaluationPart] = []
    with open_client(config) as client, create_progress() as progress:
        read_patches, extractor_id = _select_reader(client, part_type, array_name, extractor_id)
        for path, file_id in progress.track(list(zip(files, file_ids, strict=True))):
            for key, patches in _split_parts(path, read_patches(path), file_id, is_batch):
                try:
                    part = client.add_evaluation_part(
                        part_type,
                        patches,
                        part_id=key,
                        label=label,
                        defect_class=defect_class,
                        extractor_id=extractor_id,
                    )
                except InvalidInputError as error:
                    message = f"cannot add {path}, after {len(added)} other parts: {error}"
                    raise InvalidInputError(message) from error
                added.append(part)
        if label == "defective" and all(
            part.label == label for part in client.list_evaluation_parts(part_type)
        ):
            note = "note: the gate protects these parts only once the set has a good part"
            print(note, file=sys.stderr)
    (print_json if as_json else _print_parts)(added)


@application.command("list")
def list_parts(
    part_type: PartTypeArgument, config: ConfigOption = DEFAULT_CONFIG, as_json: JsonOption = False
) -> None:
    """List the set's parts."""
    with open_client(config) as client:
        (print_json if as_json else _print_parts)(client.list_evaluation_parts(part_type))


@application.command("remove")
def remove_parts(
    part_type: PartTypeArgument,
    part_ids: Annotated[list[str], typer.Argument(help="IDs from `list`.")],
    reason: RequiredReasonOption,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """Remove parts from the set. The gate then no longer protects the defective ones."""
    part_ids = list(dict.fromkeys(part_ids))
    with open_client(config) as client:
        for part_id in part_ids:
            client.remove_evaluation_part(part_type, part_id, reason=reason)
        print_backup_state([client.wait_until_backed_up(part_type)])
    if as_json:
        print_json(part_ids)
    else:
        print(f"Removed {len(part_ids)} parts from the evaluation set of {part_type}.")
