"""Every order and repetition of a restore's sources gives the same state, which has all of them."""

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex
from refbank.banks.backup_decisions import DecisionFile, add_decisions
from refbank.protocol.backups import SubjectState
from refbank.protocol.channels import ChannelState, Suspension, VersionPointer
from refbank.protocol.credentials import create_unlisted_credential
from refbank.protocol.ledger import Removal
from refbank.protocol.messages import Credential, PartType, Tombstone
from refbank.protocol.records import (
    LedgerRecord,
    apply_records,
    compute_first_sequence,
    compute_next_sequence,
)
from refbank.server.channels.restored_channels import continue_state
from refbank.server.cluster.catalog import Head

PART_TYPE_IDS = ("door@1-00000000", "door@2-00000000", "hood@1-00000000")
HEAD_VERSION = 3
FIRST_VERSION = 1_800_000_000_000
HEAD = Head(
    version=HEAD_VERSION,
    digest=f"digest-{HEAD_VERSION}",
    next_version=FIRST_VERSION,
    row_count=1,
    coverage_radius=0.0,
    published_at=1.0,
)
CREDENTIAL_ID = "0123456789abcdef"
LISTED = Credential(credential_id=CREDENTIAL_ID, role="station", subject="s")


def create_part_type(key):
    parameters = {"dimension": 16, "capacity": 100, "epsilon": 0.01, "shard_count": 2}
    name = key.partition("@")[0]
    return PartType(name=name, part_type_id=key, extractor_id=None, group="main", **parameters)


def create_tombstone(key, next_version):
    fields = {"last_version": 1, "deleted_at": 1.0, "deleted_by": "alice"}
    return Tombstone(name=key[:4], part_type_id=key, next_version=next_version, **fields)


