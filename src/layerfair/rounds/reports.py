"""Build a round's report from its record and the evaluations of its version (P5), with no I/O."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import cast

from layerfair.aggregation import (
    EvaluationSummary,
    LayerReport,
    compute_confidence_interval,
)
from layerfair.aggregation.records import ReleaseReference
from layerfair.errors import RequestError
from layerfair.protocol.primary_metric import is_ranking_metric
from layerfair.protocol.report import (
    SCORE_NAMES,
    Layer,
    MemberResult,
    OwnResults,
    Report,
    ReportedEvaluation,
    ReportedRelease,
    ReportedUpdate,
    Statistics,
    Summary,
    flatten_statistics,
)
from layerfair.rounds.last_known import LastKnown, complete_evaluation, has_confusion_matrix
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import (
    Commitment,
    CommittedRound,
    LastKnownScores,
    Publication,
    RoundRecord,
    StoredEvaluation,
    UpdateInput,
)
from layerfair.rounds.score_table import (
    ScoreTable,
    build_member_changes,
    build_score_table,
    compute_score_interval,
)
from layerfair.rounds.visibility import choose_published_metric, publish_scores


@dataclass(frozen=True)
class Revision:
    """The inputs of one revision of a report."""

    number: int
    record: RoundRecord
    publication: Publication
    commitment: Commitment
    evaluations: dict[str, StoredEvaluation]
    table: ScoreTable
    members: MemberCache
    updated_published_table: ScoreTable | None = None
    """The `published_table`, if it was derived from that of an earlier revision."""

    @cached_property
    def published_table(self) -> ScoreTable:
        if self.updated_published_table:
            return self.updated_published_table
        metric = choose_published_metric(self.table, self.record.primary_metric)
        return publish_scores(self.table, metric, self.members)

    @cached_property
    def last_known(self) -> LastKnown:
        """The entries that the report shows."""
        last_known = self.commitment.select_last_known(self.evaluations)
        if self.commitment.has_merged_scores:
            return last_known
        return {k: v for k, v in last_known.items() if k not in self.table.evaluations}


def select_revision(
    committed: CommittedRound, number: int | None, members: MemberCache
) -> Revision:
    record = committed.record
    publication, commitment = record.publication, record.commitment
    if publication is None or commitment is None:
        raise RequestError("report_not_found", f"round {record.number} is not committed")
    last_number = len(committed.evaluations) - commitment.evaluation_count + 1
    number = last_number if number is None else number
    if not 1 <= number <= last_number:
        raise RequestError(
            "report_not_found",
            f"round {record.number} has revisions 1 to {last_number}, not {number}",
        )
    evaluations = committed.evaluations[: commitment.evaluation_count + number - 1]
    by_member = {evaluation.member_id: evaluation for evaluation in evaluations}
    table = build_score_table(
        evaluations,
        commitment.select_last_known(by_member),
        commitment.has_merged_scores,
        primary_metric=record.primary_metric,
        members=members,
        ordered_member_ids=commitment.ordered_member_ids,
    )
    return Revision(number, record, publication, commitment, by_member, table, members)


def extend_revision(previous: Revision, committed: CommittedRound) -> Revision:
    """Return the latest revision, in unordered tables that suffice for the anonymous statistics.

    If `committed` only adds evaluations to `previous`, the other members' rows are reused.
    """
    record, count = committed.record, len(previous.evaluations)
    if (
        record is not previous.record
        or committed.evaluations[:count] != tuple(previous.evaluations.values())
        or not (record.primary_metric and previous.commitment.has_merged_scores)
        or not previous.table.evaluations
    ):
        return select_revision(committed, None, previous.members)
    added = committed.evaluations[count:]
    evaluations = previous.evaluations | {entry.member_id: entry for entry in added}
    changes = build_member_changes(added, previous.commitment.select_last_known(evaluations))
    table = previous.table.update_members(changes).select_headline(record.primary_metric)
    metric = choose_published_metric(table, record.primary_metric)
    published = None
    if metric == previous.published_table.metric:
        published_changes = publish_scores(changes, metric, previous.members)
        published = previous.published_table.update_members(published_changes)
    return replace(
        previous,
        number=previous.number + len(added),
        evaluations=evaluations,
        table=table,
        updated_published_table=published,
    )


def build_round_table(committed: CommittedRound) -> ScoreTable:
    """Return the members' scores in the latest revision of the report."""
    return select_revision(committed, None, MemberCache()).table


