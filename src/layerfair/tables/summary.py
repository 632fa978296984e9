"""Summarize a member's table as its contribution to a request for statistics."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import (
    MAX_CATEGORY_LENGTH,
    MAX_CONTRIBUTION_BYTES,
    Contribution,
    NumericSummary,
    StatisticsRequest,
)

if TYPE_CHECKING:
    import pandas as pd


def _summarize_numbers(column: NDArray[np.float64], edges: Sequence[float]) -> NumericSummary:
    """The sums are exactly rounded, so the summary does not depend on the order of the rows."""
    values = column[~np.isnan(column)]
    mean = math.fsum(values) / max(1, len(values))
    residual = math.fsum(values - mean) / max(1, len(values))
    bin_indexes = np.searchsorted(edges, values, side="right")
    return NumericSummary(
        count=len(values),
        mean=mean,
        mean_residual=residual,
        squared_deviation_sum=math.fsum((values - mean - residual) ** 2),
        bin_counts=np.bincount(bin_indexes, minlength=len(edges) + 1).tolist() if edges else [],
    )


def _count_categories(table: "pd.DataFrame", name: str) -> dict[str, int]:
    counts = Counter(filter(None, table[name].tolist()))
    if len(longest := max(counts, key=len, default="")) > MAX_CATEGORY_LENGTH:
        raise ConfigurationError(
            f"category {longest!r:.40} in column {name!r} has {len(longest)} characters; "
            f"the limit is {MAX_CATEGORY_LENGTH}"
        )
    return dict(sorted(counts.items()))


def summarize_table(table: "pd.DataFrame", request: StatisticsRequest) -> Contribution:
    """`table` is a result of `read_table` with the request's columns."""
    if len(table) == 0:
        raise ConfigurationError("the table has a header, but no rows")
    categorical = {name: _count_categories(table, name) for name in request.categorical_columns}
    numeric = {
        name: _summarize_numbers(table[name].to_numpy(), request.histogram_edges.get(name, ()))
        for name in request.numeric_columns
    }
    contribution = Contribution(row_count=len(table), numeric=numeric, categorical=categorical)
    if (size := len(contribution.model_dump_json().encode())) > MAX_CONTRIBUTION_BYTES:
        name = max(categorical, key=lambda name: len(categorical[name]))
        raise ConfigurationError(
            f"the contribution has {size} bytes, and the limit is {MAX_CONTRIBUTION_BYTES}. "
            f"Column {name!r} has {len(categorical[name])} categories; if it holds identifiers or "
            "free text, ask the operator for a request without it"
        )
    return contribution
