"""Pool the members' column summaries, and withhold what fewer than the minimum of members have.

Variances are combined as in Chan, Golub and LeVeque, "Updating formulae and a pairwise algorithm
for computing sample variances" (1979).
"""

import math
import shlex
from array import array
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import RequestError
from layerfair.pooling.spellings import CategoryCounts
from layerfair.protocol.statistics import (
    CategoricalStatistics,
    Contribution,
    Histogram,
    NumericStatistics,
    NumericSummary,
    StatisticsRequest,
    StatisticsResult,
    normalize_column_name,
)

MAX_POOLED_CATEGORY_COUNT = 1_000_000
# Fewer than the minimum of members may not multiply a standard deviation by more than this. The
# other members need enough values to estimate theirs.
_MAX_DEVIATION_RATIO, _MIN_OTHER_VALUE_COUNT = 10.0, 10
# One member's limit in a heavy tail. A higher one accepts errors in ordinary skewed amounts, and a
# lower one refuses more genuine Pareto tails: see journal/bugs/heavy-tailed-column-refused.md.
_MAX_HEAVY_TAIL_RATIO = 25.0
# Its signs: a variance of this many squared means, and members' variances that differ this much.
_MIN_RELATIVE_VARIANCE, _MIN_VARIANCE_RATIO = 3.0, 2.0
# The norm of a member's values, as a multiple of a total among them that exceeds the limit of 10.
_MAX_TOTAL_NORM_RATIO = 1.05
# Half of the other members need a sum of this many norms, which values around 0 rarely reach.
_MIN_TYPICAL_SUM_RATIO = 3.0
# Of a value that was stored as float32, and of a difference that should be 0.
_RELATIVE_ROUNDING_ERROR, _ABSOLUTE_ROUNDING_ERROR = 2.0**-23, 1e-12


def is_rounding_error(mean: float, variance: float) -> bool:
    """Return whether values with these moments may be equal, apart from rounding errors."""
    max_deviation = max(_RELATIVE_ROUNDING_ERROR * abs(mean), _ABSOLUTE_ROUNDING_ERROR)
    return math.sqrt(variance) <= max_deviation


def _pool_moments(moments: NDArray[np.float64]) -> tuple[int, float, float]:
    """Return the count, the mean and the variance."""
    counts, means, residuals, deviation_sums = moments.T
    count = int(counts.sum())
    origin = math.fsum(counts * means) / count
    offsets = (means - origin) + residuals
    mean_offset = math.fsum(counts * offsets) / count
    deviation_sum = math.fsum(deviation_sums + counts * (offsets - mean_offset) ** 2)
    return count, origin + mean_offset, deviation_sum / count


def _may_have_error(
    minority: NDArray[np.float64], others: NDArray[np.float64], other_mean: float
) -> bool:
    """Return whether the sums of `minority` show a wrong unit or a total, or cannot show either."""
    counts, means, _, deviation_sums = np.vstack([minority, others]).T
    sums = math.copysign(1, other_mean) * counts * means
    norms = np.sqrt(deviation_sums + counts * means**2)
    # Values of one sign have a sum of at least their norm. Values that cancel hide a wrong unit.
    margins = (sums - _MIN_TYPICAL_SUM_RATIO * norms)[len(minority) :]
    if (sums < (1 - _RELATIVE_ROUNDING_ERROR) * norms).any() or np.mean(margins > 0) < 0.5:
        return True
    # A wrong unit raises a member's sum by far more than its two largest values.
    max_sums = _MAX_DEVIATION_RATIO * counts * abs(other_mean) + np.sqrt(2 * deviation_sums)
    # A row of totals is half of the sum, and nearly all of the norm.
    has_total = (sums <= 2 * norms) & (2 * norms <= _MAX_TOTAL_NORM_RATIO * sums) & (sums > 0)
    return bool(((sums > max_sums) | has_total)[: len(minority)].any())


def _compute_max_ratio(minority: NDArray[np.float64], others: NDArray[np.float64]) -> float:
    """Return the factor by which `minority` may multiply the standard deviation of `others`.

    It is higher if `others` show a heavy tail, of which a single value often sets the variance.
    """
    _, mean, variance = _pool_moments(others)
    variances = [total / count for count, _, _, total in others if total > 0]
    if not variances or _may_have_error(minority, others, mean):
        return _MAX_DEVIATION_RATIO
    # Neither sign suffices: a mean near 0 gives the first, and dissimilar members the second.
    relative_variance = variance / max(mean**2, _ABSOLUTE_ROUNDING_ERROR**2)
    variance_ratio = max(variances) / min(variances)
    is_heavy = relative_variance > _MIN_RELATIVE_VARIANCE and variance_ratio > _MIN_VARIANCE_RATIO
    # The largest value is t times the (j + 1)th with a probability near j / t.
    return len(minority) * _MAX_HEAVY_TAIL_RATIO if is_heavy else _MAX_DEVIATION_RATIO


