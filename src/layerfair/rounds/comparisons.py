"""Members' evaluations of a challenger's release and its champion's, on the same rows."""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from layerfair._support.serialization import encode_json
from layerfair.aggregation.paired_comparison import PairedEvaluation, list_score_pairs
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.evaluations import BoundEvaluation, reduce_evaluation
from layerfair.rounds.records import StoredEvaluation, find_record, list_records
from layerfair.rounds.releases.records import Release


@dataclass(frozen=True)
class ReleasePair:
    challenger: Release
    champion: Release

    @property
    def digests(self) -> tuple[str, str]:
        return self.challenger.model.digest, self.champion.model.digest


@dataclass(frozen=True)
class StoredComparison:
    """A member's latest one, among the challenger's keys."""

    digests: tuple[str, str]
    challenger: StoredEvaluation
    champion: StoredEvaluation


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
    """The lowest mean of both scores selects these members, since either one would bias `gain`."""
    challenger_failure_count: int
    """Members with a NaN or infinite loss for the challenger, whom both groups omit."""
    champion_failure_count: int


def get_comparison_key(member_id: str) -> str:
    return keys.build_key(keys.COMPARISONS, member_id)


def has_compared(snapshot: Snapshot, member_id: str, releases: ReleasePair) -> bool:
    stored = find_record(snapshot, get_comparison_key(member_id), StoredComparison)
    return stored is not None and stored.digests == releases.digests


def plan_comparison(
    releases: ReleasePair | None, challenger: BoundEvaluation, champion: BoundEvaluation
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
    )
    return Transaction(puts={get_comparison_key(member_id): encode_json(stored)})


def list_current_comparisons(snapshot: Snapshot, releases: ReleasePair) -> list[StoredComparison]:
    stored = list_records(snapshot, keys.COMPARISONS, StoredComparison)
    return [item for item in stored if item.digests == releases.digests]


def summarize_comparisons(
    comparisons: Sequence[StoredComparison], primary_metric: str
) -> ComparisonResult | None:
    """Use the first metric that most members report for both, as release decisions do."""
    measured = [item for item in comparisons if item.challenger.sample_count]
    evaluations = {
        item.challenger.member_id: PairedEvaluation(
            item.challenger.summarize(), item.champion.summarize()
        )
        for item in measured
        if item.challenger.state == item.champion.state == "evaluated"
    }
    if not evaluations or not (all_pairs := list_score_pairs(evaluations, 1, primary_metric)):
        return None
    pairs = all_pairs[0]
    sign = -1 if pairs.metric == "loss" else 1

    def summarize_group(indexes: Sequence[int]) -> GroupResult:
        gains, count = pairs.gains[list(indexes)].tolist(), len(indexes)
        return GroupResult(
            member_count=count,
            challenger=sign * float(pairs.candidate[list(indexes)].mean()),
            champion=sign * float(pairs.release[list(indexes)].mean()),
            gain=statistics.fmean(gains),
            standard_error=statistics.stdev(gains) / math.sqrt(count) if count > 1 else None,
        )

    order = np.argsort(pairs.candidate + pairs.release, kind="stable").tolist()
    return ComparisonResult(
        pairs.metric,
        summarize_group(order),
        summarize_group(order[: math.ceil(len(order) / 10)]),
        sum(item.challenger.state == "failed" for item in measured),
        sum(item.champion.state == "failed" for item in measured),
    )
