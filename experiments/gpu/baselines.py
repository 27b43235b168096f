"""What the GPU search is compared with: two float32 searches, and the GPU's int8 rate."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np
import torch

INT8_MATRIX_SIZE = 8192


def search_with_anomalib_formula(
    patches: torch.Tensor, bank: torch.Tensor
) -> tuple[torch.Tensor, torch.Tensor]:
    """Return each patch's smallest sqrt(|q|² - 2 q·x + |x|²) in float32, and its row ID."""
    squares = patches.square().sum(1, keepdim=True) - 2 * (patches @ bank.T) + bank.square().sum(1)
    return squares.clamp_min_(0).sqrt_().min(1)


def search_with_cdist(
    patches: torch.Tensor, bank: torch.Tensor
) -> tuple[torch.Tensor, torch.Tensor]:
    return torch.cdist(patches, bank).min(1)


BASELINES = {"float32 formula": search_with_anomalib_formula, "torch.cdist": search_with_cdist}


def measure_median_milliseconds(function: Callable[[], object], repeat_count: int = 10) -> float:
    """Return the median GPU time of `function`, after three calls that are not timed."""
    times = []
    for _ in range(3 + repeat_count):
        start, end = (torch.cuda.Event(enable_timing=True) for _ in range(2))
        start.record()
        function()
        end.record()
        end.synchronize()
        times.append(start.elapsed_time(end))
    return float(np.median(times[3:]))


def measure_int8_operations_per_second() -> float:
    """Return the rate of cuBLAS's product of two random int8 matrices."""
    shape = (2, INT8_MATRIX_SIZE, INT8_MATRIX_SIZE)
    left, right = torch.randint(-127, 128, shape, dtype=torch.int8, device="cuda")
    milliseconds = measure_median_milliseconds(lambda: torch._int_mm(left, right.T))
    return 2 * INT8_MATRIX_SIZE**3 / (milliseconds / 1e3)


def print_baselines(
    bank: torch.Tensor, parts: torch.Tensor, expected: tuple[np.ndarray, np.ndarray]
) -> None:
    """Print each baseline's time for one part on the GPU, and its errors on all `parts`."""
    for name, search in BASELINES.items():
        milliseconds = measure_median_milliseconds(lambda search=search: search(parts[0], bank))
        results = [search(part, bank) for part in parts]
        distances, row_ids = (torch.cat(v).cpu().numpy() for v in zip(*results, strict=True))
        print(
            f"  {name}: {milliseconds:.1f} ms a part without transfers; "
            f"{(row_ids != expected[1]).sum()} of {len(row_ids)} rows are not the nearest; "
            f"largest relative error {np.abs(distances / expected[0] - 1).max():.1e}",
            flush=True,
        )
    torch.cuda.empty_cache()