def create_record(number):
    fields = {"author": "alice", "created_at": float(number % 3), "sequence": number // 4}
    return LedgerRecord(record_id=f"{number:032x}", key=f"part/{number % 2}", **fields)


@st.composite
def channel_states(draw, max_version=5):
    """Return a state of the first epoch or of a later one, from release 0.6.0 or a later one."""
    revision = draw(st.integers(0, 3))
    policy = draw(st.sampled_from(["auto", "manual"])) if revision else "auto"
    sequences = [0, revision, compute_first_sequence(FIRST_VERSION) + revision]
    lost_revision = draw(st.none() | st.integers(0, 9)) if policy == "auto" else None
    versions = st.integers(1, max_version)
    is_fixed = policy == "manual" or lost_revision is not None
    version = draw(versions if is_fixed else st.none() | versions)
    return ChannelState(
        policy=policy,
        policy_revision=revision,
        policy_sequence=draw(st.sampled_from(sequences)) if revision else 0,
        gate_revision=draw(st.integers(0, 3)),
        stable=version and VersionPointer(version, f"digest-{version}"),
        reason=version and f"version {version} is validated",
        suspension=None
        if lost_revision is None
        else Suspension(first_version=0, lost_revision=lost_revision),
    )


removals = st.builds(
    Removal,
    kind=st.sampled_from(["retraction", "rejection"]),
    contribution_id=st.sampled_from("abc"),
    author=st.sampled_from(["alice", "bob"]),
    reason=st.just("a crack"),
    created_at=st.sampled_from([1.0, 2.0]),
)
records = st.lists(st.integers(0, 11).map(create_record), max_size=3).map(tuple)
tombstones = st.builds(create_tombstone, st.sampled_from(PART_TYPE_IDS), st.integers(2, 3))
revoked = [replace(c, revoked=True) for c in (LISTED, create_unlisted_credential(CREDENTIAL_ID))]
decision_files = st.builds(
    DecisionFile,
    cluster_id=st.just("cluster"),
    state=st.builds(
        SubjectState,
        part_type=st.sampled_from(PART_TYPE_IDS).map(create_part_type),
        tombstones=st.lists(tombstones, max_size=1).map(tuple),
        credential=st.sampled_from([None, *revoked]),
        channel=channel_states(),
        records=records,
    ),
    removals=st.lists(removals, max_size=3).map(tuple),
    records=records,
)
indexes = st.builds(
    lambda channel, credentials: BackupIndex(
        created_at=1.0,
        credentials=credentials,
        entries=(
            BackupEntry(
                part_type=create_part_type(PART_TYPE_IDS[0]),
                version=HEAD.version,
                digest=HEAD.digest,
                channel=channel,
            ),
        ),
    ),
    channel_states(HEAD_VERSION),
    st.sampled_from([(), (LISTED,)]),
)


def describe_index(index):
    """Omit the order of the part types, which only affects the printed table."""
    entries = [
        {e.part_type.part_type_id: e for e in x} for x in (index.entries, index.deleted_entries)
    ]
    return entries, set(index.tombstones), set(index.credentials), index.records


def draw_repetition(data, sources):
    repeated = data.draw(st.lists(st.sampled_from(sources), max_size=4))
    return data.draw(st.permutations([*sources, *repeated]))


@settings(max_examples=300, deadline=None, database=None)
@given(indexes, st.lists(decision_files, min_size=1, max_size=5), st.data())
def test_every_order_and_repetition_of_the_sources_gives_the_same_union(index, files, data):
    expected = add_decisions(index, files)
    reordered = draw_repetition(data, files)
    assert describe_index(add_decisions(index, reordered)) == describe_index(expected)
    assert describe_index(add_decisions(expected, reordered)) == describe_index(expected)


@settings(max_examples=300, deadline=None, database=None)
@given(indexes, st.lists(decision_files, min_size=1, max_size=5))
def test_the_union_has_each_decision_of_each_source(index, files):
    union = add_decisions(index, files)
    entries = {e.part_type.part_type_id: e for e in (*union.entries, *union.deleted_entries)}
    for file in files:
        assert set(file.state.records) <= set(union.records)
        assert not file.state.credential or union.credentials[0].revoked
        for tombstone in file.state.tombstones:
            assert all(e.part_type.part_type_id != tombstone.part_type_id for e in union.entries)
        state = file.state.channel
        if file.removals or file.records or state.policy_revision:
            entry = entries[file.state.part_type.part_type_id]
            assert {r.removal_id for r in file.removals} <= {r.removal_id for r in entry.removals}
            assert set(file.records) <= set(entry.records)
            assert (state.policy_order, state.policy) <= (
                entry.channel.policy_order,
                entry.channel.policy,
            )
            if state.stable and state.stable.version <= entry.version:
                assert state.stable.version <= entry.channel.stable.version <= entry.version


@settings(max_examples=500, deadline=None, database=None)
@given(st.lists(channel_states(HEAD_VERSION), min_size=1, max_size=4), st.data())
def test_every_order_and_repetition_of_runs_leaves_a_cluster_in_the_same_state(sources, data):
    def apply_sources(ordered):
        state = ChannelState(stable=VersionPointer(1, "digest-1"))
        for source in ordered:
            state = continue_state(state, source, HEAD)
        return state.policy, state.policy_order, state.stable, state.suspension is None

    latest = max(sources, key=lambda source: (source.policy_order, source.policy))
    version = max(source.stable.version if source.stable else 1 for source in sources)
    stable = VersionPointer(version, f"digest-{version}")
    expected = latest.policy, latest.policy_order, stable, latest.policy == "manual"
    assert apply_sources(draw_repetition(data, sources)) == expected


def test_manual_wins_if_release_0_6_has_set_both_policies():
    manual = ChannelState(policy="manual", stable=HEAD.pointer, policy_revision=1)
    auto = ChannelState(policy_revision=2)
    assert continue_state(manual, auto, HEAD).policy == "manual"
    assert continue_state(auto, manual, HEAD).policy == "manual"


@given(st.floats(0, 4e9), st.floats(0, 4e9))
def test_a_record_of_a_later_epoch_wins_whatever_the_clocks(lost_time, later_time):
    lost = replace(create_record(0), sequence=compute_next_sequence(None, lost_time, 1))
    later = replace(
        create_record(2), sequence=compute_next_sequence(None, later_time, FIRST_VERSION)
    )
    latest = {}
    apply_records(latest, [later, lost])
    assert latest == {later.key: later}
