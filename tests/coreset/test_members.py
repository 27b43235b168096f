import numpy as np
import pytest

from refbank.coreset.members import MemberTable
from refbank.coreset.state import Members


@pytest.mark.parametrize("first_id", [2**46, 2**47, 2**49, 2**52])
def test_a_large_table_finds_the_vector_ids_that_follow_a_restore(first_id):
    vector_ids = np.concatenate([start + np.arange(20_000) for start in (0, first_id)])
    np.random.default_rng(0).shuffle(vector_ids)
    table = MemberTable(Members.create_free(len(vector_ids))._replace(vector_ids=vector_ids))
    np.testing.assert_array_equal(table.find_slots(vector_ids), np.arange(len(vector_ids)))
    assert (table.find_slots(vector_ids + 20_000) == -1).all()
