"""The administrator's actions that add a named model, choose its members and retire it."""

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.admin_actions.enrollment import REMOVAL_RANGES, remove_from_rounds
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.aborts import has_uncommitted_updates
from layerfair.rounds.models import (
    MODEL_RANGE,
    ModelRecord,
    get_model_record,
    get_record_key,
    list_model_names,
    scope_ranges,
    scope_transaction,
    select_model,
)
from layerfair.rounds.records import (
    Member,
    OpenRound,
    Published,
    RetainedVersion,
    find_record,
    get_record,
    get_revisions,
    list_records,
)
from layerfair.rounds.releases.records import Release, get_releases, list_retained_releases
from layerfair.storage.catalog import Intent

MAX_ACTIVE_MODEL_COUNT = 16
# Each server keeps an index of every model's archive, and each release of storage reads all models.
MAX_MODEL_NAME_COUNT = 100
_MEMBER_RANGE = keys.build_range(keys.MEMBERS)
_RETIREMENT_KEYS = (keys.OPEN_ROUND, keys.PUBLISHED, keys.COMMITTED, keys.RELEASES)
ADDITION_RANGES = (MODEL_RANGE, _MEMBER_RANGE)


@dataclass(frozen=True)
class StoredAddition:
    """A new model whose objects `intent` has made durable."""

    values: Mapping[str, bytes]
    """By the model's own keys."""
    intent: Intent
    details: dict[str, Any]
    other_names: Sequence[str]
    """The active models beside which it was found to fit."""
    enrollments: Mapping[str, float]
    """The result of `list_enrollments` for the members whose stored updates were copied."""


def list_enrollments(snapshot: Snapshot) -> dict[str, float]:
    """Return `enrolled_at` by member that is not revoked. A second enrollment changes it."""
    members = list_records(snapshot, keys.MEMBERS, Member)
    return {member.member_id: member.enrolled_at for member in members if member.revoked_at is None}


def _list_member_ids(snapshot: Snapshot) -> set[str]:
    return {member.member_id for member in list_records(snapshot, keys.MEMBERS, Member)}


def _check_member_ids(snapshot: Snapshot, member_ids: Sequence[str] | None) -> None:
    if unknown_ids := set(member_ids or ()) - _list_member_ids(snapshot):
        raise RequestError("not_found", f"there is no member {min(unknown_ids)!r}")


def check_addition(snapshot: Snapshot, record: ModelRecord) -> None:
    """Raise RequestError unless `record` can be added to a snapshot of `ADDITION_RANGES`."""
    names, active_names = list_model_names(snapshot), list_model_names(snapshot, False)
    if record.name in active_names:
        raise RequestError("conflict", f"a model named {record.name!r} exists")
    if record.name in names:
        raise RequestError(
            "conflict",
            f"the name {record.name!r} belongs to a retired model, whose versions members may "
            "hold; choose another name",
        )
    if len(active_names) >= MAX_ACTIVE_MODEL_COUNT or len(names) >= MAX_MODEL_NAME_COUNT:
        raise RequestError(
            "conflict",
            f"the deployment has {len(active_names)} active models and {len(names)} in all; the "
            f"limits are {MAX_ACTIVE_MODEL_COUNT} and {MAX_MODEL_NAME_COUNT}",
        )
    if record.champion_name not in (None, *active_names):
        raise RequestError("not_found", f"there is no active model named {record.champion_name!r}")
    _check_member_ids(snapshot, record.member_ids)


def refuse_addition(arguments: object, error: Exception) -> Action:
    def plan_change(snapshot: Snapshot) -> Change:
        raise error

    return Action("model.add", arguments, [], plan_change)


def add_model(arguments: object, record: ModelRecord, addition: StoredAddition) -> Action:
    def plan_change(snapshot: Snapshot) -> Change:
        check_addition(snapshot, record)
        if addition.other_names != list_model_names(snapshot, False):
            raise UnavailableError("another model was added or retired meanwhile")
        if not addition.enrollments.items() <= list_enrollments(snapshot).items():
            raise UnavailableError("a member was revoked while its stored update was being copied")
        if not snapshot.get(addition.intent.keys[0]):
            raise UnavailableError("storing the model took too long and was aborted")
        puts = {get_record_key(record.name): encode_json(record), **addition.values}
        transaction = scope_transaction(record.name, Transaction(puts=puts))
        details = {"model": record.name, **addition.details}
        return Change(addition.intent.extend(transaction), details)

    ranges = (*ADDITION_RANGES, addition.intent.keys[0])
    return Action("model.add", arguments, ranges, plan_change)


def _get_named_record(snapshot: Snapshot, model_name: str, refusal: str) -> ModelRecord:
    if model_name == DEFAULT_MODEL:
        raise RequestError("conflict", refusal)
    return get_model_record(snapshot, model_name)


def plan_member_change(
    snapshot: Snapshot, record: ModelRecord, member_ids: Sequence[str] | None
) -> Change:
    """A member that stops being eligible is treated in this model as if it were revoked."""
    record_key, all_ids = get_record_key(record.name), _list_member_ids(snapshot)
    changed = replace(record, member_ids=sort_member_ids(member_ids))
    before, after = (
        all_ids if item.member_ids is None else set(item.member_ids) for item in (record, changed)
    )
    transaction = Transaction(
        get_revisions(snapshot, record_key), {record_key: encode_json(changed)}
    )
    if removed_ids := sorted(before - after):
        model = select_model(snapshot, record.name)
        # Rewriting the open round fails the admissions that are in progress.
        puts = {keys.OPEN_ROUND: encode_json(get_record(model, keys.OPEN_ROUND, OpenRound))}
        removal = remove_from_rounds(model, removed_ids).merge(Transaction(puts=puts))
        transaction = transaction.merge(removal)
    details = {
        "model": record.name,
        "includes_all_members": member_ids is None,
        "added_member_ids": sorted(after - before),
        "removed_member_ids": removed_ids,
    }
    return Change(scope_transaction(record.name, transaction), details)