def summarize_round(committed: CommittedRound) -> Summary:
    """Summarize the latest revision of the report."""
    revision = select_revision(committed, None, MemberCache())
    return build_summary(revision, revision.table.compute_statistics())


def build_summary(revision: Revision, statistics: Statistics | None) -> Summary:
    """Without the exact `statistics`, the anonymous ones replace them."""
    record, publication, commitment = revision.record, revision.publication, revision.commitment
    evaluations = revision.evaluations.values()
    member_count = len(revision.evaluations.keys() | revision.commitment.last_known.keys())
    anonymous_statistics = revision.published_table.compute_statistics()
    statistics, revoked_count = statistics or anonymous_statistics, commitment.revoked_member_count
    if revoked_count:  # A member that is enrolled again may have evaluated since the commit.
        revoked_count -= len(revision.evaluations.keys() & revision.commitment.revoked_member_ids)
    return {
        "round_number": record.number,
        "version": record.number,
        "digest": publication.digest,
        "revision": revision.number,
        "update_count": len(publication.participant_ids),
        "rejected_update_count": len(publication.rejections),
        "outlier_count": len(publication.outlier_member_ids),
        "member_count": member_count,
        "revoked_member_count": revoked_count,
        "newly_revoked_member_count": commitment.newly_revoked_member_count,
        "evaluation_count": len(evaluations),
        "failed_evaluation_count": sum(entry.state == "failed" for entry in evaluations),
        "local_tensor_evaluation_count": sum(entry.uses_local_tensors for entry in evaluations),
        "coverage": len(evaluations) / max(1, member_count),
        "primary_metric": record.primary_metric,
        **statistics,
        **flatten_statistics(statistics),
        "anonymous_statistics": anonymous_statistics,
        "strategy": record.strategy,
        "policy_settings": record.policy_settings,
        "policy_version": publication.policy_version,
        "round_settings": record.round_settings,
        "member_settings_digest": record.member_settings_digest,
        "current_release": _describe_release(record.current_release),
        "step_size": publication.step_size,
        "step_encoding": publication.step_encoding,
        "step_bytes": publication.step_bytes,
        "stored_update_bytes": publication.stored_update_bytes,
        "restored_version": publication.restored_version,
        "restored_release": publication.restored_release,
        "restore_reason": publication.restore_reason,
        "is_replacement": publication.is_replacement,
        "is_rollback_pending": revision.commitment.is_rollback_pending,
        "is_aborted": commitment.is_aborted,
        "opened_at": record.opened_at,
        "closed_at": record.closed_at,
        "published_at": publication.published_at,
        "committed_at": revision.commitment.committed_at,
        "timings": publication.timings,
    }


def build_report(
    committed: CommittedRound,
    tensor_names: Mapping[str, Sequence[str]],
    revision: int | None = None,
    cache: MemberCache | None = None,
) -> Report:
    """Build the whole report, by default its latest revision.

    `tensor_names` is by layer name, in the order of the schema's layers. With the `cache` of
    another revision, only the members that differ are described again.
    """
    selected = select_revision(committed, revision, cache or MemberCache())
    summary = build_summary(selected, selected.table.compute_statistics())
    member_ids = sorted(selected.evaluations.keys() | selected.last_known.keys())
    report = describe_revision(selected, summary, tensor_names, member_ids)
    report["behind_member_ids"] = selected.table.list_behind_members(
        selected.table, selected.members
    )
    return report


