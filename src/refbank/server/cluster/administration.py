"""Changes that an administrator makes to credentials."""

from __future__ import annotations

import time
from collections.abc import Iterable, Mapping

import msgspec

from refbank.errors import ConflictError, InvalidInputError, NotFoundError
from refbank.protocol import credentials
from refbank.protocol.backups import Decision
from refbank.protocol.layout_rules import check_new_name
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import (
    Credential,
    CredentialRequest,
    IssuedCredential,
    Member,
)
from refbank.protocol.part_type_ids import compute_current_generation, split_part_type_id
from refbank.protocol.records import AuditAction
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import Attribution, format_subject
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL_0_6,
    FEATURE_LEVEL_0_7,
    Catalog,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.cluster.pending_decisions import encode_pending_decision
from refbank.server.keyring import Keyring, derive_scorer_credential
from refbank.storage.metadata import Record

_INDEX_BATCH_SIZE = 100  # keys in one transaction


async def _bind_part_types(coordinator: Coordinator, credential: Credential) -> Credential:
    """Add the ID of each name's part type, or the generation of its next one."""
    await coordinator.refresh_catalog()
    catalog = coordinator.catalog
    identities = [
        split_part_type_id(name, part_type.part_type_id)
        if (part_type := catalog.part_types.get(name))
        else (compute_current_generation(catalog.list_tombstones(name)), None)
        for name in credential.part_types or ()
    ]
    generations, id_digits = zip(*identities, strict=True)
    return msgspec.structs.replace(
        credential, generations=generations if max(generations) > 1 else (), id_digits=id_digits
    )


def _encode_audit_puts(
    credential: Credential, action: AuditAction, attribution: Attribution
) -> dict[str, bytes]:
    key, names = credential.credential_id, credential.part_types
    description = f"credential_id={key} of {credential.role} {credential.subject}"
    description += "" if names is None else f" for {', '.join(names)}"
    return attribution.encode_puts(format_subject("credential", key), action, description)


async def create_credential(
    coordinator: Coordinator,
    keyring: Keyring,
    request: CredentialRequest,
    attribution: Attribution,
    site: str | None = None,
    request_id: str | None = None,
) -> IssuedCredential:
    """A repeated `request_id` lists no second credential."""
    if request.role == "admin" and request.part_types is not None:
        raise InvalidInputError(
            f"part_types={list(request.part_types)} cannot limit role='admin', which may issue any "
            "credential; use the role 'reviewer', 'station' or 'reader'"
        )
    credential = credentials.create_credential(
        request.role,
        request.subject,
        request.part_types,
        request.may_replicate,
        request_id and f"{attribution.author}/{request_id}",
    )
    if credential.part_types:
        credential = await _bind_part_types(coordinator, credential)
    is_upgraded = coordinator.catalog.feature_level >= FEATURE_LEVEL_0_6
    members, is_station = coordinator.catalog.list_members(), request.role == "station"
    # With storage URLs, a client asks for a list that release 0.6.0 gives only to stations.
    level = max(coordinator.catalog.feature_level, FeatureLevel(coordinator).compute_common_level())
    names_storage = is_station or (request.role != "reader" and level >= FEATURE_LEVEL_0_7)
    token = keyring.issue_token(
        credential,
        credentials.list_scoring_urls(members, site) if is_station else (),
        credentials.list_storage_urls(members) if names_storage else (),
    )
    issued = IssuedCredential(credential=credential, token=token)
    key = keys.CREDENTIALS + issued.credential.credential_id
    subject_key, spelling = _format_subject_key(credential), request.subject.encode()
    audit_puts = _encode_audit_puts(credential, "credential", attribution)
    while True:
        snapshot = await coordinator.transact(reads=[key, subject_key, keys.SUBJECTS_INDEXED])
        if (stored := snapshot.records.get(key)) is not None:
            if msgspec.json.decode(stored.value, type=Credential) != credential:
                raise ConflictError(f"the credential of {request_id=} has changed; issue a new one")
            return issued
        is_indexed = keys.SUBJECTS_INDEXED in snapshot.records
        known = snapshot.records.get(subject_key)
        if not is_indexed or (known is not None and known.value != spelling):
            listed = [item for item in await list_credentials(coordinator) if not item.revoked]
            check_new_name(request.subject, {item.subject for item in listed}, "subject")
            if is_upgraded and not is_indexed:
                await _index_subjects(coordinator, listed)
        result = await coordinator.transact(
            conditions={subject_key: snapshot.get_revision(subject_key)},
            puts={key: msgspec.json.encode(issued.credential), subject_key: spelling} | audit_puts,
        )
        if result.succeeded:
            return issued


