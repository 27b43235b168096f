import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from refbank.deployment.cluster_keys import ClusterKeys
from refbank.protocol.heads import verify_head
from refbank.protocol.messages import Member, PartType
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL, Catalog, Head
from refbank.server.cluster.heartbeat_tree import MAX_CHILD_COUNT, StateTable, list_parents
from refbank.server.cluster.peers import Heartbeat, NodeState, Peers
from refbank.server.keyring import Keyring, NodeSecrets
from refbank.storage.metadata import Record

STORAGE = Member(node_id="store", url="http://store")
SCORERS = [Member(node_id=f"p{i}", url=f"http://p{i}", group=None, voting=False) for i in range(40)]


def create_records(version):
    fields = {"dimension": 4, "capacity": 9, "epsilon": 0.01, "shard_count": 1, "group": "main"}
    head = Head(
        version=version,
        digest=f"d{version}",
        next_version=0,
        row_count=1,
        coverage_radius=0,
        published_at=0,
    )
    return {
        **{
            keys.PART_TYPES + name: Record(
                msgspec.json.encode(PartType(name=name, extractor_id=None, **fields)), 1
            )
            for name in ("door", "hood")
        },
        keys.REVOCATIONS + "stolen": Record(b"true", 2),
        keys.HEADS + "door": Record(msgspec.json.encode(head), 2 + version),
    }


@pytest.fixture
def open_catalog(tmp_path):
    cluster_keys = ClusterKeys(tmp_path)
    cluster_keys.create_secret()

    def open_for_member(member):
        secrets = msgspec.json.decode(cluster_keys.encode_secret_file(member), type=NodeSecrets)
        return Catalog(tmp_path / member.node_id, [], Keyring(secrets, member.node_id))

    open_for_member.public_key = cluster_keys.read_signing_key().public_key
    return open_for_member


def send_changes(sender, receiver):
    receiver.apply_peer_update(sender.create_update(receiver.get_requested_position()))


def test_signed_changes_pass_through_a_scoring_node_and_its_restart(open_catalog):
    source, relay, follower = map(open_catalog, [STORAGE, *SCORERS[:2]])
    for version in (1, 2, 3):
        source.apply_snapshot(create_records(version))
        send_changes(source, relay)
        asyncio.run(relay.save_catalog())
        relay = open_catalog(SCORERS[0])
        send_changes(relay, follower)
        for name, expected in (("door", version), ("hood", 0)):
            head = follower.get_signed_head(name)
            assert verify_head(open_catalog.public_key, name, head).version == expected
    assert relay.create_update((0, 4)).seal.heads.keys() == {"door"}


@pytest.mark.parametrize("receiver", [Member(node_id="other", url="http://other"), SCORERS[0]])
def test_changed_catalog_is_ignored(open_catalog, receiver):
    source, follower = open_catalog(STORAGE), open_catalog(receiver)
    source.apply_snapshot(create_records(1))
    send_changes(source, follower)
    old_seal = source.create_update((0, 0)).seal
    source.apply_snapshot(create_records(2))
    update = source.create_update((0, 0))
    for forged in (
        replace(update, seal=None),
        replace(update, position=(0, 99)),
        replace(update, records=create_records(3)),
        replace(update, records={k: r for k, r in update.records.items() if "stolen" not in k}),
        replace(update, seal=replace(update.seal, heads=old_seal.heads)),
        replace(update, after_revision=3, records={}),
    ):
        follower.apply_peer_update(forged)
        assert (follower.position, follower.revoked_ids) == ((0, 3), {"stolen"})
    send_changes(source, follower)
    assert follower.heads["door"].version == 2
    assert follower.get_requested_position() == source.position


def test_scoring_node_gets_the_signature_for_a_catalog_that_it_already_has(open_catalog):
    source, follower = open_catalog(STORAGE), open_catalog(SCORERS[0])
    for catalog in (source, follower):
        catalog.apply_snapshot(create_records(1))
    assert follower.get_signed_head("door") is None
    send_changes(source, follower)
    assert follower.get_signed_head("door") == source.get_signed_head("door")


def test_scoring_node_reports_only_its_descendants(tmp_path):
    def create_state(member):
        fields = dict.fromkeys(NodeState.__struct_fields__, 1)
        fields |= {"feature_level": 2, "loaded": {}, "loading": {}, "shard_limits": {}}
        return NodeState(**fields | {"node_id": member.node_id})

    members = [STORAGE, *SCORERS]
    peers = Peers(
        STORAGE, Catalog(tmp_path / "catalog", members), None, lambda: create_state(STORAGE)
    )
    table = StateTable()
    table.replace_values({member.node_id: create_state(member) for member in SCORERS[1:]})
    peers.answer_heartbeat(
        Heartbeat(
            state=create_state(SCORERS[0]),
            position=(0, 0),
            descendants=table.list_changes(("", 0), splits_loaded=False),
        )
    )
    children = [m for m in SCORERS if SCORERS[0] in list_parents(members, m.node_id)]
    assert len(children) == MAX_CHILD_COUNT
    assert [m for m in SCORERS[1:] if peers.get_state(m)] == children