def describe_revision(
    selected: Revision,
    summary: Summary,
    tensor_names: Mapping[str, Sequence[str]],
    member_ids: Sequence[str],
) -> Report:
    """Return the report, with the results of only `member_ids`, and without `behind_member_ids`."""
    record, publication, commitment = selected.record, selected.publication, selected.commitment
    table, last_known, cache = selected.table, selected.last_known, selected.members
    rejections, names_by_index = publication.rejections, list(tensor_names.values())
    members = {
        key: cache.get_result(
            key, describe_member, selected.evaluations.get(key), last_known.get(key)
        )
        for key in member_ids
    }
    for member_id in members.keys() - selected.evaluations.keys():
        if (version := commitment.last_evaluated_versions.get(member_id)) is not None:
            members[member_id] = {**members[member_id], "last_evaluated_version": version}
        if (code := commitment.refusal_codes.get(member_id)) is not None:
            members[member_id] = {**members[member_id], "refusal_code": code}
    updates = cache.get_result(None, _describe_updates, publication.updates)
    return {
        **summary,
        "visibility": "named",
        "members": members,
        "other_accuracies": [],
        "other_scores": [],
        "behind_member_ids": [],
        "anonymous_behind_member_ids": table.list_behind_members(
            selected.published_table, cache, member_ids
        ),
        "outlier_member_ids": list(publication.outlier_member_ids),
        "layers": [_describe_layer(layer, tensor_names) for layer in publication.layers],
        "updates": [update for update in updates if update["member_id"] not in rejections],
        "rejected_updates": [
            {**update, "reason": rejections[update["member_id"]]}
            for update in updates
            if update["member_id"] in rejections
        ],
        "evaluations": cache.get_result(None, _describe_evaluations, record.evaluations),
        "restore_version": record.restore_version,
        "restore_release": _describe_release(record.restore_release),
        "has_paired_evaluations": record.has_paired_evaluations,
        "removed_member_ids": list(record.removed_member_ids),
        "dropped_member_ids": list(record.dropped_member_ids),
        "local_buffers": [
            {
                "tensor_names": [name for i in group.layer_indexes for name in names_by_index[i]],
                "member_ids": list(group.member_ids),
            }
            for group in publication.local_buffers
        ],
        "is_direction_dropped": record.is_direction_dropped,
        "stand_in": {"base_version": stand_in.base_version, "member_ids": list(stand_in.member_ids)}
        if (stand_in := publication.stand_in)
        else None,
        "similar_member_ids": list(record.similar_member_ids),
        "stand_in_coverage": publication.stand_in_coverage,
    }


def describe_own_results(evaluation: StoredEvaluation | None) -> OwnResults:
    """Return the fields that a summary has for the member that sent `evaluation`, if any."""
    if evaluation is None or evaluation.state != "evaluated":
        return {"own_accuracy": None, "own_scores": {}, "own_metrics": {}}
    scores = {name: getattr(evaluation, name) for name in SCORE_NAMES}
    return {
        "own_accuracy": evaluation.accuracy,
        "own_scores": {name: score for name, score in scores.items() if score is not None},
        "own_metrics": evaluation.metrics or {},
    }


def _describe_evaluation(evaluation: EvaluationSummary) -> ReportedEvaluation:
    """Return the arguments of an `Evaluation` that gives `FairAggregator` the same input."""
    entry: ReportedEvaluation = {
        "loss": evaluation.loss,
        "accuracy": evaluation.accuracy,
        "sample_count": evaluation.sample_count,
    }
    if metrics := evaluation.named_scores:
        entry["metrics"] = metrics
    return entry


def _describe_evaluations(
    evaluations: Mapping[str, EvaluationSummary],
) -> dict[str, ReportedEvaluation]:
    return {key: _describe_evaluation(value) for key, value in evaluations.items()}


def _describe_release(release: ReleaseReference | None) -> ReportedRelease | None:
    return {"number": release.number, "version": release.version} if release else None


def _describe_update(update: UpdateInput) -> ReportedUpdate:
    return {
        "member_id": update.member_id,
        "update_id": update.update_id,
        "base_version": update.base_version,
        "encoding": update.encoding,
        "update_direction": update.update_direction,
        "loss": update.loss,
        "sample_count": update.sample_count,
    }


