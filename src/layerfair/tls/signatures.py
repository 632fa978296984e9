"""Messages that the operator signs with the authority's key, for servers without credentials."""

from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from layerfair.tls.certificates import Authority

_ALGORITHM = ec.ECDSA(hashes.SHA256())


def sign_message(authority: Authority, message: bytes) -> str:
    """Return the signature in hexadecimal. `message` must start with its purpose."""
    return authority.private_key.sign(message, _ALGORITHM).hex()


def is_signed_by_authority(ca_path: Path, message: bytes, signature: str) -> bool:
    for certificate in x509.load_pem_x509_certificates(ca_path.read_bytes()):
        if isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
            try:
                key.verify(bytes.fromhex(signature), message, _ALGORITHM)
            except (InvalidSignature, ValueError):
                continue
            return True
    return False
