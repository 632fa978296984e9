"""The deployment's certificate authority and the server certificates that it signs."""

import asyncio
import ipaddress
import logging
import secrets
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NoReturn

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from layerfair._support.files import replace_file
from layerfair.errors import ConfigurationError

AUTHORITY_VALIDITY_DAYS = 30 * 365
LOOPBACK_NAMES = ("localhost", "127.0.0.1", "::1")
SERVER_VALIDITY_DAYS = 825  # The longest that macOS and iOS accept from a private CA.
CLOCK_SKEW_ALLOWANCE = timedelta(days=7)
EXPIRY_WARNING_PERIOD = timedelta(days=60)
EXPIRY_CHECK_INTERVAL_SECONDS = 6 * 3600

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey

    @property
    def certificate_pem(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)


def _encode_private_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: int, is_authority: bool
) -> x509.CertificateBuilder:
    start_time = datetime.now(UTC) - CLOCK_SKEW_ALLOWANCE
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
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
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(start_time)
        .not_valid_after(start_time + timedelta(days=validity_days))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), True)
        .add_extension(key_usage, True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
    )


def create_authority(directory: Path) -> Authority:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _build_name(f"layerfair CA {secrets.token_hex(4)}")
    builder = _build_certificate(name, key, AUTHORITY_VALIDITY_DAYS, is_authority=True)
    authority = Authority(builder.issuer_name(name).sign(key, hashes.SHA256()), key)
    replace_file(directory / "ca-key.pem", _encode_private_key(key))
    replace_file(directory / "ca.pem", authority.certificate_pem, 0o644)
    return authority


def load_authority(directory: Path) -> Authority:
    try:
        certificate = x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes())
        key = serialization.load_pem_private_key((directory / "ca-key.pem").read_bytes(), None)
    except (OSError, ValueError) as error:
        raise ConfigurationError(
            f"cannot load the certificate authority from {directory}: {error}"
        ) from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ConfigurationError(f"{directory / 'ca-key.pem'} is not an elliptic-curve key")
    return Authority(certificate, key)


def _build_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def issue_identity(authority: Authority, host: str) -> bytes:
    """Return a new certificate for `host` followed by its private key, in PEM format."""
    key = ec.generate_private_key(ec.SECP256R1())
    hosts = dict.fromkeys([host, *LOOPBACK_NAMES])
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    issuer_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(
        authority.private_key.public_key()
    )
    certificate = (
        _build_certificate(_build_name(host[:64]), key, SERVER_VALIDITY_DAYS, is_authority=False)
        .issuer_name(authority.certificate.subject)
        .add_extension(x509.SubjectAlternativeName(map(_build_alternative_name, hosts)), False)
        .add_extension(x509.ExtendedKeyUsage(usages), False)
        .add_extension(issuer_key_id, False)
        .sign(authority.private_key, hashes.SHA256())
    )
    return certificate.public_bytes(serialization.Encoding.PEM) + _encode_private_key(key)


def read_serial(identity_path: Path) -> int:
    return x509.load_pem_x509_certificate(identity_path.read_bytes()).serial_number


def read_expiry_time(identity_path: Path) -> datetime:
    return x509.load_pem_x509_certificate(identity_path.read_bytes()).not_valid_after_utc


async def warn_before_expiry(identity_path: Path) -> NoReturn:
    while True:
        with suppress(OSError, ValueError):  # The file is being replaced.
            expiry_time = read_expiry_time(identity_path)
            if expiry_time - datetime.now(UTC) < EXPIRY_WARNING_PERIOD:
                logger.warning(
                    "%s expires on %s; run `layerfair cluster renew-certificates`",
                    identity_path,
                    expiry_time.date(),
                )
        await asyncio.sleep(EXPIRY_CHECK_INTERVAL_SECONDS)


def describe_expiry(expiry_time: datetime) -> str | None:
    if expiry_time >= datetime.now(UTC):
        return None
    return f"expired on {expiry_time:%Y-%m-%d}; run `layerfair cluster renew-certificates`"


def check_certificate(
    identity_path: Path, ca_path: Path, host: str, revoked_serials: Collection[int] = ()
) -> None:
    """Raise ConfigurationError if members and servers would refuse the certificate for `host`."""
    try:
        certificate = x509.load_pem_x509_certificate(identity_path.read_bytes())
        authorities = x509.load_pem_x509_certificates(ca_path.read_bytes())
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (OSError, ValueError, x509.ExtensionNotFound) as error:
        raise ConfigurationError(f"cannot load {identity_path} and {ca_path}: {error}") from error
    if not any(_is_issued_by(certificate, authority) for authority in authorities):
        problem = f"was not issued by {ca_path}, so it belongs to another deployment"
    elif str(_build_alternative_name(host).value).lower() not in (
        hosts := [str(name.value).lower() for name in names]
    ):
        problem = f"is for {hosts[0]}, and this server's host is {host}"
    elif certificate.serial_number in revoked_serials:
        problem = "is revoked: it is that of a machine from before a replacement, move or restore"
    else:
        problem = describe_expiry(certificate.not_valid_after_utc) or ""
    if problem:
        raise ConfigurationError(f"{identity_path} {problem}")


def _is_issued_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True