def _format_subject_key(credential: Credential) -> str:
    return keys.CREDENTIAL_SUBJECTS + credential.subject.casefold()


async def _index_subjects(coordinator: Coordinator, listed: Iterable[Credential]) -> None:
    """Add the keys that an earlier release or a recovery has not written."""
    records = (await coordinator.transact(reads=[keys.CREDENTIAL_SUBJECTS])).records
    missing_keys = list(set(map(_format_subject_key, listed)).difference(records))
    for start in range(0, len(missing_keys), _INDEX_BATCH_SIZE):
        batch = missing_keys[start : start + _INDEX_BATCH_SIZE]
        await coordinator.transact(puts=dict.fromkeys(batch, b""))
    await coordinator.transact(puts={keys.SUBJECTS_INDEXED: b"1"})


async def restore_credential(
    coordinator: Coordinator, credential: Credential, attribution: Attribution | None = None
) -> None:
    """Record a credential from a backup. Only a revocation replaces the cluster's record.

    With `attribution`, the revocation is a new decision, which the audit log records once.
    """
    key = keys.CREDENTIALS + validate_name(credential.credential_id, "credential_id")
    validate_name(credential.subject, "subject")
    puts = {key: msgspec.json.encode(credential), _format_subject_key(credential): b""}
    if credential.revoked:
        revocation_key = keys.REVOCATIONS + credential.credential_id
        puts[revocation_key] = b"true"
        if attribution and not (await coordinator.transact(reads=[revocation_key])).records:
            puts |= _encode_audit_puts(credential, "revocation", attribution)
    await coordinator.write_catalog({} if credential.revoked else {key: 0}, puts)


def decode_credentials(records: Mapping[str, Record]) -> list[Credential]:
    return [
        msgspec.json.decode(record.value, type=Credential)
        for key, record in sorted(records.items(), key=lambda item: item[1].revision)
        if key.startswith(keys.CREDENTIALS)
    ]


def apply_revocations(listed: Iterable[Credential], revoked_ids: Iterable[str]) -> list[Credential]:
    """Return `listed` with a revoked record for each ID. A backup has only such records."""
    by_id = {credential.credential_id: credential for credential in listed}
    for key in sorted(revoked_ids):
        credential = by_id.get(key) or credentials.create_unlisted_credential(key)
        by_id[key] = msgspec.structs.replace(credential, revoked=True)
    return list(by_id.values())


async def list_credentials(
    coordinator: Coordinator, first_administrator: Credential | None = None
) -> list[Credential]:
    """A recovery by release 0.4.0 kept revocations without updating the credentials' records."""
    records = (await coordinator.transact(reads=[keys.CREDENTIALS, keys.REVOCATIONS])).records
    revoked_keys = (key for key in records if key.startswith(keys.REVOCATIONS))
    revoked_ids = [key.removeprefix(keys.REVOCATIONS) for key in revoked_keys]
    listed = filter(None, [first_administrator, *decode_credentials(records)])
    return apply_revocations(listed, revoked_ids)


