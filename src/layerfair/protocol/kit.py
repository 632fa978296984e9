"""A kit: the directory with which a member or administrator reaches a deployment.

It holds `kit.json` (member ID and server URLs), `ca.pem` and the secret `credential`.
"""

import hashlib
import json
import os
import re
import secrets
import unicodedata
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from layerfair._support.files import create_directory, replace_file
from layerfair._support.paths import describe_missing_file
from layerfair.errors import ConfigurationError

MAX_MEMBER_COUNT = 5_000  # The first start enrolls all members in one metadata transaction.
FORMAT_VERSION = 1
MAX_MEMBER_ID_LENGTH = 64
ORIGIN_FILE_NAME = "origin"  # In an administrator kit: its first path, which a copy can follow.

_PLAIN_NAME = re.compile(r"[a-z0-9][a-z0-9_-]*")
_JOINERS = "\u200c\u200d"  # Not printable, but part of the spelling in Persian and Indic scripts.


@dataclass(frozen=True)
class Kit:
    directory: Path
    member_id: str | None
    """None for the administrator kit."""
    server_urls: tuple[str, ...]
    ca_path: Path
    credential: str = field(repr=False)
    member_index: int | None = None
    """Index in the member list, with which members spread evenly over the servers."""
    trust_system_certificates: bool = False
    """Also trust the operating system's CAs, for a reverse proxy with a public certificate."""
    credential_name: str | None = None
    """Set in the kits of `layerfair credential add`, which belong to no deployment directory."""


def generate_credential() -> str:
    # The prefix makes a leaked credential searchable, and keeps it from starting with a dash.
    return f"lf_{secrets.token_urlsafe(32)}"


def hash_credential(credential: str) -> str:
    """Return the SHA-256 hex digest. A credential has 256 random bits, so it needs no salt."""
    return hashlib.sha256(credential.encode(errors="surrogatepass")).hexdigest()


def is_same_certificate(first_pem: bytes, second_pem: bytes) -> bool:
    """Compare the first certificates of two PEM files. A kit's may have a proxy's CA appended.

    Line endings are ignored, because a transfer in text mode changes them.
    """
    first, second = (pem.partition(b"-----END")[0].split() for pem in (first_pem, second_pem))
    return first == second


def has_valid_address(url: str) -> bool:
    """Return whether a connection can be attempted to the host and port of `url`."""
    try:
        parts = urlsplit(url)
        host = (parts.hostname or "").encode("idna")
        return parts.port != 0 and re.fullmatch(rb"[!-~]+", host) is not None
    except ValueError:
        return False


def is_server_url(url: object) -> bool:
    is_https = isinstance(url, str) and re.fullmatch(r"https://[^\s@/]+(/[!-~]*)?", url)
    return bool(is_https) and has_valid_address(str(url))


def validate_member_id(member_id: str) -> str:
    """Return `member_id` in Unicode normal form C, or raise ConfigurationError."""
    normalized = unicodedata.normalize("NFC", member_id)
    if not 1 <= len(normalized) <= MAX_MEMBER_ID_LENGTH:
        raise ConfigurationError(
            f"member ID {normalized[:100]!r} has {len(normalized)} characters; "
            f"expected 1 to {MAX_MEMBER_ID_LENGTH}"
        )
    for character in normalized:
        if not character.isprintable() and character not in _JOINERS:
            raise ConfigurationError(
                f"member ID {normalized!r} contains the unprintable U+{ord(character):04X}"
            )
    if normalized != normalized.strip():
        raise ConfigurationError(f"member ID {normalized!r} starts or ends with a space")
    return normalized


def check_distinct_ids(new_ids: Iterable[str], existing_ids: Iterable[str] = ()) -> None:
    """Raise ConfigurationError if a new ID differs only in case from any other ID."""
    spellings = {member_id.casefold(): member_id for member_id in existing_ids}
    for member_id in new_ids:
        if (other_id := spellings.setdefault(member_id.casefold(), member_id)) != member_id:
            raise ConfigurationError(
                f"member ID {member_id!r} differs from {other_id!r} only in case; use one "
                "spelling for one member, and clearly different IDs for two"
            )


def derive_directory_name(member_id: str) -> str:
    """Return a portable file name that is unique to `member_id`, also where case is ignored."""
    if _PLAIN_NAME.fullmatch(member_id):
        return member_id
    letters = unicodedata.normalize("NFKD", member_id).encode("ascii", "ignore").decode().lower()
    stem = "-".join(re.findall(r"[a-z0-9]+", letters))[:MAX_MEMBER_ID_LENGTH] or "member"
    # A plain name has no dot, so the two forms cannot collide.
    return f"{stem}.{hashlib.sha256(member_id.encode()).hexdigest()[:12]}"