@pytest.mark.parametrize("trusts_every_node", [False, True])
def test_catalog_that_missed_a_change_of_the_members_is_ignored(
    open_catalog, monkeypatch, trusts_every_node
):
    monkeypatch.setattr(Keyring, "trusts_every_node", trusts_every_node)
    added = Member(node_id="added", url="http://added")
    fork, source, follower = map(open_catalog, [STORAGE, added, SCORERS[0]])
    old_members, members = map(msgspec.json.encode, ([STORAGE], [STORAGE, added]))
    fork.apply_snapshot(create_records(20) | {keys.MEMBERS: Record(old_members, 1)})
    source.apply_snapshot(create_records(5) | {keys.MEMBERS: Record(members, 4)})
    for sender in (source, fork, fork):
        send_changes(sender, follower)
        assert follower.heads == source.heads

    fork.add_removal_listener((forgotten_names := []).append)
    fork.apply_peer_update(source.create_update((0, 0)), prevails=True)
    assert (fork.heads, fork.members, forgotten_names) == (source.heads, source.members, ["door"])


def create_large_catalog(versions):
    """`versions` has the heads that follow the first ones, in the order of their commits."""
    records = create_records(1) | {keys.FEATURE_LEVEL: Record(b"%d" % FEATURE_LEVEL, 1)}
    part_type, head = records[keys.PART_TYPES + "door"].value, records[keys.HEADS + "door"].value
    for index in range(200):
        records[f"{keys.PART_TYPES}p{index}"] = Record(
            part_type.replace(b"door", b"p%d" % index), 1
        )
    for revision, name in enumerate(versions, 4):
        records[keys.HEADS + name] = Record(head.replace(b":1,", b":%d," % revision, 1), revision)
    return records


def test_seal_of_a_large_catalog_does_not_depend_on_the_steps_that_led_to_it(open_catalog):
    other = Member(node_id="other", url="http://other")
    source, direct, follower = map(open_catalog, [STORAGE, other, SCORERS[0]])
    names = ["p1", "p2", "p1", "p199"]
    for count in range(len(names) + 1):
        source.apply_snapshot(create_large_catalog(names[:count]))
        update = source.create_update(follower.position)
        if count:
            assert list(update.seal.heads) == names[count - 1 : count]
            forged = {
                key: Record(record.value + b" ", record.revision)
                for key, record in update.records.items()
            }
            follower.apply_peer_update(replace(update, records=forged))
            assert follower.position < source.position
        follower.apply_peer_update(update)
        assert follower.position == source.position
    direct.apply_snapshot(create_large_catalog(names))
    assert follower.create_update((0, 0)) == direct.create_update((0, 0))


def test_changes_of_a_large_catalog_are_appended_to_its_file(open_catalog, tmp_path):
    source, follower = open_catalog(STORAGE), open_catalog(SCORERS[0])
    path, contents = tmp_path / SCORERS[0].node_id, []
    for count in range(4):
        source.apply_snapshot(create_large_catalog(["p1", "p2", "p3"][:count]))
        send_changes(source, follower)
        asyncio.run(follower.save_catalog())
        contents.append(path.read_bytes())
        assert open_catalog(SCORERS[0]).create_update((0, 0)) == source.create_update((0, 0))
    assert contents[3].startswith(contents[0]) and len(contents[3]) < 1.1 * len(contents[0])

    for size in (len(contents[2]) + 1, len(contents[2]) + 70, len(contents[3]) - 1):
        path.write_bytes(contents[3][:size])  # A crash has interrupted the last append.
        restarted = open_catalog(SCORERS[0])
        assert restarted.heads.keys() == {"door", "p1", "p2"} and restarted.get_signed_head("p2")
    send_changes(source, restarted)
    asyncio.run(restarted.save_catalog())
    assert open_catalog(SCORERS[0]).position == source.position

    path.write_bytes(contents[3].replace(b"heads/p1", b"heads/p7"))
    assert open_catalog(SCORERS[0]).position == (0, 0)


def test_deletion_travels_and_is_stored_as_a_signed_change(open_catalog):
    other = Member(node_id="other", url="http://other")
    source, direct, follower = map(open_catalog, [STORAGE, other, SCORERS[0]])
    kept_key = keys.format_unmatched_key("p1", "c")
    records = create_large_catalog(["p1", "p2"]) | {kept_key: Record(b"{}", 2)}
    source.apply_snapshot(records)
    send_changes(source, follower)
    asyncio.run(follower.save_catalog())
    del records[keys.PART_TYPES + "p1"], records[keys.HEADS + "p1"]
    for catalog in (source, direct):
        catalog.apply_snapshot(records | {keys.TOMBSTONES + "p1": Record(b"[]", 9)})
    update = source.create_update(follower.position)
    assert update.records.keys() == {kept_key, keys.TOMBSTONES + "p1"}
    for names in ((), ("p1", "p2")):
        follower.apply_peer_update(replace(update, replaced_names=names))
        assert follower.heads.keys() == {"door", "p1", "p2"}
    follower.apply_peer_update(update)
    asyncio.run(follower.save_catalog())
    for catalog in (source, follower, open_catalog(SCORERS[0])):
        assert catalog.create_update((0, 0)) == direct.create_update((0, 0))
        assert catalog.get_signed_head("p1") is None and "p1" not in catalog.part_types