def _describe_updates(updates: Sequence[UpdateInput]) -> list[ReportedUpdate]:
    return list(map(_describe_update, updates))


def _describe_layer(layer: LayerReport, tensor_names: Mapping[str, Sequence[str]]) -> Layer:
    return {
        "layer_names": list(layer.layer_names),
        "tensor_names": [tensor for name in layer.layer_names for tensor in tensor_names[name]],
        "status": layer.status,
        "min_cosine": layer.min_cosine,
        "history_share": layer.history_share,
        "conflict_count": layer.conflict_count,
        "step_bit_count": layer.step_bit_count,
        "rounding_margin": layer.rounding_margin,
        "relaxed_count": len(layer.relaxed_member_ids),
        "relaxed_member_ids": list(layer.relaxed_member_ids),
    }


def describe_member(
    evaluation: StoredEvaluation | None, last_known: LastKnownScores | None
) -> MemberResult:
    result: MemberResult = {"accuracy": None}
    if evaluation:
        result |= {"state": evaluation.state, "sample_count": evaluation.sample_count}
        if evaluation.uses_local_tensors:
            result["uses_local_tensors"] = True
        if evaluation.state == "evaluated":
            return result | _describe_scores(evaluation) | _describe_omitted(evaluation, last_known)
    if last_known and last_known.has_scores:
        result |= _describe_last_known(last_known)
    if last_known and last_known.failed_version is not None:
        result["has_last_evaluation_failed"] = True
    return result


def _describe_omitted(evaluation: StoredEvaluation, known: LastKnownScores | None) -> MemberResult:
    """Return the last known values of the scores that `evaluation` lacks."""
    known = known or LastKnownScores(evaluation.version, None)
    merged = complete_evaluation(known, evaluation)
    fields = {
        f"last_known_{name}": value
        for name in SCORE_NAMES
        if getattr(evaluation, name) is None and (value := getattr(merged, name)) is not None
    }
    measured = evaluation.metrics or {}
    if metrics := {k: v for k, v in (known.metrics or {}).items() if k not in measured}:
        fields["last_known_metrics"] = metrics
    return cast(MemberResult, _describe_versions(known) | fields if fields else {})


def _describe_versions(scores: LastKnownScores) -> dict[str, object]:
    result: dict[str, object] = {"last_known_version": scores.version}
    if scores.score_versions:
        result["last_known_versions"] = scores.score_versions
    return result


def _describe_scores(evaluation: StoredEvaluation) -> MemberResult:
    result: MemberResult = {"accuracy": evaluation.accuracy, "loss": evaluation.loss}
    if evaluation.accuracy is not None:
        result["confidence_interval"] = compute_confidence_interval(
            evaluation.accuracy, evaluation.sample_count
        )
    if has_confusion_matrix(evaluation):
        result |= {
            "balanced_accuracy": evaluation.balanced_accuracy,
            "recall": evaluation.recall,
            "precision": evaluation.precision,
        }
        if interval := compute_score_interval("balanced_accuracy", evaluation):
            result["balanced_confidence_interval"] = interval
    if evaluation.metrics:
        result["metrics"] = evaluation.metrics
    if intervals := {
        name: interval
        for name in evaluation.metrics or ()
        if (is_ranking_metric(name) or name == "balanced_accuracy")
        and (interval := compute_score_interval(name, evaluation))
    }:
        result["metric_confidence_intervals"] = intervals
    return result


def _describe_last_known(scores: LastKnownScores) -> MemberResult:
    result = cast(MemberResult, {"accuracy": None} | _describe_versions(scores))
    result["last_known_accuracy"] = scores.accuracy
    if has_confusion_matrix(scores):
        result["last_known_balanced_accuracy"] = scores.balanced_accuracy
    if has_confusion_matrix(scores) or (scores.recall, scores.precision) != (None, None):
        result |= {"last_known_recall": scores.recall, "last_known_precision": scores.precision}
    if scores.metrics:
        result["last_known_metrics"] = scores.metrics
    return result
