"""Build a round's report from its record and the evaluations of its version, with no I/O."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from layerfair.aggregation import compute_confidence_interval, summarize_accuracies
from layerfair.errors import RequestError
from layerfair.rounds.records import (
    Commitment,
    CommittedRound,
    Publication,
    RoundRecord,
    StoredEvaluation,
)

_CONFUSION_METRICS = ("balanced_accuracy", "recall", "precision")
_LARGEST_MEMBER_COUNT = 5


@dataclass(frozen=True)
class RoundSummary:
    """The report's fields that do not grow with the members or layers, and the accuracies."""

    fields: dict[str, Any]
    accuracies: dict[str, float | None]


def _get_committed_parts(record: RoundRecord) -> tuple[Publication, Commitment]:
    if record.publication is None or record.commitment is None:
        raise RequestError("report_not_found", f"round {record.number} is not committed")
    return record.publication, record.commitment


def summarize_round(committed: CommittedRound, revision: int | None = None) -> RoundSummary:
    """Summarize one revision of the report, by default the latest."""
    record = committed.record
    publication, commitment = _get_committed_parts(record)
    last_revision = len(committed.evaluations) - commitment.evaluation_count + 1
    revision = last_revision if revision is None else revision
    if not 1 <= revision <= last_revision:
        raise RequestError(
            "report_not_found",
            f"round {record.number} has revisions 1 to {last_revision}, not {revision}",
        )
    evaluations = committed.evaluations[: commitment.evaluation_count + revision - 1]
    scored = [evaluation for evaluation in evaluations if evaluation.state == "evaluated"]
    accuracies = dict.fromkeys(evaluation.member_id for evaluation in evaluations) | {
        evaluation.member_id: evaluation.accuracy for evaluation in scored
    }
    member_count = len(accuracies.keys() | commitment.last_known.keys())
    scored.sort(key=lambda evaluation: (-evaluation.sample_count, evaluation.member_id))
    values = [evaluation.accuracy for evaluation in scored if evaluation.accuracy is not None]
    scores = summarize_accuracies(values) if values else None
    fields = {
        "round_number": record.number,
        "version": record.number,
        "digest": publication.digest,
        "revision": revision,
        "update_count": len(publication.participant_ids),
        "member_count": member_count,
        "evaluation_count": len(evaluations),
        "coverage": len(evaluations) / member_count,
        "failed_evaluation_count": sum(entry.state == "failed" for entry in evaluations),
        "fairness_score": scores and scores.fairness_score,
        "fairness_angle": scores and scores.fairness_angle,
        "accuracy_standard_deviation": scores and scores.standard_deviation,
        "mean_accuracy": scores and scores.mean,
        "worst_decile_accuracy": scores and scores.worst_decile,
        "largest_members_accuracy": scores and statistics.fmean(values[:_LARGEST_MEMBER_COUNT]),
        **_summarize_confusion_metrics(scored),
        "strategy": record.strategy,
        "step_size": publication.step_size,
        "restored_version": publication.restored_version,
        "restore_reason": publication.restore_reason,
        "opened_at": record.opened_at,
        "closed_at": record.closed_at,
        "published_at": publication.published_at,
        "committed_at": commitment.committed_at,
        "timings": publication.timings,
    }
    return RoundSummary(fields, accuracies)


def build_report(
    committed: CommittedRound, tensor_names: dict[str, tuple[str, ...]], revision: int | None = None
) -> dict[str, Any]:
    """`tensor_names` maps each layer's name to its tensors."""
    summary, record = summarize_round(committed, revision), committed.record
    publication, commitment = _get_committed_parts(record)
    members = {
        member_id: {"accuracy": None}
        | (
            dict(zip(("last_known_version", "last_known_accuracy"), known[:2], strict=True))
            if known
            else {}
        )
        for member_id, known in commitment.last_known.items()
    } | {
        evaluation.member_id: _describe_evaluation(evaluation)
        for evaluation in committed.evaluations
        if evaluation.member_id in summary.accuracies
    }
    rejections = publication.rejections
    return summary.fields | {
        "updates": [vars(u) for u in publication.updates if u.member_id not in rejections],
        "rejected_updates": [
            vars(update) | {"reason": rejections[update.member_id]}
            for update in publication.updates
            if update.member_id in rejections
        ],
        "evaluations": {member_id: vars(one) for member_id, one in record.evaluations.items()},
        "restore_version": record.restore_version,
        "removed_member_ids": record.removed_member_ids,
        "outlier_member_ids": publication.outlier_member_ids,
        "members": dict(sorted(members.items())),
        "layers": [
            vars(layer)
            | {"tensor_names": [t for name in layer.layer_names for t in tensor_names[name]]}
            for layer in publication.layers
        ],
    }


def _describe_evaluation(evaluation: StoredEvaluation) -> dict[str, Any]:
    description: dict[str, Any] = {
        "state": evaluation.state,
        "accuracy": None,
        "sample_count": evaluation.sample_count,
    }
    if evaluation.uses_local_tensors:
        description["uses_local_tensors"] = True
    if evaluation.state != "evaluated":
        return description
    description |= {"accuracy": evaluation.accuracy, "loss": evaluation.loss}
    if evaluation.accuracy is not None:
        description["confidence_interval"] = compute_confidence_interval(
            evaluation.accuracy, evaluation.sample_count
        )
    if evaluation.metrics:
        description["metrics"] = evaluation.metrics
    if evaluation.balanced_accuracy is not None:
        description |= {metric: getattr(evaluation, metric) for metric in _CONFUSION_METRICS}
    return description


def _summarize_confusion_metrics(
    evaluations: Sequence[StoredEvaluation],
) -> dict[str, float | None]:
    fields: dict[str, float | None] = {}
    for metric in _CONFUSION_METRICS:
        values = [value for one in evaluations if (value := getattr(one, metric)) is not None]
        scores = summarize_accuracies(values) if values else None
        fields[f"mean_{metric}"] = scores.mean if scores else None
        fields[f"worst_decile_{metric}"] = scores.worst_decile if scores else None
    return fields