def write_kit(
    directory: Path,
    member_id: str | None,
    server_urls: Sequence[str],
    ca_certificate: bytes,
    credential: str,
    member_index: int | None = None,
    credential_name: str | None = None,
    *,
    trust_system_certificates: bool = False,
    is_durable: bool = False,
) -> Kit:
    """Create or replace the kit in `directory`. `ca_certificate` is in PEM format.

    An existing kit keeps `trust_system_certificates` and appended certificates, and its files are
    replaced durably. New files are synced only if `is_durable`; other callers sync them in bulk.
    """
    if is_durable:
        create_directory(directory)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    settings = {
        "format_version": FORMAT_VERSION,
        "member_id": member_id,
        "member_index": member_index,
        "server_urls": list(server_urls),
    }
    if credential_name:
        settings["credential_name"] = credential_name
    with suppress(ConfigurationError):
        if (directory / "kit.json").exists():
            existing = load_kit(directory)
            trust_system_certificates |= existing.trust_system_certificates
            if is_same_certificate(certificates := existing.ca_path.read_bytes(), ca_certificate):
                ca_certificate = max(certificates, ca_certificate, key=len)
    if trust_system_certificates:
        settings["trust_system_certificates"] = True
    for name, content, mode in (
        ("ca.pem", ca_certificate, 0o644),
        ("credential", f"{credential}\n".encode(), 0o600),
        ("kit.json", _encode_settings(settings), 0o644),
    ):
        path = directory / name
        if not (is_durable or path.exists()):
            temporary_path = directory / f".{name}.{os.getpid()}"
            temporary_path.touch(mode)
            temporary_path.write_bytes(content)
            temporary_path.replace(path)
        elif not path.exists() or path.read_bytes() != content:
            replace_file(path, content, mode)
    return load_kit(directory)


def write_kit_urls(kit: Kit, server_urls: Sequence[str]) -> None:
    """Replace the URLs of an existing kit durably, and change nothing else."""
    if tuple(server_urls) != kit.server_urls:
        path = kit.directory / "kit.json"
        settings = json.loads(path.read_bytes()) | {"server_urls": list(server_urls)}
        replace_file(path, _encode_settings(settings), 0o644)


def _encode_settings(settings: object) -> bytes:
    return (json.dumps(settings, indent=2, ensure_ascii=False) + "\n").encode()


def load_kit(directory: str | os.PathLike[str]) -> Kit:
    directory = Path(directory).expanduser().absolute()
    for name in ("kit.json", "ca.pem", "credential"):
        if not (directory / name).is_file():
            problem = describe_missing_file(directory, name)
            raise ConfigurationError(f"{directory} is not a kit directory: {problem}")
    settings_path = directory / "kit.json"
    try:
        settings = json.loads(settings_path.read_bytes())
        credential = (directory / "credential").read_text(encoding="utf-8-sig").strip()
    except json.JSONDecodeError as error:
        raise ConfigurationError(f"{settings_path} is not valid JSON: {error}") from error
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read the kit in {directory}: {error}") from error
    format_version = settings.get("format_version") if isinstance(settings, dict) else None
    if format_version != FORMAT_VERSION:
        raise ConfigurationError(
            f"{settings_path} has format_version {format_version!r}; expected {FORMAT_VERSION}"
        )
    urls = settings.get("server_urls")
    if not (urls and isinstance(urls, list) and all(map(is_server_url, urls))):
        raise ConfigurationError(
            f"{settings_path} has server_urls {urls!r}; expected a list of https:// URLs "
            "with valid hosts and ports"
        )
    if not re.fullmatch(r"[!-~]+", credential):
        raise ConfigurationError(f"{directory / 'credential'} must hold one line of ASCII text")
    server_urls = tuple(url.rstrip("/") for url in urls)
    member_id, member_index = settings.get("member_id"), settings.get("member_index")
    if not isinstance(member_index, int | None):
        raise ConfigurationError(
            f"{settings_path} has member_index {member_index!r}; expected an integer or null"
        )
    if not isinstance(trusts_system := settings.get("trust_system_certificates", False), bool):
        raise ConfigurationError(
            f"{settings_path} has trust_system_certificates {trusts_system!r}; "
            "expected true or false"
        )
    ca_path, credential_name = directory / "ca.pem", settings.get("credential_name")
    return Kit(
        directory,
        member_id,
        server_urls,
        ca_path,
        credential,
        member_index,
        trusts_system,
        credential_name,
    )
