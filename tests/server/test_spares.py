from unittest.mock import Mock

from refbank.protocol.messages import Member
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.spares import Spare

VOTERS = [Member(node_id=f"n{index}", url=f"http://n{index}") for index in range(3)]
SPARE = Member(node_id="spare", url="http://spare", group=None, voting=False, scoring=False)
UNREACHABLE_OTHERS = [
    Member(node_id="scoring", url="http://scoring", group=None, voting=False),
    Member(node_id="remote", url="http://remote", group="remote", voting=False, site="remote"),
]


def test_delay_counts_only_while_the_voters_have_a_quorum(tmp_path):
    catalog = Catalog(tmp_path / "catalog", [*VOTERS, SPARE, *UNREACHABLE_OTHERS])
    peers = Mock(member=SPARE)
    spare = Spare(catalog, peers, 600)

    def find_failed_member(now, live_members):
        peers.get_state = lambda member: member if member in live_members else None
        peers.list_admitted.return_value = live_members
        return spare.find_failed_member(now)

    assert find_failed_member(0, VOTERS[1:]) is None
    assert find_failed_member(500, VOTERS) is None
    assert find_failed_member(700, VOTERS[1:]) is None
    assert find_failed_member(2000, VOTERS[2:]) is None
    assert find_failed_member(3000, VOTERS[1:]) is None
    assert find_failed_member(3599, VOTERS[1:]) is None
    assert find_failed_member(3600, VOTERS[1:]) == VOTERS[0]
    assert find_failed_member(3601, VOTERS) is None
