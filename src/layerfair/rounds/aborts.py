"""Abort a published round that a rollback or a model replacement ends without scores.

Only members can score a version, and a committed round has scores (P5). An aborted round rejects
its updates instead (P1), so nothing may continue from the weights that include them.
"""

from collections.abc import Iterable
from dataclasses import replace

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.receipts import ABORTED_ROUND_REASON
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Published,
    RetainedVersion,
    RoundRecord,
    StoredEvaluation,
    get_record,
    get_revisions,
    list_evaluations,
    list_records,
)
from layerfair.rounds.schedule import RoundState
from layerfair.storage.layout import StoredModel


def _has_scores(evaluations: Iterable[StoredEvaluation]) -> bool:
    return any(evaluation.state == "evaluated" for evaluation in evaluations)


def should_abort_round(state: RoundState, evaluations: Iterable[StoredEvaluation]) -> bool:
    """Return whether the published round, which is due to end with `evaluations`, is aborted."""
    # The restore of a backup publishes an aborted version's weights again, under a new number.
    return state.has_pending_request and (
        state.published.is_aborted or not _has_scores(evaluations)
    )


def reject_applied_updates(
    snapshot: Snapshot, state: RoundState, record: RoundRecord
) -> tuple[RoundRecord, Transaction]:
    """Return the aborted `record` with its rejections, and the other writes of the abort.

    `snapshot` has the retained versions. A round that applied no update needs no change.
    """
    if not (publication := record.publication) or not publication.participant_ids:
        return record, Transaction()
    published, release = state.published, state.releases.current
    rejections = publication.rejections | dict.fromkeys(
        sorted(publication.participant_ids), ABORTED_ROUND_REASON
    )
    # After the restore of a backup, the same model is also retained under its former number.
    versions = {
        keys.build_key(keys.VERSIONS, retained.version): encode_json(
            replace(retained, is_aborted=True)
        )
        for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion)
        if retained.model == published.model
    }
    puts = {
        keys.build_key(keys.REJECTIONS, published.version): encode_json(rejections),
        keys.PUBLISHED: encode_json(replace(published, is_aborted=True)),
    }
    if release and keys.build_key(keys.VERSIONS, release.version) in versions:
        releases = replace(state.releases, current=replace(release, is_aborted=True))
        puts[keys.RELEASES] = encode_json(releases)
    record = replace(record, publication=replace(publication, rejections=rejections))
    return record, Transaction(get_revisions(snapshot, *versions), puts | versions)


def find_version_before_abort(snapshot: Snapshot, published: Published) -> int:
    """Return the newest retained ancestor of `published` that has none of its rejected updates.

    The regression guard's good version is always retained, and is such an ancestor.
    """
    return max(
        retained.version
        for retained in list_records(snapshot, keys.VERSIONS, RetainedVersion)
        if not retained.is_aborted and not published.lineage.is_discarded(retained.version)
    )


def refuse_aborted_version(retained: RetainedVersion) -> None:
    if retained.is_aborted:
        raise RequestError(
            "conflict",
            f"version {retained.version} includes updates that were rejected when its round was "
            "aborted without scores; choose another version from `layerfair model list`",
        )


def list_abort_check_ranges(version: int) -> list[Range | str]:
    return [keys.PUBLISHED, keys.COMMITTED, keys.build_range(keys.EVALUATIONS, version)]


def has_uncommitted_updates(snapshot: Snapshot, model: StoredModel) -> bool:
    """Return whether `model` is the published one, and its round may still reject its updates."""
    published = get_record(snapshot, keys.PUBLISHED, Published)
    return (
        model == published.model
        and published.participant_count > 0
        and get_record(snapshot, keys.COMMITTED, int) < published.version
    )


def refuse_abortable_version(snapshot: Snapshot, retained: RetainedVersion) -> None:
    """Raise RequestError if `retained` is aborted, or if a rollback to it would abort it.

    `snapshot` has `list_abort_check_ranges`.
    """
    refuse_aborted_version(retained)
    published = get_record(snapshot, keys.PUBLISHED, Published)
    if has_uncommitted_updates(snapshot, retained.model) and not _has_scores(
        list_evaluations(snapshot, published.version)
    ):
        raise RequestError(
            "conflict",
            f"no member has scored version {retained.version} yet; wait for an evaluation, or "
            "choose an earlier version",
        )
