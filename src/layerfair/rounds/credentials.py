"""The stored credentials of administrators, auditors and metrics collectors."""

from dataclasses import dataclass
from operator import attrgetter

from layerfair._support.serialization import encode_json
from layerfair.metadata import Snapshot
from layerfair.protocol.credentials import INITIAL_CREDENTIAL_NAME, CredentialRole
from layerfair.rounds import keys
from layerfair.rounds.records import list_records


@dataclass(frozen=True)
class NamedCredential:
    name: str
    role: CredentialRole
    credential_hash: str

    @property
    def key(self) -> str:
        return keys.build_key(keys.NAMED_CREDENTIALS, self.credential_hash)


def create_initial_credential(credential_hash: str) -> NamedCredential:
    return NamedCredential(INITIAL_CREDENTIAL_NAME, "administrator", credential_hash)


def encode_credentials(*credentials: NamedCredential) -> dict[str, bytes]:
    return {credential.key: encode_json(credential) for credential in credentials}


def encode_retired_hashes(*credential_hashes: str) -> dict[str, bytes]:
    """Return the records that keep a delayed request from making these credentials valid again."""
    return {keys.build_key(keys.RETIRED_HASHES, digest): b"" for digest in credential_hashes}


def list_retired_hashes(snapshot: Snapshot) -> set[str]:
    return {keys.parse_last_part(entry.key) for entry in snapshot.list(keys.RETIRED_HASHES)}


def list_named_credentials(snapshot: Snapshot) -> list[NamedCredential]:
    credentials = list_records(snapshot, keys.NAMED_CREDENTIALS, NamedCredential)
    return sorted(credentials, key=attrgetter("name"))
