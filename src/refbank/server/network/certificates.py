"""The cluster's certificate authority and its node certificates (ECDSA P-256, PEM)."""

from __future__ import annotations

import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from refbank.errors import InvalidInputError
from refbank.system.files import write_file_atomically

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
NODE_LIFETIME = timedelta(days=10 * 365)
_MAX_CLOCK_SKEW = timedelta(days=1)
# etcd's JSON gateway dials its own member, and etcd checks a peer's source address against the
# peer's certificate; on one machine, both are a loopback address.
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


@dataclass(frozen=True, repr=False)
class KeyPair:
    certificate: bytes
    private_key: bytes


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    subject: x509.Name,
    public_key: CertificatePublicKeyTypes,
    lifetime: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _MAX_CLOCK_SKEW)
        .not_valid_after(now + lifetime)
        .add_extension(constraints, critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _encode_key_pair(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> KeyPair:
    encoding = serialization.Encoding.PEM
    return KeyPair(
        certificate.public_bytes(encoding),
        key.private_bytes(
            encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        ),
    )


def create_authority() -> KeyPair:
    key, name = ec.generate_private_key(ec.SECP256R1()), _create_name("refbank cluster authority")
    builder = _create_builder(
        name, key.public_key(), AUTHORITY_LIFETIME, is_authority=True
    ).issuer_name(name)
    return _encode_key_pair(builder.sign(key, hashes.SHA256()), key)


def read_certificates(path: Path) -> set[x509.Certificate]:
    try:
        return set(x509.load_pem_x509_certificates(path.read_bytes()))
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot load ca_certificate={path}: {error}") from error


def is_matching_pair(pair: KeyPair) -> bool:
    """Return whether `pair.private_key` is the key of `pair.certificate`."""
    try:
        key = serialization.load_pem_private_key(pair.private_key, password=None)
        return x509.load_pem_x509_certificate(pair.certificate).public_key() == key.public_key()
    except (ValueError, TypeError):
        return False


def _sign_node_certificate(
    authority: KeyPair,
    subject: x509.Name,
    public_key: CertificatePublicKeyTypes,
    names: Iterable[x509.GeneralName],
    lifetime: timedelta,
) -> x509.Certificate:
    authority_key = serialization.load_pem_private_key(authority.private_key, password=None)
    assert isinstance(authority_key, ec.EllipticCurvePrivateKey)
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    builder = (
        _create_builder(subject, public_key, lifetime, is_authority=False)
        .issuer_name(x509.load_pem_x509_certificate(authority.certificate).subject)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
        .add_extension(authority_id, critical=False)
    )
    return builder.sign(authority_key, hashes.SHA256())


def issue_node_certificate(authority: KeyPair, node_id: str, hosts: Iterable[str]) -> KeyPair:
    """Return a certificate for `hosts` and loopback, valid for TLS servers and TLS clients."""
    key = ec.generate_private_key(ec.SECP256R1())
    names = map(_create_alternative_name, dict.fromkeys([*hosts, *_LOOPBACK_HOSTS]))
    certificate = _sign_node_certificate(
        authority, _create_name(node_id), key.public_key(), names, NODE_LIFETIME
    )
    return _encode_key_pair(certificate, key)


def renew_node_certificate(
    authority: KeyPair, path: Path, lifetime: timedelta = NODE_LIFETIME
) -> datetime:
    """Extend the certificate in `path`, and return its new expiry.

    The key stays, because a running etcd member rereads both files for each connection.
    """
    try:
        old = x509.load_pem_x509_certificate(path.read_bytes())
        old.verify_directly_issued_by(x509.load_pem_x509_certificate(authority.certificate))
    except (ValueError, TypeError, InvalidSignature) as error:
        raise InvalidInputError(f"{path} was not issued by this cluster's authority") from error
    names = old.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    renewed = _sign_node_certificate(authority, old.subject, old.public_key(), names, lifetime)
    write_file_atomically(path, renewed.public_bytes(serialization.Encoding.PEM))
    return renewed.not_valid_after_utc
