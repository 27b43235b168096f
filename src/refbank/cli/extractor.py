"""`refbank extractor`: exports a pretrained backbone, and turns images into patches."""

from __future__ import annotations

from pathlib import Path
from typing import Annotated, Literal

import numpy as np
import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, PartTypeArgument, open_client
from refbank.errors import InvalidInputError
from refbank.images.extractor import Extractor
from refbank.system.files import check_suffix, open_private_file

application = typer.Typer()


@application.command("export")
def export_backbone(
    backbone: Annotated[
        Literal["resnet50", "dinov2-small", "resnet50+dinov2-small"],
        typer.Argument(help="Its weights are downloaded from Hugging Face."),
    ],
    output: Annotated[Path, typer.Argument(help="The .onnx file to write.")],
) -> None:
    """Write a pretrained backbone with its preprocessing, for `part-type create --extractor`."""
    check_suffix(output, ".onnx")
    try:
        from refbank.images import backbones

        model = backbones.export_module(backbones.BACKBONES[backbone]())
    except ImportError as error:
        raise InvalidInputError(f"{error}; install refbank with the extra [export]") from error
    extractor = Extractor(model)
    with open_private_file(output) as file:
        file.write(model)
    height, width = extractor.grid_shape
    print(f"Wrote {output}: {height} x {width} patches of {extractor.dimension} values")


@application.command("run")
def extract_patches(
    part_type: PartTypeArgument,
    images: Annotated[list[Path], typer.Argument(help="JPEG, PNG, TIFF or BMP files.")],
    output: Annotated[Path, typer.Option(help="The .npy file to write.")],
    config: ConfigOption = DEFAULT_CONFIG,
) -> None:
    """Write the images' patches, by the part type's extractor, for the commands that read them."""
    check_suffix(output, ".npy")
    with open_client(config) as client:
        extractor = Extractor(client.download_extractor(part_type))
    shape = (len(images), *extractor.grid_shape, extractor.dimension)
    header = {"descr": "<f4", "fortran_order": False, "shape": shape}
    with open_private_file(output, is_spooled=True) as file:
        np.lib.format.write_array_header_1_0(file, header)
        for path in images:
            file.write(extractor.extract_patches(path).astype("<f4").tobytes())
    print(f"Wrote {output} with the shape {shape} and extractor_id={extractor.extractor_id}")
