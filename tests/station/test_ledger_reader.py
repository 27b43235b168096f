"""A sync reuses its earlier listing only while that version exists."""

from types import SimpleNamespace
from unittest.mock import Mock

from refbank.station.contributions.ledger_reader import MAX_CHANGE_COUNT, LedgerReader


def test_a_long_listing_is_reused_until_its_version_is_lost_or_far_behind():
    listed, reader, bank = list(range(MAX_CHANGE_COUNT + 1)), LedgerReader(), Mock()
    bank.list_contributions.return_value = listed

    def read_base_version(head_version, changed, has_version=True):
        bank.list_changes.return_value, bank.has_version.return_value = changed, has_version
        head = SimpleNamespace(version=head_version, digest="d")
        assert reader.read_records(bank, "s1", head) == listed + changed
        return bank.list_changes.call_args.args[1]

    assert [read_base_version(version, ["new"]) for version in (1, 2)] == [1, 1]
    assert read_base_version(3, [], has_version=False) == 3
    assert [read_base_version(4, listed), read_base_version(5, [])] == [3, 5]
    assert bank.list_contributions.call_count == 3
