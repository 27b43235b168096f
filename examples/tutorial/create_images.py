"""Writes synthetic images of a brushed plate with a bore, in the layout of docs/tutorial.md.

Usage: python create_images.py OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path

import numpy as np
from PIL import Image, ImageDraw, ImageFilter

IMAGE_SIZE = 224
NORMAL_IMAGE_COUNTS = {
    "approved/line-1": 20,
    "approved/line-2": 20,
    "calibration": 99,
    "live": 3,
}
SCRATCH_ENDS = ((140, 160), (190, 185))  # (x, y) in pixels


def create_plate(rng):
    """Return a normal plate. Its texture, exposure and position vary."""
    grooves = rng.normal(0, 9, (IMAGE_SIZE, 1)) + rng.normal(0, 4, (IMAGE_SIZE, IMAGE_SIZE))
    image = Image.fromarray(np.uint8(np.clip(rng.uniform(130, 160) + grooves, 0, 255)))
    ImageDraw.Draw(image).circle(tuple(rng.uniform(66, 74, 2)), 24, fill=30, outline=200, width=2)
    return image.filter(ImageFilter.GaussianBlur(0.6))


def write_images(output_directory):
    rng = np.random.default_rng(0)
    for name, count in NORMAL_IMAGE_COUNTS.items():
        (output_directory / name).mkdir(parents=True)
        for index in range(count):
            create_plate(rng).save(output_directory / name / f"good-{index}.png")
    scratched = create_plate(rng)
    ImageDraw.Draw(scratched).line(SCRATCH_ENDS, fill=235, width=3)
    scratched.save(output_directory / "live" / "scratched.png")
    covered = np.uint8(rng.integers(0, 3, (IMAGE_SIZE, IMAGE_SIZE)))
    Image.fromarray(covered).save(output_directory / "live" / "covered-lens.png")


if __name__ == "__main__":
    (directory_name,) = sys.argv[1:]
    write_images(Path(directory_name))
