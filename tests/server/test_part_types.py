"""A deletion holds against outdated nodes, running merges and older releases."""

from types import SimpleNamespace

import msgspec
import pytest

from refbank.deployment.surviving_stores import exclude_deleted_records
from refbank.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.credentials import create_credential
from refbank.protocol.messages import PartTypeRequest
from refbank.protocol.part_type_ids import check_part_type_id, parse_generation
from refbank.server.archive.store_requests import StoreRequest
from refbank.server.cluster import keys, part_types
from refbank.server.cluster.administration import restore_credential
from refbank.server.cluster.catalog import FEATURE_LEVEL, FEATURE_LEVEL_0_6, Catalog
from refbank.server.cluster.features import FeatureLevel
from refbank.server.merging.drafts import DraftBuilder


async def replace_part_type(node):
    await part_types.delete_part_type(node.coordinator, "p", "p", "admin")
    return await part_types.create_part_type(node.coordinator, "p", PartTypeRequest(dimension=16))


async def list_keys(node):
    prefixes = [keys.TAILS, keys.PENDING, keys.HEADS, keys.LEASES]
    return list((await node.coordinator.transact(reads=prefixes)).records)


async def test_node_that_missed_the_deletion_writes_nothing_to_the_next_ledger(nodes):
    await replace_part_type(nodes[2])
    with pytest.raises(NotFoundError, match="deleted"):
        await nodes[0].submit_rows(1)
    with pytest.raises(NotFoundError, match="deleted"):
        await nodes[0].take_lease()
    with pytest.raises(NotFoundError, match="deleted"):
        await part_types.update_part_type(
            nodes[0].coordinator, nodes[0].archive.part_type, capacity=5
        )
    assert await list_keys(nodes[2]) == []


async def test_archive_of_a_lost_part_type_does_not_follow_the_next_ledger(nodes):
    """A recovery has lost the part type, which leaves no tombstone."""
    successor = msgspec.structs.replace(nodes[0].archive.part_type, part_type_id="p@1-0123abcd")
    await nodes[2].coordinator.transact(
        puts={keys.PART_TYPES + "p": msgspec.json.encode(successor)}
    )
    for call in (nodes[0].archive.read_head, lambda: nodes[0].submit_rows(1)):
        with pytest.raises(NotFoundError, match="deleted or lost"):
            await call()
    assert await list_keys(nodes[2]) == []


async def test_upload_that_outlasts_the_deletion_is_not_acknowledged(nodes):
    store_blobs = nodes[1].archive.store_blobs

    async def store_and_replace(*arguments, **options):
        await store_blobs(*arguments, **options)
        await replace_part_type(nodes[2])

    nodes[1].archive.store_blobs = store_and_replace
    with pytest.raises(NotFoundError, match="deleted"):
        await nodes[0].submit_rows(1)
    assert await list_keys(nodes[2]) == []


async def test_merge_that_outlasts_the_deletion_commits_nothing(nodes):
    await nodes[0].submit_rows(1)

    async def replace_during_merge():
        await replace_part_type(nodes[2])

    nodes[0].after_merge.side_effect = replace_during_merge
    with pytest.raises(NotFoundError, match="deleted"):
        await nodes[0].publish_version()
    assert await list_keys(nodes[2]) == []


async def test_blobs_of_another_id_do_not_count_toward_a_majority(nodes):
    request = StoreRequest(digests=[], source_id="1", head_version=0, part_type_id="p@2-00000000")
    with pytest.raises(UnavailableError, match="part_type_id='p'"):
        await nodes[0].archive.store_blobs(request)


async def test_merge_adopts_a_capacity_that_its_catalog_lacks(nodes, monkeypatch):
    await nodes[0].submit_rows(1)
    capacities, build_draft = [], DraftBuilder.build_draft

    async def build_and_resize(self, *arguments, **options):
        capacities.append(self.part_type.capacity)
        if (node := nodes[2]).archive.part_type.capacity != 7:
            await part_types.update_part_type(node.coordinator, node.archive.part_type, capacity=7)
        return await build_draft(self, *arguments, **options)

    monkeypatch.setattr(DraftBuilder, "build_draft", build_and_resize)
    await nodes[0].publish_version()
    assert capacities == [1000, 7]


async def test_catalog_update_removes_the_deleted_records(nodes, tmp_path):
    await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    follower, removed_names = Catalog(tmp_path / "follower", []), []
    follower.apply_update(nodes[0].catalog.create_update(follower.position))
    follower.add_removal_listener(removed_names.append)
    part_type = await replace_part_type(nodes[0])
    follower.apply_update(nodes[0].catalog.create_update(follower.position))
    assert (follower.part_types, follower.heads, removed_names) == ({"p": part_type}, {}, ["p"])
    assert part_type.first_version == 2


