"""Changes that an administrator makes to part types and credentials."""

from __future__ import annotations

import math
from collections import Counter

import msgspec

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol import credentials
from refbank.protocol.layout_rules import check_new_name, choose_group
from refbank.protocol.limits import MAX_SHARD_COUNT, validate_name
from refbank.protocol.messages import (
    Credential,
    CredentialRequest,
    IssuedCredential,
    Member,
    PartType,
    PartTypeRequest,
    PartTypeSettings,
)
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.keyring import Keyring, derive_scorer_credential

_SHARD_BYTES = 2**30  # On hard data, 2 shards cost about 18% less search time than 4.


def _choose_group(catalog: Catalog) -> str:
    used_bytes: Counter[str] = Counter()  # at full capacity
    for part_type in catalog.part_types.values():
        used_bytes[part_type.group] += 4 * part_type.capacity * part_type.dimension
    return choose_group(catalog.list_members(), used_bytes)


async def create_part_type(
    coordinator: Coordinator, name: str, request: PartTypeRequest, *, is_restored: bool = False
) -> PartType:
    """A restored name is not new, so it may differ from another only by case."""
    key, catalog = keys.PART_TYPES + validate_name(name, "part_type"), coordinator.catalog
    parameters = msgspec.structs.asdict(request)
    shard_count = math.ceil(4 * request.capacity * request.dimension / _SHARD_BYTES)
    resolved = dict(parameters)
    resolved["shard_count"] = request.shard_count or min(max(shard_count, 2), MAX_SHARD_COUNT)
    while name not in catalog.part_types:
        result = await coordinator.transact(reads=[keys.CATALOG, keys.LAST_PART_TYPE])
        catalog.apply_snapshot(result.records)
        if not is_restored:
            check_new_name(name, catalog.part_types, "part_type")
        part_type = PartType(name=name, group=_choose_group(catalog), **resolved)
        conditions = {k: result.get_revision(k) for k in (keys.LAST_PART_TYPE, keys.MEMBERS)}
        conditions[key] = 0
        await coordinator.write_catalog(
            conditions, {key: msgspec.json.encode(part_type), keys.LAST_PART_TYPE: name.encode()}
        )
    existing = catalog.part_types[name]
    for parameter, value in parameters.items():
        if getattr(existing, parameter) != value and (parameter, value) != ("shard_count", None):
            raise ConflictError(
                f"part_type={name!r} exists with {parameter}={getattr(existing, parameter)!r}, "
                f"not {value!r}"
            )
    return existing


async def configure_part_type(
    coordinator: Coordinator,
    part_type: PartType,
    settings: PartTypeSettings,
    *,
    is_restored: bool = False,
) -> PartType:
    if not is_restored:
        sites = {m.site for m in coordinator.catalog.list_members()} | {*part_type.settings.sites}
        for site in settings.sites:
            check_new_name(site, sites, "site")
            sites.add(site)
    updated = msgspec.structs.replace(part_type, settings=settings)
    await coordinator.write_catalog(
        {}, {keys.PART_TYPES + part_type.name: msgspec.json.encode(updated)}
    )
    return updated


async def create_credential(
    coordinator: Coordinator, keyring: Keyring, request: CredentialRequest
) -> IssuedCredential:
    if request.role == "admin" and request.part_types is not None:
        raise InvalidInputError(
            f"part_types={list(request.part_types)} cannot limit role='admin', which may issue any "
            "credential; use the role 'station' or 'reader'"
        )
    credential = credentials.create_credential(
        request.role, request.subject, request.part_types, request.may_replicate
    )
    issued = IssuedCredential(credential=credential, token=keyring.issue_token(credential))
    key = keys.CREDENTIALS + issued.credential.credential_id
    subject_key = keys.CREDENTIAL_SUBJECTS + request.subject.casefold()
    while True:
        seen = await coordinator.transact(reads=[subject_key])
        subjects = {c.subject for c in await list_credentials(coordinator) if not c.revoked}
        check_new_name(request.subject, subjects, "subject")
        result = await coordinator.transact(
            conditions={subject_key: seen.get_revision(subject_key)},
            puts={key: msgspec.json.encode(issued.credential), subject_key: b""},
        )
        if result.succeeded:
            return issued


async def restore_credential(coordinator: Coordinator, credential: Credential) -> None:
    """Record a credential from a backup. Only a revocation replaces the cluster's record."""
    key = keys.CREDENTIALS + validate_name(credential.credential_id, "credential_id")
    validate_name(credential.subject, "subject")
    puts = {key: msgspec.json.encode(credential)}
    if credential.revoked:
        puts[keys.REVOCATIONS + credential.credential_id] = b"true"
    await coordinator.write_catalog({} if credential.revoked else {key: 0}, puts)


async def list_credentials(coordinator: Coordinator) -> list[Credential]:
    records = (await coordinator.transact(reads=[keys.CREDENTIALS])).records.values()
    ordered = sorted(records, key=lambda record: record.revision)
    return [msgspec.json.decode(record.value, type=Credential) for record in ordered]


async def revoke_credential(
    coordinator: Coordinator, credential_id: str, caller: Credential
) -> Credential:
    """Revoke an issued credential, or the caller's own, which may be the initial one."""
    key = keys.CREDENTIALS + validate_name(credential_id, "credential_id")
    record = (await coordinator.transact(reads=[key])).records.get(key)
    if record is None and credential_id != caller.credential_id:
        raise NotFoundError(f"credential_id={credential_id!r} does not exist")
    credential = msgspec.json.decode(record.value, type=Credential) if record else caller
    revoked = msgspec.structs.replace(credential, revoked=True)
    await coordinator.write_catalog(
        {}, {key: msgspec.json.encode(revoked), keys.REVOCATIONS + credential_id: b"true"}
    )
    # A node ignores the changes alone if it lacks an earlier one, such as a commit that was
    # announced only to its part type's nodes.
    await coordinator.announce_changes((0, 0))
    return revoked


async def revoke_scorer(coordinator: Coordinator, keyring: Keyring, node_id: str) -> None:
    """Revoke the credential of `node_id`, if it is a scoring-only member that has its own."""
    await coordinator.refresh_catalog()
    member = coordinator.catalog.members.get(node_id)
    if member is not None and member.is_scoring_only and not keyring.has_shared_signing_key:
        credential = derive_scorer_credential(keyring.public_key, node_id)
        await revoke_credential(coordinator, credential.credential_id, credential)


def check_scorer_is_not_revoked(catalog: Catalog, keyring: Keyring, member: Member) -> None:
    credential = derive_scorer_credential(keyring.public_key, member.node_id)
    if credential.credential_id in catalog.revoked_ids:
        raise ConflictError(
            f"node_id={member.node_id!r} was removed, which revoked its credential for good; "
            "choose another node_id"
        )
