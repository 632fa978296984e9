"""Choose a restored deployment's credentials, so that nothing revoked returns.

Only the final list of the deployment that served last is certain. Without it, a restore fails
closed: it replaces the named credentials, and suspends the members.
"""

from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass, field, replace

from layerfair._support.serialization import decode_json
from layerfair.admin.access import ACCESS_LIST_FILE_NAME, is_outdated
from layerfair.admin.kit_record import read_record
from layerfair.backup.access_list import AccessList, ModelAccess
from layerfair.backup.seal_order import SealResult
from layerfair.errors import ConfigurationError
from layerfair.protocol.credentials import INITIAL_CREDENTIAL_NAME
from layerfair.protocol.kit import Kit, generate_credential, hash_credential
from layerfair.rounds.credentials import NamedCredential


@dataclass(frozen=True)
class RestoredAccess:
    access_list: AccessList
    is_final: bool
    kit_credential_name: str
    """The credential of the new administrator kit."""
    secrets: Mapping[str, str] = field(repr=False)
    """By name: that credential, and those that are replaced."""
    removed_holders: tuple[str, ...]
    """Those who have access according to the latest list, but whose revocation is recorded."""
    unlisted_member_ids: tuple[str, ...]
    """The backup's members that the latest list lacks, although no erasure of them is known."""
    omitted_member_ids: tuple[str, ...]
    """The new members whose ID has an unfinished erasure in the backup."""


def read_saved_list(kit: Kit) -> AccessList:
    if not (path := kit.directory / ACCESS_LIST_FILE_NAME).exists():
        return AccessList(1, 0, 0, ())
    try:
        return decode_json(AccessList, path.read_bytes(), is_partial=True)
    except ValueError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from None


def _choose_kit_credential_name(access_list: AccessList, kit: Kit, is_final: bool) -> str:
    """Return the name of the kit's credential if it is valid, and else one that nobody holds."""
    roles = {credential.name: credential.role for credential in access_list.credentials}
    for credential in access_list.credentials:
        is_own = credential.credential_hash == hash_credential(kit.credential)
        if is_own and credential.role == "administrator":
            return credential.name
    if not is_final and roles.get(INITIAL_CREDENTIAL_NAME, "administrator") == "administrator":
        return INITIAL_CREDENTIAL_NAME
    return f"restore-{hash_credential(generate_credential())[:8]}"


def _merge_models(
    backup_list: AccessList, lists: Collection[AccessList]
) -> tuple[ModelAccess, ...]:
    """Take each model from the latest list that has it. Any list's retirement is final."""
    added_times = {model.name: model.added_at for model in backup_list.models}
    models = [
        model
        for item in sorted(lists, key=lambda item: item.order)
        for model in item.models
        if model.added_at in (None, added_times.get(model.name, model.added_at))
    ]
    retired_names = {model.name for model in models if model.is_retired}
    latest = {model.name: model for model in models}
    return tuple(replace(item, is_retired=name in retired_names) for name, item in latest.items())


def choose_access(
    kit: Kit,
    backup_list: AccessList,
    seal_results: Collection[SealResult],
    erasing_ids: Set[str] = frozenset(),
) -> RestoredAccess:
    """Take the latest list of the backup, the kit and the sealed servers, less all revocations.

    `erasing_ids` are those of the backup's unfinished erasures, which would erase a new member too.
    """
    record = read_record(kit)
    sealed_lists = [result.access_list for result in seal_results if result.access_list]
    saved = read_saved_list(kit)
    for other in (*sealed_lists, backup_list):
        if (
            saved.models
            and saved.order > other.order
            and is_outdated(kit, saved.order, other.order)
        ):
            saved = replace(saved, published_version=other.published_version)
    lists = [*sealed_lists, backup_list, saved]
    latest = max(lists, key=lambda access_list: access_list.order)
    # Several deployments that served until now have diverged, and a recorded restore may have run.
    final_lists = {r.deployment_id: r.access_list for r in seal_results if r.is_final}
    is_final = list(final_lists.values()) == [latest]
    is_final = is_final and latest.published_version >= record.highest_version
    latest = replace(
        latest,
        format_version=1,
        credentials=latest.credentials or backup_list.credentials,
        erased_hashes=frozenset().union(*(access_list.erased_hashes for access_list in lists)),
        pseudonyms={key: value for item in lists for key, value in item.pseudonyms.items()},
        models=_merge_models(backup_list, lists),
    )
    remaining = latest.revoke_hashes(
        record.revoked_hashes.union(
            backup_list.list_valid_hashes() - latest.list_valid_hashes(),
            *(access_list.list_revoked_hashes() for access_list in lists),
        )
    )
    removed_holders = tuple(sorted(latest.list_holders() - remaining.list_holders()))
    listed_ids = {member.member_id for member in latest.members}
    unlisted_ids = [
        member.member_id
        for member in backup_list.members
        if member.member_id not in listed_ids and member.credential_hash not in latest.erased_hashes
    ]
    remaining = remaining.omit_members(omitted_ids := listed_ids & erasing_ids)
    credentials = {credential.name: credential for credential in remaining.credentials}
    kit_name = _choose_kit_credential_name(remaining, kit, is_final)
    if is_final:
        secrets = {kit_name: kit.credential if kit_name in credentials else generate_credential()}
    else:
        secrets = {name: generate_credential() for name in (*credentials, kit_name)}
    for name, secret in secrets.items():
        role = credentials[name].role if name in credentials else "administrator"
        credentials[name] = NamedCredential(name, role, hash_credential(secret))
    access_list = replace(remaining, credentials=tuple(credentials.values()))
    return RestoredAccess(
        access_list,
        is_final,
        kit_name,
        secrets,
        removed_holders,
        tuple(unlisted_ids),
        tuple(sorted(omitted_ids)),
    )
