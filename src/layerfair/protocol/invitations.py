"""An invitation: the file with which a member creates its own kit, once."""

import json
import os
import ssl
from dataclasses import asdict, dataclass, field
from pathlib import Path

from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import is_server_url, validate_member_id

FORMAT_VERSION = 1
DEFAULT_VALIDITY_SECONDS = 7 * 86_400
MAX_VALIDITY_SECONDS = 90 * 86_400
REDEMPTION_PATH = "/v1/invitation"
_FINGERPRINT_DIGITS = 20


@dataclass(frozen=True)
class Invitation:
    member_id: str
    member_index: int
    server_urls: list[str]
    ca_certificate: str
    trust_system_certificates: bool
    secret: str = field(repr=False)

    def encode(self) -> bytes:
        document = {"layerfair_invitation": FORMAT_VERSION} | asdict(self)
        return (json.dumps(document, indent=2) + "\n").encode()


def load_invitation(path: str | os.PathLike[str]) -> Invitation:
    try:
        document = json.loads(Path(path).expanduser().read_bytes())
        if not isinstance(document, dict) or "layerfair_invitation" not in document:
            raise ValueError("`layerfair member invite` did not write it")
        if (version := document.pop("layerfair_invitation")) != FORMAT_VERSION:
            raise ValueError(f"its format is {version!r}, which needs a newer layerfair")
        invitation = Invitation(**document)
        validate_member_id(invitation.member_id)
        if not (invitation.server_urls and all(map(is_server_url, invitation.server_urls))):
            raise ValueError(f"server_urls is {invitation.server_urls!r}; expected https:// URLs")
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(
            cadata=invitation.ca_certificate
        )
    except (OSError, TypeError, ValueError) as error:
        raise ConfigurationError(f"{path} is not an intact invitation: {error}") from None
    return invitation


def format_fingerprint(credential_hash: str) -> str:
    """Return the start of the hash, for the member and the operator to compare."""
    return "-".join(credential_hash[i : i + 4] for i in range(0, _FINGERPRINT_DIGITS, 4))
