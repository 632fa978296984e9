"""Each member's latest scores of the versions that are neither discarded nor replaced."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from itertools import dropwhile, islice
from operator import attrgetter

from layerfair.metadata import Range, Snapshot
from layerfair.protocol.evaluation import MAX_METRIC_COUNT
from layerfair.protocol.primary_metric import is_ranking_metric
from layerfair.rounds import keys
from layerfair.rounds.records import (
    Archive,
    CommittedRound,
    LastKnownScores,
    OpenRound,
    Published,
    RoundRecord,
    StoredEvaluation,
    find_record,
    get_archive,
    get_record,
    list_evaluations,
    list_records,
)

LastKnown = Mapping[str, LastKnownScores | None]
LastKnownByVersion = Mapping[int, LastKnown]
# More than accept evaluations by default. Of older ones, only each member's latest counts late.
_TRACKED_VERSION_COUNT = 48
_UNKNOWN_COUNT = -1
_EVALUATION_FIELDS = [
    name for name in LastKnownScores._fields if name not in ("score_versions", "metric_row_counts")
]
_MATRIX_SCORE_NAMES = ("balanced_accuracy", "recall", "precision")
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
    return LastKnownScores(*(getattr(entry, name) for name in _EVALUATION_FIELDS))


def _list_score_versions(scores: LastKnownScores) -> dict[str, int]:
    names = [name for name in scores.metrics or () if name != "accuracy"]
    names += [name for name in _MATRIX_SCORE_NAMES if getattr(scores, name) is not None]
    return {name: scores.get_score_version(name) for name in names}


def _overlay_scores(older: LastKnownScores, newer: LastKnownScores) -> LastKnownScores:
    """Keep each score of `older` that `newer` lacks. `version` is that of the accuracy."""
    values = {name: value for name, value in newer._asdict().items() if value is not None}
    if newer.accuracy is None and older.accuracy is not None:
        values |= {"version": older.version, "sample_count": older.sample_count}
    if not newer.has_scores:
        values["version"] = older.version
    if newer.accuracy is not None and not has_confusion_matrix(newer):
        # The headline prefers a balanced accuracy, so an older one would hide `newer.accuracy`.
        values |= {"balanced_accuracy": None, "balanced_sample_count": None}
    elif newer.balanced_accuracy is None and older.balanced_accuracy is not None:
        values["balanced_sample_count"] = older.balanced_sample_count
    if older.metrics and newer.metrics:
        # Members choose the names, so the oldest ones must expire.
        metrics = newer.metrics | older.metrics | newer.metrics
        values["metrics"] = dict(islice(metrics.items(), 2 * MAX_METRIC_COUNT))
    merged = older._replace(**values)
    versions = _list_score_versions(older) | _list_score_versions(newer)
    differing = {
        n: versions[n] for n in _list_score_versions(merged) if versions[n] != merged.version
    }
    merged = merged._replace(score_versions=differing or None, metric_row_counts=None)
    counts = {n: s.get_metric_row_count(n) for s in (older, newer) for n in s.metrics or ()}
    counts = {
        name: counts[name]
        for name in filter(is_ranking_metric, merged.metrics or ())
        if counts[name] != merged.get_metric_row_count(name)
    }
    return merged._replace(metric_row_counts=counts or None)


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


def apply_evaluations(
    last_known: Mapping[str, LastKnownScores], evaluations: Iterable[StoredEvaluation]
) -> dict[str, LastKnownScores]:
    """Return `last_known` with `evaluations` of one version, which override its scores."""
    return dict(last_known) | {
        entry.member_id: complete_evaluation(last_known.get(entry.member_id), entry)
        for entry in evaluations
        if entry.sample_count
    }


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


def _list_tracked_versions(version: int) -> range:
    return range(max(0, version - _TRACKED_VERSION_COUNT), version)


def extend_archived_counts(archive: Archive, snapshot: Snapshot, numbers: range) -> dict[int, int]:
    """Return `archive.evaluation_counts` with `numbers`, whose evaluations `snapshot` has."""
    counts = archive.evaluation_counts | {
        number: snapshot.count(keys.build_prefix(keys.EVALUATIONS, number)) for number in numbers
    }
    return {n: count for n, count in counts.items() if n in _list_tracked_versions(numbers.stop)}


def list_score_ranges(version: int) -> list[Range]:
    """Return the ranges from which `ScoreLineage` finds the evaluations that it must read."""
    numbers = range(max(0, version - 1), version + 1)
    return [
        *(Range(keys.build_key(keys.ROUNDS, number)) for number in numbers),
        *(keys.build_range(keys.EVALUATIONS, number) for number in numbers),
        *(
            keys.build_range(keys.EVALUATIONS, number, count_only=True)
            for number in _list_tracked_versions(version)
        ),
        *LATEST_RANGES,
        Range(keys.OPEN_ROUND),
        Range(keys.ARCHIVE),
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


@dataclass(frozen=True)
class EarlierScores:
    """The `last_known` scores before a version, and the `evaluation_counts` of its `Commitment`."""

    last_known: dict[str, LastKnownScores]
    evaluation_counts: dict[int, int]


class ScoreLineage:
    """Derives the scores before `published` from those of the version that it continues.

    A late evaluation must not override a newer one. So all evaluations are applied again in
    order, from the oldest version that has gained one since the parent version's commit.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        published: Published,
        restored: CommittedRound | None = None,
        *,
        last_version: int | None = None,
    ) -> None:
        """`snapshot` has `list_score_ranges`. `restored` is the round that `published` restores.

        A committed `last_version` selects the scores up to that version instead. The ranges are
        then those of `last_version + 1`, and `restored` is its round if that is archived.
        """
        if last_version is not None:
            published = replace(published, version=last_version + 1)
        self._snapshot, self._published, version = snapshot, published, published.version
        self._last_version, round_key = last_version, keys.build_key(keys.ROUNDS, version)
        record = find_record(snapshot, round_key, RoundRecord) if last_version is None else None
        publication = record.publication if record else None
        schema_version = get_record(snapshot, keys.OPEN_ROUND, OpenRound).schema_version
        model_version = version if last_version is None else last_version
        self._first_version = schema_version if schema_version <= model_version else 0
        self._min_trusted_version = 0
        self._restored = restored
        parent = publication.restored_version if publication else None
        lineage_version = find_lineage_version(snapshot, version)
        if lineage_version < version or last_version is not None:
            parent = version - 1
            if (
                lineage_version > published.lineage.restart_version
            ):  # It may lack what that discarded.
                self._min_trusted_version = lineage_version
        source = restored.record if restored else None
        if source:  # The restore of a backup may have renumbered it.
            parent = source.number
        elif parent:
            source = find_record(snapshot, keys.build_key(keys.ROUNDS, parent), RoundRecord)
        commitment = source.commitment if source else None
        self._inherited: LastKnown = record.inherited_scores if record else {}
        counts = commitment.evaluation_counts if commitment else None
        # A backup's snapshot lacks an archived parent, whose scores this round's commit has kept.
        if known := commitment or (record.commitment if record else None):
            self._inherited = known.select_last_known(known.revoked_scores)
        if counts is None:
            # Before format version 3, `published` lacks the versions that a restore discarded.
            first_version = max(
                self._first_version, commitment.lineage_version if commitment else 0
            )
            # From that format on, `lineage_version` bounds the ancestors, even if discarded since.
            has_format_3 = commitment is not None and commitment.revoked_member_count is not None
            includes_discarded = has_format_3 and last_version is not None
            counts = {
                number: _UNKNOWN_COUNT
                for number in _list_tracked_versions(parent or 0)
                if number >= first_version
                and (includes_discarded or not published.lineage.is_discarded(number))
            }
        self._parent = parent
        self._counts = {} if parent is None else counts | {parent: _UNKNOWN_COUNT}

    def _list_replayed_versions(self) -> list[int]:
        numbers, archive = sorted(self._counts), get_archive(self._snapshot)
        if self._restored:
            return numbers

        def is_unchanged(number: int) -> bool:
            if 0 < number <= archive.watermark:
                count = archive.evaluation_counts.get(number)
                return number != self._parent and count in (None, self._counts[number])
            prefix = keys.build_prefix(keys.EVALUATIONS, number)
            return self._snapshot.count(prefix) == self._counts[number]

        return list(dropwhile(is_unchanged, numbers))

    def list_ranges(self) -> list[Range | str]:
        """Return the ranges that `collect_scores` needs."""
        numbers = self._list_replayed_versions()
        return [keys.ARCHIVE, *(keys.build_range(keys.EVALUATIONS, n) for n in numbers)]

    def list_archived_versions(self, details: Snapshot) -> list[int]:
        """Return the rounds that `collect_scores` needs. Version 0 keeps its evaluations."""
        watermark = get_archive(details).watermark
        return [number for number in self._list_replayed_versions() if 0 < number <= watermark]

    def _list_untracked_evaluations(self) -> list[StoredEvaluation]:
        """Return the latest evaluations of members that the tracked versions may not cover."""
        published, inherited = self._published, self._inherited
        latest = [
            entry
            for entry in list_latest_evaluations(self._snapshot)
            if entry.version >= self._first_version
            and not published.lineage.is_discarded(entry.version)
            and not (entry.version < self._min_trusted_version and entry.member_id in inherited)
        ]
        # An evaluation can arrive between the last commit and the archiving of its version.
        watermark = get_archive(self._snapshot).watermark
        tracked = {n for n in (*self._counts, published.version) if not watermark or n > watermark}
        covered_ids = {e.member_id for e in latest if e.version in tracked}
        if self._last_version is not None:
            # An evaluation that is no longer the latest may have followed the latest failure.
            covered_ids |= {
                entry.member_id
                for entry in list_records(self._snapshot, keys.LATEST_EVALUATIONS, StoredEvaluation)
                if entry.version > self._last_version
                or published.lineage.is_discarded(entry.version)
            }
        covered_ids &= inherited.keys()
        return [
            e for e in latest if e.version < published.version and e.member_id not in covered_ids
        ]

    def collect_scores(
        self, details: Snapshot, archived: Mapping[int, CommittedRound]
    ) -> EarlierScores:
        """`details` has `list_ranges`, and `archived` the intact `list_archived_versions`."""
        scores = merge_evaluations(self._inherited, self._list_untracked_evaluations())
        # Earlier evaluations would override those of a lost round.
        last_lost = max(set(self.list_archived_versions(details)) - archived.keys(), default=-1)
        counts = {number: count for number, count in self._counts.items() if number > last_lost}
        for number in filter(counts.__contains__, self._list_replayed_versions()):
            evaluations = list_evaluations(details, number)
            if number in archived:
                evaluations = archived[number].evaluations
            counts[number] = len(evaluations)
            scores = apply_evaluations(scores, evaluations)
        tracked = _list_tracked_versions(self._published.version + 1)
        return EarlierScores(scores, {n: count for n, count in counts.items() if n in tracked})


def collect_last_known(snapshot: Snapshot, published: Published) -> dict[str, LastKnownScores]:
    """Return the scores of versions before `published`, from a snapshot of all metadata."""
    return ScoreLineage(snapshot, published).collect_scores(snapshot, {}).last_known
