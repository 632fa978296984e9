"""Members' evaluations of a challenger's release and its champion's, on the same rows."""

import math
import statistics
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, replace

import numpy as np

from layerfair._support.serialization import encode_json
from layerfair.aggregation.member_harm import list_clear_falls, record_falls
from layerfair.aggregation.paired_comparison import (
    MemberFall,
    PairedEvaluation,
    ScorePairs,
    collect_score_pairs,
    drop_noisy_members,
    list_score_pairs,
)
from layerfair.aggregation.ranks import compute_outlier_limit
from layerfair.aggregation.releases import describe_harm
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.primary_metric import DEFAULT_PRIMARY_METRIC
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation, reduce_evaluation
from layerfair.rounds.records import StoredEvaluation, find_record
from layerfair.rounds.releases.records import Release
from layerfair.rounds.stand_ins import get_valid_targets

# Even a fall that most members shared delays a promotion for this many release intervals.
_RECENT_INTERVAL_COUNT = 3


@dataclass(frozen=True)
class ReleasePair:
    challenger: Release
    champion: Release
    primary_metric: str
    """The champion's, in which members compare the two."""

    @property
    def digests(self) -> tuple[str, str]:
        return self.challenger.model.digest, self.champion.model.digest


@dataclass(frozen=True)
class StoredComparison:
    """A member's latest one, among the challenger's keys."""

    digests: tuple[str, str]
    challenger: StoredEvaluation
    champion: StoredEvaluation
    primary_metric: str = DEFAULT_PRIMARY_METRIC
    """The one that was requested. Release 0.5.0 did not store it."""
    first_unharmed_version: int | None = None
    """The challenger's version from which none of the member's comparisons had a clear fall."""

    def summarize(self) -> PairedEvaluation:
        return PairedEvaluation(self.challenger.summarize(), self.champion.summarize())

    def is_current(self, releases: ReleasePair) -> bool:
        """After a change of the primary metric, it counts only if it has scores in the new one."""
        return self.digests == releases.digests and (
            self.primary_metric == releases.primary_metric
            or bool(collect_score_pairs({"": self.summarize()}, releases.primary_metric).member_ids)
        )


@dataclass(frozen=True)
class GroupResult:
    """Mean scores of one group of members. With the metric "loss", lower ones are better."""

    member_count: int
    challenger: float
    champion: float
    gain: float
    """Positive if the challenger is better, in every metric."""
    standard_error: float | None
    """Of `gain`, from the differences between the members. None for one member."""


@dataclass(frozen=True)
class ComparisonResult:
    metric: str
    all_members: GroupResult
    worst_decile: GroupResult
    """The lowest mean of both scores selects these members, since either one would bias `gain`.
    As in release decisions, the noise of members with one or two rare rows is omitted."""
    challenger_failure_count: int
    """Members with a NaN or infinite loss for the challenger, whom both groups omit."""
    champion_failure_count: int
    harm: str | None = None
    """Why the release rules that protect members would refuse the challenger, or None."""


def get_comparison_key(member_id: str) -> str:
    return keys.build_key(keys.COMPARISONS, member_id)


def has_compared(snapshot: Snapshot, member_id: str, releases: ReleasePair) -> bool:
    stored = find_record(snapshot, get_comparison_key(member_id), StoredComparison)
    return stored is not None and stored.is_current(releases)


def plan_comparison(
    snapshot: Snapshot,
    releases: ReleasePair | None,
    challenger: BoundEvaluation,
    champion: BoundEvaluation,
) -> Transaction:
    if releases is None or releases.digests != (challenger.digest, champion.digest):
        raise RequestError(
            "evaluation_window_closed", "the digests are not those of the two current releases"
        )
    counts = challenger.evaluation.sample_count, champion.evaluation.sample_count
    if counts[0] != counts[1]:
        raise InvalidUpdateError(
            f"both releases must be evaluated on the same rows, but sample_count is {counts[0]} "
            f"for the challenger and {counts[1]} for the champion"
        )
    member_id = challenger.member_id
    stored = StoredComparison(
        releases.digests,
        reduce_evaluation(member_id, releases.challenger.version, challenger.evaluation),
        reduce_evaluation(member_id, releases.champion.version, champion.evaluation),
        releases.primary_metric,
    )
    key = get_comparison_key(member_id)
    if counts[0] and not list_harmed_ids([stored], releases.primary_metric):
        previous = find_record(snapshot, key, StoredComparison)
        version = previous.first_unharmed_version if previous else None
        version = releases.challenger.version if version is None else version
        stored = replace(stored, first_unharmed_version=version)
    return Transaction(puts={key: encode_json(stored)})


