"""The certificate revocation list that etcd and the server read at each handshake."""

import errno
from collections.abc import Set
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair._support.files import replace_file
from layerfair.tls.certificates import AUTHORITY_VALIDITY_DAYS


@lru_cache(maxsize=1)
def _parse_serials(content: bytes) -> frozenset[int]:
    return frozenset(entry.serial_number for entry in x509.load_der_x509_crl(content))


def read_revocation_list(path: Path) -> frozenset[int]:
    """Return nothing if the list is missing or unreadable. The server then writes it again."""
    try:
        return _parse_serials(path.read_bytes())
    except (OSError, ValueError, x509.InvalidVersion):
        return frozenset()


def extend_revocation_list(path: Path, serials: Set[int]) -> None:
    """Add `serials` to the list at `path`. It is written only if it is unreadable or changes.

    etcd trusts this local file and does not verify its signature. Servers do not hold the
    authority's key, so a temporary key signs it.
    """
    try:
        listed = _parse_serials(path.read_bytes())
    except OSError as error:
        if error.errno not in (errno.ENOENT, *DAMAGE_ERRORS):
            raise
    except (ValueError, x509.InvalidVersion):
        pass
    else:
        if serials <= listed:
            return
        serials = serials | listed
    now = datetime.now(UTC)
    builder = (
        x509.CertificateRevocationListBuilder()
        .issuer_name(x509.Name.from_rfc4514_string("CN=layerfair"))
        .last_update(now)
        .next_update(now + timedelta(days=AUTHORITY_VALIDITY_DAYS))
    )
    for serial in sorted(serials):
        entry = x509.RevokedCertificateBuilder().serial_number(serial).revocation_date(now)
        builder = builder.add_revoked_certificate(entry.build())
    revocation_list = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    replace_file(path, revocation_list.public_bytes(serialization.Encoding.DER))
