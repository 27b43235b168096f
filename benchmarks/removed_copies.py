"""How often an upload is held as a copy of removed rows, if it is healthy and if it has a copy.

    python benchmarks/removed_copies.py clustered overlapping diffuse isotropic

In each trial, a contribution of healthy images and one defective image is retracted. Another
station then sends 10 healthy images, which include every patch that the retracted rows covered,
and the defect with noise of a share of its distance to the live rows. The errors are upper bounds,
because a node also compares a suspected copy with the bank, and here only with the sample.
"""

import json
import sys
from collections import Counter

import numpy as np

from refbank.server.ledger.ingest_decision import Upload
from refbank.server.review.copy_rule import find_neighbors
from refbank.server.review.outliers import select_evenly
from refbank.server.review.removed_rows import Removal, RemovedRows
from refbank.simulation.mixture import Mixture

TRIAL_COUNT = 10
UPLOAD = Upload(
    part_type="p", station_id="b", sequence=1, digest="", row_count=1, residual_radius=0
)


def run_trial(sample_image, live_count, removed_count, rng):
    live = np.concatenate([sample_image(0, index) for index in range(live_count)])
    defective = sample_image(1, removed_count, 5)
    rows = np.concatenate([defective, *(sample_image(1, i) for i in range(removed_count))])
    removals = [Removal("a", range(len(rows)), True)]
    removed = RemovedRows(removals, rows.__getitem__, select_evenly(live, 4096))
    healthy = np.concatenate([sample_image(2, index) for index in range(10)])
    novelties = find_neighbors(defective[:5], live)[0]
    uploads = {"healthy": healthy}
    for share in (0.02, 0.05, 0.1, 0.25, 0.4):
        noise = rng.standard_normal((5, rows.shape[1])) / rows.shape[1] ** 0.5
        uploads[f"copy_{share}"] = defective[:5] + share * novelties[:, None] * noise
    return {k: len(removed.find_copies(UPLOAD, v, live[:0]).rows) > 0 for k, v in uploads.items()}


def measure_workload(name, create_sampler):
    for live_count, removed_count in ((1, 0), (1, 8), (4, 0), (4, 8), (30, 0), (30, 8)):
        held_counts = Counter()
        for seed in range(TRIAL_COUNT):
            rng = np.random.default_rng(seed)
            result = run_trial(create_sampler(seed), live_count, removed_count, rng)
            held_counts.update({key: int(is_held) for key, is_held in result.items()})
        sizes = {"workload": name, "live_images": live_count, "removed_images": removed_count + 1}
        print(json.dumps(sizes | held_counts), flush=True)


if __name__ == "__main__":
    for profile in sys.argv[1:]:
        measure_workload(profile, lambda seed, name=profile: Mixture(name, 0, seed).sample_image)
