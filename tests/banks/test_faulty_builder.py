"""A merger whose index is corrupt before its digest is computed, as after a memory error."""

import contextlib

import numpy as np

from refbank.banks import bases
from refbank.banks.verify import verify_shards
from refbank.errors import RefbankError
from refbank.search import ExactIndex


def test_an_index_with_wrong_codes_is_not_published(publisher, monkeypatch):
    write_base = bases.write_base

    def write_corrupt_base(blobs, index, sample_ids):
        arrays = index.get_arrays()
        arrays["codes"] = np.full_like(arrays["codes"], 0x4F)
        return write_base(blobs, ExactIndex.from_arrays(arrays), sample_ids)

    monkeypatch.setattr(bases, "write_base", write_corrupt_base)
    with contextlib.suppress(RefbankError):
        publisher.publish_random_rows(300)
    assert publisher.head is None or verify_shards(publisher.store, publisher.head, 1).passed