def set_eligible_members(model_name: str, member_ids: Sequence[str] | None) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        refusal = "all members are eligible for the default model"
        record = _get_named_record(snapshot, model_name, refusal)
        record.check_active()
        _check_member_ids(snapshot, member_ids)
        if record.member_ids == sort_member_ids(member_ids):
            return None
        return plan_member_change(snapshot, record, member_ids)

    ranges = scope_ranges(model_name, (get_record_key(model_name), _MEMBER_RANGE, *REMOVAL_RANGES))
    return Action("model.members", [model_name, member_ids], ranges, plan_change)


def sort_member_ids(member_ids: Sequence[str] | None) -> tuple[str, ...] | None:
    return None if member_ids is None else tuple(sorted(set(member_ids)))


def _is_uncommitted(model: Snapshot, release: Release) -> bool:
    published = get_record(model, keys.PUBLISHED, Published)
    # A restore renumbers the published version, but not the version of a release.
    is_later = release.version > get_record(model, keys.COMMITTED, int)
    is_latest = is_later or release.model == published.model
    return release.is_aborted or (is_latest and has_uncommitted_updates(model, published.model))


def _refuse_uncommitted_release(model: Snapshot) -> None:
    """Nothing could replace a release after the retirement had rejected its updates."""
    if (release := get_releases(model).current) and release.is_aborted:
        raise RequestError(
            "conflict",
            f"release {release.number} includes the rejected updates of a round that was aborted; "
            "release another version before the retirement",
        )
    if release and _is_uncommitted(model, release):
        version = get_record(model, keys.PUBLISHED, Published).version
        raise RequestError(
            "conflict",
            f"release {release.number} includes the updates of round {version}, which "
            "is not committed, so the retirement would reject them; wait for the commit, or "
            "release an earlier version",
        )


def _drop_uncommitted_weights(model: Snapshot) -> Transaction:
    """Drop the candidates, and the releases whose updates the retirement rejects."""
    releases = replace(get_releases(model), open_candidate=None, recommended_candidate=None)
    # `retire_model` refuses this case, but a restore repeats a retirement on an earlier state.
    if releases.current and _is_uncommitted(model, releases.current):
        releases = replace(releases, current=None, steps=())
    deletes = [
        keys.build_key(keys.RETAINED_RELEASES, release.number)
        for release in list_retained_releases(model)
        if _is_uncommitted(model, release)
    ]
    puts = {keys.RELEASES: encode_json(releases)}
    return Transaction(puts=puts, deletes=deletes, delete_prefixes=[keys.CANDIDATE_EVALUATIONS])


def plan_retirement(snapshot: Snapshot, record: ModelRecord) -> Change:
    """Reject the uncommitted updates (P1), release what only training needs, and end all writes.

    Receipts, reports, committed releases, pinned versions and the last committed version stay.
    """
    record_key, model = get_record_key(record.name), select_model(snapshot, record.name)
    published = get_record(model, keys.PUBLISHED, Published)
    committed_version = get_record(model, keys.COMMITTED, int)
    puts = {
        record_key: encode_json(replace(record, retired_at=time.time())),
        keys.PUBLISHED: encode_json(replace(published, checkpoint=None, direction=None, steps=())),
    }
    # Every member is listed, since an admission can follow this snapshot.
    reasons = dict.fromkeys(_list_member_ids(snapshot), "an administrator retired the model")
    first_number = published.version + (committed_version == published.version)
    for number in range(first_number, get_record(model, keys.OPEN_ROUND, OpenRound).number + 1):
        key = keys.build_key(keys.REJECTIONS, number)
        puts[key] = encode_json(reasons | (find_record(model, key, dict[str, str]) or {}))
    versions = list_records(model, keys.VERSIONS, RetainedVersion)
    # An aborted round also advances `committed_version`, although its updates are rejected.
    kept_version = max(
        (v.version for v in versions if v.version <= committed_version and not v.is_aborted),
        default=0,
    )
    expired_keys, aborted_versions = [], {}
    for retained in versions:
        key = keys.build_key(keys.VERSIONS, retained.version)
        if not retained.is_pinned and retained.version < kept_version:
            expired_keys.append(key)
        elif has_uncommitted_updates(model, retained.model):
            aborted_versions[key] = encode_json(replace(retained, is_aborted=True))
    transaction = Transaction(
        get_revisions(model, record_key, *_RETIREMENT_KEYS, *aborted_versions),
        puts | aborted_versions,
        [*expired_keys, keys.REPLACEMENT, keys.ROLLBACK],
        [keys.ADMISSIONS, keys.STAND_INS],
    ).merge(_drop_uncommitted_weights(model))
    details = {"model": record.name, "committed_version": committed_version}
    return Change(scope_transaction(record.name, transaction), details)


def retire_model(model_name: str) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        refusal = "the default model cannot be retired; `layerfair cluster pause` stops its rounds"
        record = _get_named_record(snapshot, model_name, refusal)
        if not record.is_active:
            return None
        _refuse_uncommitted_release(select_model(snapshot, model_name))
        return plan_retirement(snapshot, record)

    prefixes = (keys.MEMBERS, keys.VERSIONS, keys.REJECTIONS, keys.RETAINED_RELEASES)
    ranges: list[Range | str] = [get_record_key(model_name), *_RETIREMENT_KEYS]
    ranges += map(keys.build_range, prefixes)
    return Action("model.retire", model_name, scope_ranges(model_name, ranges), plan_change)
