"""Each member's latest scores of the versions that are neither discarded nor replaced."""

from collections.abc import Iterable, Mapping
from itertools import islice
from operator import attrgetter

from layerfair.metadata import Range, Snapshot
from layerfair.protocol.evaluation import MAX_METRIC_COUNT
from layerfair.rounds import keys
from layerfair.rounds.records import (
    CommittedRound,
    LastKnownScores,
    OpenRound,
    Published,
    RoundRecord,
    StoredEvaluation,
    find_record,
    get_record,
    list_evaluations,
    list_records,
)

LastKnown = Mapping[str, LastKnownScores | None]
_LATEST_PREFIXES = (keys.LATEST_EVALUATIONS, keys.LATEST_FAILURES)
LATEST_RANGES = tuple(map(keys.build_range, _LATEST_PREFIXES))


def has_confusion_matrix(scores: StoredEvaluation | LastKnownScores) -> bool:
    return scores.balanced_accuracy is not None or scores.balanced_sample_count is not None


def convert_evaluation(entry: StoredEvaluation) -> LastKnownScores:
    """`entry` must have measured rows."""
    if entry.state == "failed":
        return LastKnownScores(
            entry.version, None, entry.sample_count, failed_version=entry.version
        )
    return LastKnownScores(*(getattr(entry, name) for name in LastKnownScores._fields))


def _overlay_scores(older: LastKnownScores, newer: LastKnownScores) -> LastKnownScores:
    """Keep each score of `older` that `newer` lacks. `version` is that of the accuracy."""
    values = {name: value for name, value in newer._asdict().items() if value is not None}
    if newer.accuracy is None and older.accuracy is not None:
        values |= {"version": older.version, "sample_count": older.sample_count}
    if newer.accuracy is not None and not has_confusion_matrix(newer):
        # The headline prefers a balanced accuracy, so an older one would hide `newer.accuracy`.
        values |= {"balanced_accuracy": None, "balanced_sample_count": None}
    elif newer.balanced_accuracy is None and older.balanced_accuracy is not None:
        values["balanced_sample_count"] = older.balanced_sample_count
    if older.metrics and newer.metrics:
        # Members choose the names, so the oldest ones must expire.
        metrics = newer.metrics | older.metrics | newer.metrics
        values["metrics"] = dict(islice(metrics.items(), 2 * MAX_METRIC_COUNT))
    return older._replace(**values)


def complete_evaluation(known: LastKnownScores | None, entry: StoredEvaluation) -> LastKnownScores:
    """Return the scores or the failure of `entry`, and of `known` the scores that it lacks."""
    scores = convert_evaluation(entry)
    if known is None or not known.has_scores:
        return scores
    merged = _overlay_scores(known, scores)
    return merged._replace(failed_version=scores.failed_version)


def _merge_evaluation(known: LastKnownScores | None, entry: StoredEvaluation) -> LastKnownScores:
    """Return `known` with the scores or the failure of `entry`, which may be the older one."""
    scores = convert_evaluation(entry)
    if known is None:
        return scores
    older, newer = sorted((known, scores), key=attrgetter("has_scores", "version"))
    if not newer.has_scores:
        return newer
    failed_version = max(known.failed_version or 0, scores.failed_version or 0)
    merged = _overlay_scores(older, newer) if older.has_scores else newer
    return merged._replace(
        failed_version=failed_version if failed_version > newer.version else None
    )


def merge_evaluations(
    last_known: LastKnown, evaluations: Iterable[StoredEvaluation]
) -> dict[str, LastKnownScores]:
    merged = {member_id: scores for member_id, scores in last_known.items() if scores}
    for entry in sorted(evaluations, key=attrgetter("version")):
        if entry.sample_count:
            merged[entry.member_id] = _merge_evaluation(merged.get(entry.member_id), entry)
    return merged


def select_needed_scores(
    last_known: LastKnown, member_ids: Iterable[str], evaluations: Iterable[StoredEvaluation]
) -> dict[str, LastKnownScores | None]:
    """Return the entries of `member_ids`, except where one of `evaluations` has every score."""
    complete_ids = {
        entry.member_id
        for entry in evaluations
        if entry.state == "evaluated"
        and complete_evaluation(last_known.get(entry.member_id), entry) == convert_evaluation(entry)
    }
    return {key: last_known.get(key) for key in member_ids if key not in complete_ids}


def list_latest_evaluations(snapshot: Snapshot) -> list[StoredEvaluation]:
    """Return each member's latest scores and latest failure, from `LATEST_RANGES`."""
    return [
        e for prefix in _LATEST_PREFIXES for e in list_records(snapshot, prefix, StoredEvaluation)
    ]


def list_score_ranges(version: int) -> list[Range]:
    """Return the ranges from which `collect_last_known` derives the scores before `version`."""
    numbers = range(max(0, version - 1), version + 1)
    return [
        *(Range(keys.build_key(keys.ROUNDS, number)) for number in numbers),
        *(keys.build_range(keys.EVALUATIONS, number) for number in numbers),
        *LATEST_RANGES,
        Range(keys.OPEN_ROUND),
    ]


def find_lineage_version(snapshot: Snapshot, version: int) -> int:
    """Return the latest version up to `version` that restored weights or replaced the model."""
    previous, record = (
        find_record(snapshot, keys.build_key(keys.ROUNDS, number), RoundRecord)
        for number in (version - 1, version)
    )
    publication = record.publication if record else None
    if publication and (publication.is_replacement or publication.restored_version is not None):
        return version
    return previous.commitment.lineage_version if previous and previous.commitment else 0


def collect_last_known(
    snapshot: Snapshot,
    published: Published,
    restored: CommittedRound | None = None,
    late_evaluations: Iterable[StoredEvaluation] = (),
) -> dict[str, LastKnownScores]:
    """Return the scores of versions before `published`, from a snapshot of `list_score_ranges`.

    If `published` restores weights, `restored` is their round, and `late_evaluations` include
    those that arrived after its commit.
    """
    version = published.version
    schema_version = get_record(snapshot, keys.OPEN_ROUND, OpenRound).schema_version
    first_version = schema_version if schema_version <= version else 0
    source, min_trusted_version = restored, 0
    if (lineage_version := find_lineage_version(snapshot, version)) < version:
        previous = find_record(snapshot, keys.build_key(keys.ROUNDS, version - 1), RoundRecord)
        late_evaluations = list_evaluations(snapshot, version - 1)
        source = CommittedRound(previous, late_evaluations) if previous else None
        if lineage_version > published.lineage_version:  # `published` may lack what it discarded.
            min_trusted_version = lineage_version
    record = find_record(snapshot, keys.build_key(keys.ROUNDS, version), RoundRecord)
    inherited: LastKnown = record.inherited_scores if record else {}
    if source and source.record.commitment:
        inherited = source.record.commitment.last_known
    evaluations = [
        entry
        for entry in (*late_evaluations, *list_latest_evaluations(snapshot))
        if first_version <= entry.version < version
        and not published.is_discarded(entry.version)
        and not (entry.version < min_trusted_version and entry.member_id in inherited)
    ]
    return merge_evaluations(inherited, (*(restored.evaluations if restored else ()), *evaluations))