async def record_credential(coordinator: Coordinator, caller: Credential) -> None:
    """List a caller whose token was signed offline, or whose record a disaster has lost."""
    key = keys.CREDENTIALS + caller.credential_id
    puts = {key: msgspec.json.encode(caller), _format_subject_key(caller): b""}
    await coordinator.transact(conditions={key: 0}, puts=puts)


async def _may_have_lost_records(coordinator: Coordinator) -> bool:
    """Return whether a restore or a recovery may have dropped credentials or members."""
    return keys.FIRST_VERSION in (await coordinator.transact(reads=[keys.FIRST_VERSION])).records


async def revoke_credential(
    coordinator: Coordinator,
    credential_id: str,
    caller: Credential,
    first_administrator: Credential | None = None,
    *,
    author: str | None = None,
    reason: str | None = None,
) -> Credential:
    """Revoke a listed credential, the caller's own, or any ID if the list may be incomplete."""
    key = keys.CREDENTIALS + validate_name(credential_id, "credential_id")
    if record := (await coordinator.transact(reads=[key])).records.get(key):
        credential = msgspec.json.decode(record.value, type=Credential)
    elif credential_id == caller.credential_id:
        credential = caller
    elif first_administrator and credential_id == first_administrator.credential_id:
        credential = first_administrator
    elif await _may_have_lost_records(coordinator):
        listed = [caller, *await list_credentials(coordinator, first_administrator)]
        credential = credentials.create_unlisted_credential(
            credentials.validate_unlisted_id(credential_id, listed)
        )
    else:
        raise NotFoundError(f"credential_id={credential_id!r} does not exist")
    revoked = msgspec.structs.replace(credential, revoked=True)
    puts = {key: msgspec.json.encode(revoked), keys.REVOCATIONS + credential_id: b"true"}
    if not credential.revoked:
        decision = Decision(
            kind="revocation",
            subject=credential_id,
            decision_id="revocation",
            description=f"the credential of {credential.role} {credential.subject}",
            author=author or caller.subject,
            reason=reason,
            created_at=time.time(),
        )
        puts |= encode_pending_decision(decision)
        puts |= _encode_audit_puts(credential, "revocation", Attribution(decision.author, reason))
    await coordinator.write_catalog({}, puts)
    # A node of release 0.5.0 ignores this change if it lacks an earlier one.
    if coordinator.catalog.feature_level < FEATURE_LEVEL_0_6:
        await coordinator.announce_changes((0, 0))
    return revoked


async def repeat_lost_revocations(coordinator: Coordinator) -> None:
    """Commit the revocations that this node has seen, but that the cluster has lost."""
    for credential_id in sorted(coordinator.catalog.lost_revoked_ids):
        unlisted = credentials.create_unlisted_credential(credential_id)
        await revoke_credential(
            coordinator, credential_id, unlisted, author=coordinator.peers.member.node_id
        )


async def revoke_scorer(coordinator: Coordinator, keyring: Keyring, node_id: str) -> None:
    """Revoke the credential of `node_id`, if it is or may have been a scoring-only member."""
    # No live majority is required: `node_id` may be a second voter that has never started.
    result = await coordinator.store.transact(reads=[keys.CATALOG])
    coordinator.catalog.apply_snapshot(result.records)
    member = coordinator.catalog.members.get(node_id)
    may_be_scorer = member.is_scoring_only if member else await _may_have_lost_records(coordinator)
    if may_be_scorer and not keyring.has_shared_signing_key:
        credential = derive_scorer_credential(keyring.public_key, node_id)
        await revoke_credential(
            coordinator, credential.credential_id, credential, author="remove-node"
        )


def check_scorer_is_not_revoked(catalog: Catalog, keyring: Keyring, member: Member) -> None:
    credential = derive_scorer_credential(keyring.public_key, member.node_id)
    if member.is_scoring_only and credential.credential_id in catalog.revoked_ids:
        raise ConflictError(
            f"node_id={member.node_id!r} was removed, which revoked its credential for good; "
            "choose another node_id"
        )