def record_promotion_falls(
    falls: Mapping[str, MemberFall], comparisons: Sequence[StoredComparison], primary_metric: str
) -> dict[str, MemberFall]:
    """Return the champion's `ReleaseState.falls` once the challenger is its release."""
    evaluations = {
        item.challenger.member_id: item.summarize()
        for item in comparisons
        if item.challenger.sample_count
    }
    if not (all_pairs := list_score_pairs(evaluations, 1, primary_metric)):
        return dict(falls)
    outlier_limit = compute_outlier_limit(len(evaluations))
    return record_falls(falls, evaluations, all_pairs[:1], outlier_limit, primary_metric)


def list_harmed_ids(
    comparisons: Sequence[StoredComparison], primary_metric: str
) -> tuple[str, ...]:
    return list_clear_falls(record_promotion_falls({}, comparisons, primary_metric))


def check_earlier_falls(
    result: ComparisonResult,
    comparisons: Sequence[StoredComparison],
    releases: ReleasePair,
    interval: int,
) -> ComparisonResult:
    """Return `result` with a `harm` if too many outdated `comparisons` clearly fell.

    A challenger's first releases are worse for everybody. So an old fall counts only if half of the
    members that have compared again had none by then. `interval` is its `release_interval`.
    """
    unharmed_versions = [
        math.inf if item.first_unharmed_version is None else item.first_unharmed_version
        for item in comparisons
        if item.is_current(releases) and item.challenger.sample_count
    ]
    min_version = min(
        releases.challenger.version - _RECENT_INTERVAL_COUNT * interval,
        statistics.median_low(unharmed_versions or [math.inf]),
    )
    counted = [item for item in comparisons if item.challenger.version >= min_version]
    outdated = [item for item in counted if not item.is_current(releases)]
    count = len(list_harmed_ids(outdated, releases.primary_metric))
    if result.harm or count <= compute_outlier_limit(len(counted)):
        return result
    harm = f"it was clearly worse for {count} members that have not compared again since"
    return replace(result, harm=harm)


def check_stand_ins(
    result: ComparisonResult,
    challenger: Snapshot,
    champion: Snapshot,
    uncompared_ids: Set[str],
    member_count: int,
) -> ComparisonResult:
    """Return `result` with a `harm` if too many of `uncompared_ids` lack their stand-in.

    Forgetting those members makes the challenger better for the ones that attend and compare.
    """
    protected_ids = uncompared_ids & get_valid_targets(champion).keys()
    count = len(protected_ids - get_valid_targets(challenger).keys())
    if result.harm or count <= compute_outlier_limit(member_count):
        return result
    harm = (
        f"it may have forgotten {count} absent members, which have a stand-in only in the champion "
        "and have not compared the releases"
    )
    return replace(result, harm=harm)


def summarize_comparisons(
    comparisons: Sequence[StoredComparison], primary_metric: str
) -> ComparisonResult | None:
    """Use the first metric that most members report for both, as release decisions do."""
    measured = [item for item in comparisons if item.challenger.sample_count]
    evaluations = {
        item.challenger.member_id: item.summarize()
        for item in measured
        if item.challenger.state == item.champion.state == "evaluated"
    }
    if not evaluations or not (all_pairs := list_score_pairs(evaluations, 1, primary_metric)):
        return None
    pairs = all_pairs[0]
    sign = -1 if pairs.metric == "loss" else 1

    def summarize_group(pairs: ScorePairs, divisor: int) -> GroupResult:
        order = np.argsort(pairs.candidate + pairs.release, kind="stable")
        indexes = order[: math.ceil(len(order) / divisor)]
        gains, count = pairs.gains[indexes].tolist(), len(indexes)
        return GroupResult(
            member_count=count,
            challenger=sign * float(pairs.candidate[indexes].mean()),
            champion=sign * float(pairs.release[indexes].mean()),
            gain=statistics.fmean(gains),
            standard_error=statistics.stdev(gains) / math.sqrt(count) if count > 1 else None,
        )

    outlier_limit = compute_outlier_limit(len(evaluations))
    return ComparisonResult(
        pairs.metric,
        summarize_group(pairs, 1),
        summarize_group(drop_noisy_members(pairs, outlier_limit), 10),
        sum(item.challenger.state == "failed" for item in measured),
        sum(item.champion.state == "failed" for item in measured),
        describe_harm(evaluations, pairs, outlier_limit, primary_metric),
    )
