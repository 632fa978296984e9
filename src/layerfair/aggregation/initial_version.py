"""Compare the first candidate with the model's initial version, which members evaluated earlier."""

from collections.abc import Container, Mapping

import numpy as np

from layerfair.aggregation.paired_comparison import PairedEvaluation
from layerfair.aggregation.ranks import compute_outlier_limit, compute_winsorized_mean
from layerfair.aggregation.records import AggregatorState, MemberLoss

# One member cannot choose the clipped mean of this many.
_MIN_PAIRED_COUNT = 3
# Between a few members, a smaller gain over the initial version's score may be chance.
_MIN_SCORE_GAIN = 0.05


def find_initial_version(losses: Mapping[str, MemberLoss]) -> int | None:
    """Return the earliest version of this model that a member has evaluated."""
    return min((loss.first_version for loss in losses.values()), default=None)


def _list_baselines(losses: Mapping[str, MemberLoss]) -> list[dict[str, MemberLoss]]:
    """Return the records of the initial version's members, and those of the earliest three.

    The first alone may have atypical losses, and the second may be of a version that is worse.
    """
    versions = sorted(loss.first_version for loss in losses.values())[:_MIN_PAIRED_COUNT]
    return [
        {key: loss for key, loss in losses.items() if loss.first_version <= version}
        for version in {*versions[:1], *versions[-1:]}
    ]


def list_required_versions(state: AggregatorState, release_version: int | None) -> list[int]:
    """Return the versions that may become candidates or be restored, and must stay retained.

    They include the initial version while it has no release, and training has raised the losses.
    """
    versions, version = [state.guard.last_good_version], find_initial_version(state.losses)
    if version is None or (release_version is not None and release_version >= version):
        return versions
    latest = {key: loss.latest for key, loss in state.losses.items() if loss.version > version}
    outlier_limit = compute_outlier_limit(len(state.losses))
    has_risen = any(
        _estimate_change(latest, {key: loss.first for key, loss in item.items()}, outlier_limit) > 0
        for item in _list_baselines(state.losses)
    )
    return [*versions, version] if has_risen else versions


def needs_initial_comparison(
    losses: Mapping[str, MemberLoss],
    candidate_version: int,
    is_proposed_by_guard: bool,
    retained_versions: Container[int],
) -> bool:
    """Return False for a first candidate that no earlier version could replace."""
    version = find_initial_version(losses)
    return version != candidate_version and (
        version in retained_versions or not is_proposed_by_guard
    )


def is_worse_than_initial(
    evaluations: Mapping[str, PairedEvaluation],
    earlier_losses: Mapping[str, MemberLoss],
    outlier_limit: int,
) -> bool:
    """Return whether the candidate's losses exceed those of the initial version by a tenth.

    Class weights can raise the reported loss from its first value, so a clearly higher AUC or
    balanced accuracy excuses that. A false result only releases an earlier version first, so
    there is no margin for noise.
    """
    baselines = _list_baselines(earlier_losses)
    return any(_exceeds_losses(evaluations, initial, outlier_limit) for initial in baselines)


def _exceeds_losses(
    evaluations: Mapping[str, PairedEvaluation],
    initial: Mapping[str, MemberLoss],
    outlier_limit: int,
) -> bool:
    candidates = {key: pair.candidate for key, pair in evaluations.items()}
    scores = {k: e.balanced_accuracy if e.auc is None else e.auc for k, e in candidates.items()}
    initial_scores = {key: loss.first_score for key, loss in initial.items()}
    if _estimate_change(scores, initial_scores, outlier_limit) > _MIN_SCORE_GAIN:
        return False
    losses = {key: evaluation.loss for key, evaluation in candidates.items()}
    initial_losses = {key: loss.first for key, loss in initial.items()}
    tolerance = float(np.median(np.abs(list(initial_losses.values())))) / 10
    return _estimate_change(losses, initial_losses, outlier_limit) > tolerance


def _estimate_change(
    new_values: Mapping[str, float | None],
    old_values: Mapping[str, float | None],
    outlier_limit: int,
) -> float:
    """Return the clipped mean of the members' changes. If too few have both, compare medians."""
    new, old = (
        {key: value for key, value in sorted(values.items()) if value is not None}
        for values in (new_values, old_values)
    )
    if not (new and old):
        return 0.0
    changes = [new[key] - old[key] for key in new if key in old]
    if len(changes) >= _MIN_PAIRED_COUNT:
        return compute_winsorized_mean(np.array(changes), outlier_limit)
    return float(np.median(list(new.values())) - np.median(list(old.values())))
