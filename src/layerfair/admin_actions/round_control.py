"""The administrator's actions on the settings, model versions and rounds."""

import time
from dataclasses import replace
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.config import RoundSettings, parse_settings
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.aborts import list_abort_check_ranges, refuse_abortable_version
from layerfair.rounds.last_known import LastKnownByVersion
from layerfair.rounds.receipts import REJECTED_ROUND_REASON, derive_outcome
from layerfair.rounds.records import (
    LiveSettings,
    OpenRound,
    Published,
    Replacement,
    RetainedVersion,
    Update,
    find_record,
    get_configured_settings,
    get_overrides,
    get_record,
    get_revisions,
    get_settings,
    list_records,
)
from layerfair.rounds.releases.transitions import (
    CHANGE_RANGES,
    ReleaseChange,
    check_candidate_scores,
)


class VersionChangedError(Exception):
    """A version has been published or has expired since the caller read it. It must retry."""


def _check_names(patch: dict[str, Any]) -> None:
    if unknown := patch.keys() - LiveSettings.model_fields.keys():
        raise RequestError(
            "invalid_request",
            f"unknown setting {min(unknown)!r:.80}; "
            f"expected one of {', '.join(LiveSettings.model_fields)}",
        )


def parse_overrides(configured: RoundSettings, values: dict[str, Any]) -> dict[str, Any]:
    """Validate `values`, and omit those that are None."""
    _check_names(values)
    values = {name: value for name, value in values.items() if value is not None}
    settings = parse_settings(LiveSettings, configured.model_dump() | values, "invalid setting")
    return settings.model_dump(include=set(values))


def change_settings(patch: dict[str, Any]) -> Action:
    """Merge `patch` into the overrides. None drops one, so the configured value applies."""
    _check_names(patch)

    def plan_change(snapshot: Snapshot) -> Change | None:
        configured, previous = get_configured_settings(snapshot), get_overrides(snapshot)
        if (overrides := parse_overrides(configured, previous | patch)) == previous:
            return None
        settings = LiveSettings(**configured.model_dump() | overrides)
        details = {
            "before": get_settings(snapshot).model_dump(include=set(patch)),
            "after": settings.model_dump(include=set(patch)),
        }
        puts = {keys.SETTINGS: encode_json(overrides)}
        return Change(Transaction(get_revisions(snapshot, keys.SETTINGS), puts), details)

    return Action("settings.change", patch, keys.SETTINGS_KEYS, plan_change)


def list_version_keys(version: int) -> list[str]:
    return [keys.build_key(keys.VERSIONS, version), keys.PUBLISHED]


def get_retained_version(snapshot: Snapshot, version: int) -> RetainedVersion:
    """Return `version` from a snapshot of `list_version_keys`, or raise RequestError."""
    if retained := find_record(snapshot, keys.build_key(keys.VERSIONS, version), RetainedVersion):
        return retained
    latest = get_record(snapshot, keys.PUBLISHED, Published).version
    cause = "has not been published" if version > latest else "is no longer retained"
    raise RequestError("not_found", f"version {version} {cause}; the latest is {latest}")


def set_pinned(version: int, is_pinned: bool) -> Action:
    """Pin or unpin `version`.

    Retention compares the same key, so a version is either pinned or reported as expired.
    """
    version_key = keys.build_key(keys.VERSIONS, version)

    def plan_change(snapshot: Snapshot) -> Change | None:
        retained = get_retained_version(snapshot, version)
        if retained.is_pinned == is_pinned:
            return None
        puts = {version_key: encode_json(replace(retained, is_pinned=is_pinned))}
        return Change(Transaction(get_revisions(snapshot, version_key), puts), {"version": version})

    name = "model.pin" if is_pinned else "model.unpin"
    return Action(name, version, list_version_keys(version), plan_change)


def reject_round(number: int) -> Action:
    """Reject every update of the closed round, which then republishes the current weights.

    The publication compares the rejections' key, and this compares the published version, so
    whichever of the two comes second fails.
    """
    rejections_key = keys.build_key(keys.REJECTIONS, number)
    admissions = keys.build_range(keys.ADMISSIONS, number)
    compared_keys = (keys.PUBLISHED, keys.OPEN_ROUND, rejections_key)

    def plan_change(snapshot: Snapshot) -> Change | None:
        open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
        if not get_record(snapshot, keys.PUBLISHED, Published).version < number < open_round.number:
            cause = "is already published" if number < open_round.number else "has not closed"
            raise RequestError(
                "conflict", f"round {number} {cause}; only a closed round can be rejected"
            )
        replacement = find_record(snapshot, keys.REPLACEMENT, Replacement)
        if replacement and replacement.version == number:
            raise RequestError(
                "conflict",
                f"round {number} replaces the model, which already rejects its updates and "
                "cannot be cancelled",
            )
        if snapshot.get(rejections_key):
            return None
        reasons = {
            update.member_id: derive_outcome(update, 0, {}).receipt.reason or REJECTED_ROUND_REASON
            for update in list_records(snapshot, admissions.key, Update)
        }
        details = {"round_number": number, "update_count": len(reasons)}
        if open_round.restoring_version is not None:
            details["cancelled_rollback_version"] = open_round.restoring_version
        puts = {rejections_key: encode_json(reasons)}
        return Change(Transaction(get_revisions(snapshot, *compared_keys), puts), details)

    return Action(
        "round.reject", number, [*compared_keys, keys.REPLACEMENT, admissions], plan_change
    )


def refuse_during_replacement(snapshot: Snapshot) -> None:
    if replacement := find_record(snapshot, keys.REPLACEMENT, Replacement):
        raise RequestError(
            "conflict",
            f"version {replacement.version} is about to replace the model; wait until it is "
            "published",
        )


def request_rollback(version: int, last_known: LastKnownByVersion) -> Action:
    """Make the open round close at once and republish the weights of `version`.

    The release changes only with the publication, because `reject_round` can still cancel it.
    This compares the version's key, and retention compares the rollback key, so whichever of the
    two comes second is planned again.
    """
    compared_keys = (
        keys.build_key(keys.VERSIONS, version),
        keys.ROLLBACK,
        keys.REPLACEMENT,
        keys.OPEN_ROUND,
    )

    def plan_change(snapshot: Snapshot) -> Change | None:
        retained = get_retained_version(snapshot, version)
        refuse_during_replacement(snapshot)
        if (pending_version := find_record(snapshot, keys.ROLLBACK, int)) is not None:
            raise RequestError(
                "conflict",
                f"a rollback to version {pending_version} is pending; wait until it is published",
            )
        open_round = get_record(snapshot, keys.OPEN_ROUND, OpenRound)
        if version < open_round.schema_version:
            raise RequestError(
                "conflict",
                f"version {version} belongs to a model that version {open_round.schema_version} "
                f"replaced. To return to it, run `layerfair model export {version}`, then "
                "`layerfair model replace` with that file",
            )
        refuse_abortable_version(snapshot, retained)
        details = {"version": version, "new_version": open_round.number}
        check_candidate_scores(snapshot, last_known)
        change = ReleaseChange(snapshot, time.time(), last_known)
        change.close_candidate("withdrawn", "an administrator rolled training back")
        change.cancel_restore()
        request = Transaction(
            get_revisions(snapshot, *compared_keys), {keys.ROLLBACK: encode_json(version)}
        )
        return Change(request.merge(change.build_transaction()), details)

    ranges = [*compared_keys, *CHANGE_RANGES, *list_abort_check_ranges(version)]
    return Action("model.rollback", version, ranges, plan_change)
