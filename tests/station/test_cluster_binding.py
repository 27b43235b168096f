from unittest.mock import Mock

import pytest

from refbank.errors import ForeignClusterError
from refbank.protocol.identity import ClusterIdentity, add_ancestors
from refbank.station.cluster_binding import ClusterBinding


def test_stale_node_of_a_replaced_cluster_does_not_end_the_refusal(tmp_path):
    own, new = (ClusterIdentity(cluster_id=name, created_at_ms=1) for name in ("own", "new"))
    binding = ClusterBinding(tmp_path, Mock(), Mock(), own)
    binding.record_replacement("another cluster answers")
    with pytest.raises(ForeignClusterError, match="another cluster answers"):
        binding.check_identity(own)
    assert binding.is_refused
    binding.check_identity(add_ancestors(new, own.list_lineage(), 2))
    assert not binding.is_refused
