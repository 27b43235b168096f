"""The time to merge and to retract unusual uploads, beside the estimates that admission uses.

    python -m benchmarks.merging.cost [--bank-row-count 200000] [--profile noise] [KIND ...]

Each kind is merged into an empty bank, a filling one and a full one, in one process.
"""

import argparse
import itertools
import time

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.history.storage import LocalPublisher
from refbank.banks.contributions import compute_digest_key
from refbank.banks.cost_sampling import measure_stored_uploads
from refbank.banks.costs import estimate_merge_seconds
from refbank.banks.tasks import Leaf
from refbank.protocol.ledger import Retraction
from refbank.simulation.mixture import DIMENSION, PROFILES, Mixture
from refbank.system.cores import count_available_cores

UPLOAD_ROW_COUNT = 16_384
RNG = np.random.default_rng(0)


def create_noise(rows):
    return RNG.standard_normal(rows.shape, np.float32)


# Each maps healthy rows to those of a faulty station.
KINDS = {
    "healthy": lambda rows: rows,
    "gain-1000": lambda rows: 1000 * rows,
    "gain-0.001": lambda rows: rows / 1000,
    "gain-1e12": lambda rows: 1e12 * rows,
    "gain-1e-30": lambda rows: 1e-30 * rows,
    "offset": lambda rows: rows + 10_000,
    "scales": lambda rows: rows * 10 ** RNG.uniform(-10, 10, (len(rows), 1)).astype(np.float32),
    "zeros": lambda rows: 0 * rows,
    "duplicates": lambda rows: rows[np.arange(len(rows)) % 8],
    "near-duplicates": lambda rows: rows[0] + 1e-6 * create_noise(rows),
    "noise": create_noise,
    "binary": lambda rows: np.sign(create_noise(rows)),  # many equal distances
}


def upload_rows(publisher, profile, kind, row_count, sequence):
    mixture = None if profile == "noise" else Mixture(profile, 0)
    contributions = []
    for station, start in enumerate(range(0, row_count, UPLOAD_ROW_COUNT)):
        count = min(UPLOAD_ROW_COUNT, row_count - start)
        if mixture is None:
            rows = create_noise(np.empty((count, DIMENSION)))
        else:
            rows = mixture.sample_patches(count, station, sequence)
        contributions.append(publisher.create_contribution(KINDS[kind](rows), station, sequence))
    return contributions


def estimate_seconds(publisher, contributions, thread_count):
    """Return the worst-case and the sampled estimate."""
    head = publisher.head
    uploads = [
        Leaf(c.blob, 0, c.receipt.row_count, compute_digest_key(c.receipt.digest))
        for c in contributions
    ]
    pair_seconds = measure_stored_uploads(
        publisher.store.directory, DIMENSION, head, uploads, [[u.blob for u in uploads]]
    )
    size = (head.row_count if head else 0, np.array([upload.row_count for upload in uploads]))
    return [
        estimate_merge_seconds(publisher.part_type, *size, np.array(seconds), thread_count).sum()
        for seconds in (np.nan, pair_seconds)
    ]


def measure_kind(kind, state, options):
    bank_count, new_count = options.bank_row_count, options.row_count
    capacity = {"empty": new_count * 2 // 3, "filling": bank_count + new_count, "full": bank_count}
    publisher = LocalPublisher(DIMENSION, capacity[state], 2, options.thread_count)
    if state != "empty":
        input_count = bank_count * 5 // 4 if state == "full" else bank_count
        publisher.publish_version(
            upload_rows(publisher, options.profile, "healthy", input_count, 0)
        )
    contributions = upload_rows(publisher, options.profile, kind, new_count, 1)
    worst_seconds, sampled_seconds = estimate_seconds(
        publisher, contributions, options.thread_count
    )
    cpu_seconds = time.process_time()
    merge_seconds = sum(publisher.publish_version(contributions))
    cpu_seconds, factor = time.process_time() - cpu_seconds, publisher.head.certified_factor
    retractions = [
        Retraction(
            contribution_id=c.receipt.contribution_id, retracted_by="", reason="", retracted_at=0.0
        )
        for c in contributions
    ]
    retraction_seconds = sum(publisher.publish_version([], retractions))
    print(
        f"{kind:16} {state:8} merge {merge_seconds:6.1f} s ({cpu_seconds:4.0f} core-seconds), "
        f"sampled {sampled_seconds:6.1f} s, worst case {worst_seconds:6.1f} s, "
        f"factor {factor:.3f}, retraction {retraction_seconds:6.1f} s",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kinds", nargs="*", default=[*KINDS], metavar="KIND", help=str([*KINDS]))
    parser.add_argument("--states", default="empty,filling,full")
    parser.add_argument("--profile", choices=[*PROFILES, "noise"], default="clustered")
    parser.add_argument("--bank-row-count", type=int, default=200_000)
    parser.add_argument("--row-count", type=int, default=3 * UPLOAD_ROW_COUNT)
    parser.add_argument("--thread-count", type=int, default=count_available_cores())
    options = parser.parse_args()
    with threadpool_limits(1):
        for kind, state in itertools.product(options.kinds, options.states.split(",")):
            measure_kind(kind, state, options)


if __name__ == "__main__":
    main()
