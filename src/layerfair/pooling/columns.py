"""Pool the members' column summaries, and withhold what fewer than the minimum of members have.

Variances are combined as in Chan, Golub and LeVeque, "Updating formulae and a pairwise algorithm
for computing sample variances" (1979).
"""

import math
from array import array
from collections import Counter
from collections.abc import Sequence

import numpy as np

from layerfair.errors import RequestError
from layerfair.protocol.statistics import (
    CategoricalStatistics,
    Contribution,
    Histogram,
    NumericStatistics,
    NumericSummary,
    StatisticsRequest,
    StatisticsResult,
)

MAX_POOLED_CATEGORY_COUNT = 1_000_000


class _NumericColumn:
    def __init__(self, edges: Sequence[float]) -> None:
        self.member_count = 0
        self._edges = edges
        self._moments = array("d")
        self._bin_counts = [0] * (len(edges) + 1)
        self._bin_member_masks = [0] * (len(edges) + 1)

    def add_summary(self, summary: NumericSummary) -> None:
        if summary.count == 0:
            return
        self._moments.extend(
            (summary.count, summary.mean, summary.mean_residual, summary.squared_deviation_sum)
        )
        for index, count in enumerate(summary.bin_counts):
            if count:
                self._bin_counts[index] += count
                self._bin_member_masks[index] |= 1 << self.member_count
        self.member_count += 1

    def compute_statistics(self, row_count: int, min_member_count: int) -> NumericStatistics:
        counts, means, residuals, deviation_sums = np.reshape(self._moments, (-1, 4)).T
        count = int(counts.sum())
        origin = math.fsum(counts * means) / count
        offsets = (means - origin) + residuals
        mean_offset = math.fsum(counts * offsets) / count
        deviation_sum = math.fsum(deviation_sums + counts * (offsets - mean_offset) ** 2)
        return NumericStatistics(
            count=count,
            missing_count=row_count - count,
            mean=origin + mean_offset,
            variance=deviation_sum / count,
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
        self.row_counts = Counter[str]()
        self._member_counts = Counter[str]()

    def add_frequencies(self, frequencies: dict[str, int]) -> None:
        self.member_count += bool(frequencies)
        self.row_counts.update(frequencies)
        self._member_counts.update(frequencies.keys())

    def compute_statistics(self, row_count: int, min_member_count: int) -> CategoricalStatistics:
        names = [name for name, count in self._member_counts.items() if count >= min_member_count]
        names.sort(key=lambda name: (-self.row_counts[name], name))
        frequencies, count = (
            {name: self.row_counts[name] for name in names},
            self.row_counts.total(),
        )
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

    def add_contribution(self, contribution: Contribution) -> None:
        """`contribution` must have passed `check_against` for the request."""
        self._member_count += 1
        self._row_count += contribution.row_count
        for name, summary in contribution.numeric.items():
            self._numeric[name].add_summary(summary)
        for name, frequencies in contribution.categorical.items():
            self._categorical[name].add_frequencies(frequencies)
        sizes = {name: len(column.row_counts) for name, column in self._categorical.items()}
        if sum(sizes.values()) > MAX_POOLED_CATEGORY_COUNT:
            raise RequestError(
                "conflict",
                f"the members have over {MAX_POOLED_CATEGORY_COUNT} distinct categories, most in "
                f"column {max(sizes, key=sizes.__getitem__)!r}; request statistics without it",
            )

    def compute_result(self) -> StatisticsResult:
        min_count = self._request.min_member_count
        numeric = {
            name: column.compute_statistics(self._row_count, min_count)
            for name, column in self._numeric.items()
            if column.member_count >= min_count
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