class _NumericColumn:
    def __init__(self, edges: Sequence[float]) -> None:
        self.member_count = 0
        self._member_ids: list[str] = []
        self._edges = edges
        self._moments = array("d")
        self._bin_counts = [0] * (len(edges) + 1)
        self._bin_member_masks = [0] * (len(edges) + 1)

    def add_summary(self, member_id: str, summary: NumericSummary) -> None:
        if summary.count == 0:
            return
        self._member_ids.append(member_id)
        self._moments.extend(
            (summary.count, summary.mean, summary.mean_residual, summary.squared_deviation_sum)
        )
        for index, count in enumerate(summary.bin_counts):
            if count:
                self._bin_counts[index] += count
                self._bin_member_masks[index] |= 1 << self.member_count
        self.member_count += 1

    def is_publishable(self, name: str, min_member_count: int, is_extreme_allowed: bool) -> bool:
        """Return False if too few members have values, or values that vary.

        Raise if the variance comes from too few members, unless `is_extreme_allowed`. It would
        disclose their extreme values, and distort every member's features.
        """
        if self.member_count < min_member_count:
            return False
        moments = np.reshape(self._moments, (-1, 4))
        _, mean, variance = _pool_moments(moments)
        if is_rounding_error(mean, variance):
            return True
        counts, means, _, deviation_sums = moments.T
        mean_squares = deviation_sums / counts + (means - np.median(means)) ** 2
        order = np.lexsort((self._member_ids, -mean_squares))

        def is_dominant(member_count: int) -> bool:
            minority, others = np.split(moments[order], [member_count])
            count, _, other_variance = _pool_moments(others)
            is_exceeded = variance > _compute_max_ratio(minority, others) ** 2 * other_variance
            return is_exceeded and count >= _MIN_OTHER_VALUE_COUNT

        max_count = min(min_member_count - 1, (self.member_count - 1) // 2)
        if not (dominant_count := next(filter(is_dominant, range(1, max_count + 1)), 0)):
            return True
        if is_rounding_error(*_pool_moments(moments[order[max_count:]])[1:]):
            return False
        if is_extreme_allowed:
            return True
        member_ids = ", ".join(repr(self._member_ids[index]) for index in order[:dominant_count])
        raise RequestError(
            "conflict",
            f"in column {name!r}, the values of {member_ids:.400} multiply the other members' "
            f"standard deviation by over {_MAX_DEVIATION_RATIO:g}. Each must correct its unit or "
            "limit its extreme values, and contribute again with --replace. If they confirm the "
            "values, and accept that the variance discloses the largest, publish with "
            f"--allow-extreme {shlex.quote(name)}",
        )

    def compute_statistics(self, row_count: int, min_member_count: int) -> NumericStatistics:
        count, mean, variance = _pool_moments(np.reshape(self._moments, (-1, 4)))
        return NumericStatistics(
            count=count,
            missing_count=row_count - count,
            mean=mean,
            variance=variance,
            histogram=self._merge_bins(min_member_count) if self._edges else None,
        )

    def _merge_bins(self, min_member_count: int) -> Histogram:
        """Merge adjacent bins until each has the values of `min_member_count` members.

        Empty bins are merged too, since their edges would bracket one member's minimum or maximum.
        """
        edges, counts, member_mask = list[float](), [0], 0
        for index, count in enumerate(self._bin_counts):
            counts[-1] += count
            member_mask |= self._bin_member_masks[index]
            if member_mask.bit_count() >= min_member_count and index < len(self._edges):
                edges.append(self._edges[index])
                counts.append(0)
                member_mask = 0
        if member_mask.bit_count() < min_member_count:
            edges, counts = edges[:-1], [*counts[:-2], sum(counts[-2:])]
        return Histogram(edges=edges, counts=counts)


class _CategoricalColumn:
    def __init__(self) -> None:
        self.member_count = 0
        self.counts = CategoryCounts()

    def add_frequencies(self, frequencies: dict[str, int]) -> None:
        self.member_count += bool(frequencies)
        self.counts.add_frequencies(frequencies)

    def compute_statistics(self, row_count: int, min_member_count: int) -> CategoricalStatistics:
        frequencies = self.counts.compute_frequencies(min_member_count)
        count = self.counts.row_counts.total()
        return CategoricalStatistics(
            count=count,
            missing_count=row_count - count,
            frequencies=frequencies,
            other_count=count - sum(frequencies.values()),
        )


class StatisticsPool:
    """The result does not depend on the order of the contributions."""

    def __init__(self, request: StatisticsRequest) -> None:
        self._request = request
        self._member_count = self._row_count = 0
        self._numeric = {
            name: _NumericColumn(request.histogram_edges.get(name, ()))
            for name in request.numeric_columns
        }
        self._categorical = {name: _CategoricalColumn() for name in request.categorical_columns}

    def add_contribution(self, member_id: str, contribution: Contribution) -> None:
        """`contribution` must have passed `check_against` for the request."""
        self._member_count += 1
        self._row_count += contribution.row_count
        for name, summary in contribution.numeric.items():
            self._numeric[name].add_summary(member_id, summary)
        for name, frequencies in contribution.categorical.items():
            self._categorical[name].add_frequencies(frequencies)
        sizes = {name: len(column.counts.row_counts) for name, column in self._categorical.items()}
        if sum(sizes.values()) > MAX_POOLED_CATEGORY_COUNT:
            raise RequestError(
                "conflict",
                f"the members have over {MAX_POOLED_CATEGORY_COUNT} distinct categories, most in "
                f"column {max(sizes, key=sizes.__getitem__)!r}; request statistics without it",
            )

    def compute_result(self, extreme_columns: Collection[str] = ()) -> StatisticsResult:
        """In `extreme_columns`, the variance may come from fewer than the minimum of members."""
        min_count = self._request.min_member_count
        extreme_names = set(map(normalize_column_name, extreme_columns))
        numeric = {
            name: column.compute_statistics(self._row_count, min_count)
            for name, column in self._numeric.items()
            if column.is_publishable(name, min_count, normalize_column_name(name) in extreme_names)
        }
        categorical = {
            name: column.compute_statistics(self._row_count, min_count)
            for name, column in self._categorical.items()
            if column.member_count >= min_count
        }
        published_names = numeric.keys() | categorical.keys()
        return StatisticsResult(
            member_count=self._member_count,
            row_count=self._row_count,
            numeric=numeric,
            categorical=categorical,
            withheld_columns=[n for n in self._request.columns if n not in published_names],
        )
