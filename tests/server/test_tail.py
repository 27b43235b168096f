from refbank.protocol.ledger import Retraction
from refbank.server.ledger.tail import Tail


def test_an_unpublished_retraction_counts_as_the_oldest_entry():
    retraction = Retraction(contribution_id="c", retracted_by="a", reason="r", retracted_at=7.0)
    assert Tail().oldest_entry_at is None
    assert Tail(retractions=(retraction,)).oldest_entry_at == 7.0
