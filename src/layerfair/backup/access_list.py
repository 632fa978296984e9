"""Who has access to a deployment at one moment."""

import time
from collections.abc import Mapping, Set
from dataclasses import dataclass, field, replace
from typing import Literal

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import get_entry_count
from layerfair.admin_actions.credentials import RETIRED_RANGE
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.credentials import (
    NamedCredential,
    encode_credentials,
    encode_retired_hashes,
    list_named_credentials,
    list_retired_hashes,
)
from layerfair.rounds.erasures import (
    ERASED_HASH_RANGE,
    encode_erased_hashes,
    get_pseudonyms,
    list_erased_hashes,
)
from layerfair.rounds.members import list_member_records
from layerfair.rounds.models import MODEL_RANGE, list_model_records
from layerfair.rounds.records import Member, Published, get_record, list_records

ACCESS_RANGES = (
    keys.PUBLISHED,
    keys.AUDIT_COUNT,
    keys.build_range(keys.MEMBERS),
    keys.build_range(keys.NAMED_CREDENTIALS),
    RETIRED_RANGE,
    ERASED_HASH_RANGE,
    MODEL_RANGE,
)


@dataclass(frozen=True)
class ModelAccess:
    """Who may train a named model. `member_ids=None` stands for all members."""

    name: str
    is_retired: bool
    member_ids: tuple[str, ...] | None
    added_at: float | None = None
    """A restore can free a name for another model. None in the lists of 0.5.0."""


def list_model_access(snapshot: Snapshot) -> tuple[ModelAccess, ...]:
    records = list_model_records(snapshot)
    return tuple(
        ModelAccess(item.name, not item.is_active, item.member_ids, item.added_at)
        for item in records
    )


@dataclass(frozen=True)
class AccessList:
    """The administrator kit holds a copy."""

    format_version: Literal[1, 2]
    published_version: int
    audit_entry_count: int
    members: tuple[Member, ...]
    credentials: tuple[NamedCredential, ...] = ()
    """Empty in the lists of 0.2."""
    retired_hashes: frozenset[str] = frozenset()
    erased_hashes: frozenset[str] = frozenset()
    models: tuple[ModelAccess, ...] = ()
    pseudonyms: Mapping[str, str] = field(default_factory=dict)
    """By erased hash."""

    @property
    def order(self) -> tuple[int, int]:
        """Versions increase across restores, and audit entries order the changes within one."""
        return self.published_version, self.audit_entry_count

    def list_valid_hashes(self) -> set[str]:
        members = (member for member in self.members if member.revoked_at is None)
        return {member.credential_hash for member in members} | {
            credential.credential_hash for credential in self.credentials
        }

    def list_revoked_hashes(self) -> frozenset[str]:
        members = (member for member in self.members if member.revoked_at is not None)
        return self.retired_hashes.union(self.erased_hashes, (m.credential_hash for m in members))

    def revoke_hashes(self, hashes: frozenset[str]) -> "AccessList":
        members = tuple(
            replace(member, revoked_at=time.time())
            if member.revoked_at is None and member.credential_hash in hashes
            else member
            for member in self.members
        )
        credentials = tuple(item for item in self.credentials if item.credential_hash not in hashes)
        hashes |= self.retired_hashes
        return replace(self, members=members, credentials=credentials, retired_hashes=hashes)

    def omit_members(self, member_ids: Set[str]) -> "AccessList":
        """Delete the members from this list and from every model, and retire their credentials."""

        def omit_from_model(model: ModelAccess) -> ModelAccess:
            kept = model.member_ids and tuple(k for k in model.member_ids if k not in member_ids)
            return replace(model, member_ids=kept)

        hashes = (m.credential_hash for m in self.members if m.member_id in member_ids)
        return replace(
            self,
            members=tuple(m for m in self.members if m.member_id not in member_ids),
            retired_hashes=self.retired_hashes.union(hashes),
            models=tuple(map(omit_from_model, self.models)),
        )

    def list_holders(self) -> set[str]:
        """Describe everyone who has access."""
        members = (member for member in self.members if member.revoked_at is None)
        return {
            *(f"member {member.member_id!r}" for member in members),
            *(f"credential {credential.name!r}" for credential in self.credentials),
        }

    def encode_records(self) -> dict[str, bytes]:
        values = encode_credentials(*self.credentials) | encode_retired_hashes(*self.retired_hashes)
        values |= encode_erased_hashes(self.erased_hashes, self.pseudonyms)
        for member in self.members:
            values[keys.build_key(keys.MEMBERS, member.member_id)] = encode_json(member)
            if member.revoked_at is None:
                values |= list_member_records(member)
        return values


def get_access_list(snapshot: Snapshot) -> AccessList:
    """`snapshot` must include `ACCESS_RANGES`."""
    return AccessList(
        1,
        get_record(snapshot, keys.PUBLISHED, Published).version,
        get_entry_count(snapshot),
        tuple(list_records(snapshot, keys.MEMBERS, Member)),
        tuple(list_named_credentials(snapshot)),
        frozenset(list_retired_hashes(snapshot)),
        list_erased_hashes(snapshot),
        list_model_access(snapshot),
        get_pseudonyms(snapshot),
    )