async def test_recovery_takes_no_tail_from_a_store_that_missed_the_deletion(nodes):
    async def read_records():
        return (await nodes[0].coordinator.transact(reads=[keys.CATALOG, keys.TAILS])).records

    await nodes[0].submit_rows(1)
    old_records = await read_records()
    await replace_part_type(nodes[0])
    tombstones, records = nodes[0].catalog.tombstones.values(), await read_records()
    assert len(old_records) == 4
    assert exclude_deleted_records(old_records, tombstones).keys() == {keys.FEATURE_LEVEL}
    assert exclude_deleted_records(records, tombstones) == records


def test_deletion_covers_every_key_of_the_name_and_none_of_another():
    deleted_keys = keys.list_part_type_keys("door")

    def is_deleted(key):
        return any(key == k or (k.endswith("/") and key.startswith(k)) for k in deleted_keys)

    for name, function in vars(keys).items():
        if name.startswith("format_"):
            others = ["1"] * (function.__code__.co_argcount - 1)
            assert is_deleted(function("door", *others)), name
            assert not is_deleted(function("door-2", *others)), name


async def test_feature_level_waits_until_every_member_has_been_seen_upgraded(
    create_group, tmp_path
):
    nodes = await create_group(tmp_path, feature_level=0)
    node, states = nodes[0], {"0": FEATURE_LEVEL, "1": FEATURE_LEVEL - 1}
    feature_level = FeatureLevel(node.coordinator)

    def get_state(member):
        level = states.get(member.node_id)
        return None if level is None else SimpleNamespace(feature_level=level)

    node.get_state, node.coordinator.announce_changes = get_state, nodes[1].after_merge
    with pytest.raises(ConflictError, match=r"remove, 1, 2$"):
        await feature_level.require_level(FEATURE_LEVEL, "delete")
    states["1"] = FEATURE_LEVEL
    with pytest.raises(ConflictError, match=r"remove, 2$"):  # It is down, and may be old.
        await feature_level.require_level(FEATURE_LEVEL, "delete")
    states["2"] = FEATURE_LEVEL
    await feature_level.record_level()
    del states["2"]
    await FeatureLevel(node.coordinator).require_level(FEATURE_LEVEL, "delete")  # after a restart
    states["2"] = FEATURE_LEVEL - 1
    with pytest.raises(ConflictError, match=r"remove, 2$"):
        await feature_level.require_level(FEATURE_LEVEL, "delete")


def test_outdated_node_does_not_call_a_later_id_deleted(nodes):
    part_type = msgspec.structs.replace(nodes[0].archive.part_type, part_type_id="p@2-0123abcd")
    check_part_type_id(part_type, "p@2-0123abcd")
    with pytest.raises(UnavailableError):
        check_part_type_id(part_type, "p@3-0123abcd")
    for part_type_id in (None, "p", "p@2-ffffffff"):
        with pytest.raises(NotFoundError):
            check_part_type_id(part_type, part_type_id)


@pytest.mark.parametrize(
    "value", ["", "q", "q@2-0123abcd", "p@2-0123abcd/..", "../p", "p@0-0123abcd"]
)
def test_id_is_safe_as_a_directory_name(value):
    with pytest.raises(InvalidInputError):
        parse_generation("p", value)


@pytest.mark.parametrize("is_during_upload", [False, True])
async def test_a_node_whose_catalog_lacks_a_retirement_acknowledges_nothing(
    nodes, is_during_upload
):
    node, other, _ = nodes
    store_blobs = other.archive.store_blobs

    async def retire_and_store(request, *arguments, **options):
        await part_types.update_part_type(
            other.coordinator, other.archive.part_type, is_retired=True
        )
        if request is not None:
            await store_blobs(request, *arguments, **options)

    if is_during_upload:
        other.archive.store_blobs = retire_and_store
    else:
        await retire_and_store(None)
    with pytest.raises(NotFoundError, match="retired"):
        await node.submit_rows(1)
    assert await node.read_record(keys.PENDING + "p") is None


@pytest.mark.parametrize("level", [0, FEATURE_LEVEL_0_6], ids=["new cluster", "upgrade"])
async def test_the_upgrade_stores_the_station_credentials(create_group, tmp_path, level):
    node, other, *_ = await create_group(tmp_path, feature_level=level)
    node.get_state = lambda _: SimpleNamespace(feature_level=FEATURE_LEVEL)
    node.coordinator.announce_changes = other.after_merge
    station = create_credential("station", "s1")
    for credential in station, create_credential("reader", "dashboard"):
        await restore_credential(node.coordinator, credential)

    await FeatureLevel(node.coordinator).require_level(FEATURE_LEVEL, "list holders")
    records = (await node.coordinator.transact(reads=[keys.LEGACY_CREDENTIALS])).records
    stored = [msgspec.json.decode(record.value) for record in records.values()]
    assert stored == ([[station.credential_id]] if level else [])
