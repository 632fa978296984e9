"""Validation of the inputs of `FairAggregator`, as the server's admission does it."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from numbers import Integral
from typing import Any

from layerfair.aggregation import EvaluationSummary, UpdateSummary
from layerfair.aggregation.fairness_score import summarize_evaluation
from layerfair.errors import ConfigurationError, InvalidUpdateError
from layerfair.in_process.row_matrix import RowData
from layerfair.in_process.threads import MapFunction
from layerfair.protocol.encodings import Encoding
from layerfair.protocol.evaluation import (
    Evaluation,
    validate_evaluation,
    validate_sample_count,
    validate_score,
)
from layerfair.tensors import ModelSchema
from layerfair.tensors.gradients import Delta

Evaluations = Mapping[str, Evaluation | EvaluationSummary]


@dataclass(frozen=True)
class MemberUpdate:
    """`delta` is `record_update`'s, or trained minus base weights. `loss` is that of the base.

    `base_version` defaults to the latest version. `delta` is rounded as an upload in `encoding`
    would be, which defaults to the aggregator's `encodings.upload_dtype`. The update does not count
    in the averages of `local_buffer_names`, nor of the local tensors of a recorded `delta`.
    """

    member_id: str
    delta: Mapping[str, Any]
    loss: float | None
    sample_count: int
    base_version: int | None = None
    encoding: Encoding | None = None
    local_buffer_names: Collection[str] = ()


def admit_updates(
    updates: Sequence[MemberUpdate | UpdateSummary],
    read_delta: Callable[[int], RowData],
    schema: ModelSchema,
    latest_version: int,
    max_staleness: int,
    map_tasks: MapFunction,
) -> tuple[tuple[UpdateSummary, ...], dict[str | None, RowData], dict[int, str]]:
    """Return each member's last valid summary and row, and by index the reasons for the others.

    `read_delta(index)` returns the row of `updates[index]`, or raises InvalidUpdateError.
    """

    def validate_update(index: int) -> tuple[UpdateSummary, RowData] | str:
        try:
            summary = _summarize_update(updates[index], schema, latest_version, max_staleness)
            return summary, read_delta(index)
        except InvalidUpdateError as error:
            return str(error)

    summaries, rejections = {}, {}
    rows: dict[str | None, RowData] = {}
    index_by_member: dict[str, int] = {}
    for index, result in enumerate(map_tasks(validate_update, range(len(updates)))):
        if isinstance(result, str):
            rejections[index] = result
            continue
        member_id = result[0].member_id
        if member_id in index_by_member:
            rejections[index_by_member[member_id]] = "superseded by a later update of the member"
        index_by_member[member_id] = index
        summaries[member_id], rows[member_id] = result
    return tuple(summaries.values()), rows, rejections


def _summarize_update(
    update: MemberUpdate | UpdateSummary,
    schema: ModelSchema,
    latest_version: int,
    max_staleness: int,
) -> UpdateSummary:
    """Return the update's scalars as built-in types, or raise InvalidUpdateError."""
    _validate_member_id(update.member_id)
    base_version = latest_version if update.base_version is None else update.base_version
    oldest_version = max(0, latest_version - max_staleness)
    is_integer = isinstance(base_version, Integral) and not isinstance(base_version, bool)
    if not (is_integer and oldest_version <= base_version <= latest_version):
        raise InvalidUpdateError(
            f"base_version must be an integer from {oldest_version} to {latest_version} "
            f"(max_staleness={max_staleness}), received {base_version!r:.80}"
        )
    if isinstance(update, UpdateSummary):
        local_indexes = update.local_buffer_indexes
    else:
        recorded_names = update.delta.local_names if isinstance(update.delta, Delta) else ()
        local_indexes = schema.find_local_buffers({*update.local_buffer_names, *recorded_names})
    return UpdateSummary(
        str(update.member_id),
        validate_score("loss", update.loss),
        validate_sample_count(update.sample_count),
        int(base_version),
        local_indexes,
    )


def summarize_evaluations(
    evaluations: Mapping[str, Evaluation | EvaluationSummary],
) -> tuple[dict[str, EvaluationSummary], dict[str, str]]:
    """Return (valid evaluations, reasons for the invalid ones), both by member ID."""
    summaries, rejections = {}, {}
    for member_id, evaluation in evaluations.items():
        try:
            _validate_member_id(member_id)
            summaries[member_id] = _summarize_valid_evaluation(evaluation)
        except InvalidUpdateError as error:
            rejections[member_id] = str(error)
    return summaries, rejections


def _summarize_valid_evaluation(evaluation: Evaluation | EvaluationSummary) -> EvaluationSummary:
    if not isinstance(evaluation, EvaluationSummary):
        return summarize_evaluation(validate_evaluation(evaluation))
    fields = evaluation.loss, evaluation.accuracy, evaluation.sample_count
    count = evaluation.balanced_sample_count
    return replace(
        _summarize_valid_evaluation(Evaluation(*fields, metrics=evaluation.named_scores)),
        balanced_sample_count=count and validate_sample_count(count, "balanced_sample_count"),
    )


def _validate_member_id(member_id: object) -> None:
    if not isinstance(member_id, str) or not member_id:
        raise InvalidUpdateError(f"member_id must be a non-empty str, received {member_id!r:.80}")


def validate_count(name: str, value: int, minimum: int) -> int:
    if not isinstance(value, int) or value < minimum:
        raise ConfigurationError(f"{name} must be an integer >= {minimum}, received {value!r}")
    return value
