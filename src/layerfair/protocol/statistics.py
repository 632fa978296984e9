"""Requests for statistics of the members' tables, their contributions, and the results."""

import re
import unicodedata
from itertools import pairwise
from typing import Annotated, Literal, Self, TypeVar

from pydantic import AfterValidator, BaseModel, ConfigDict, Field, ValidationError, model_validator

from layerfair.errors import ConfigurationError
from layerfair.protocol.report import Count, Timestamp

NAME_PATTERN = r"^[a-z0-9][a-z0-9_.-]{0,63}$"
DEFAULT_MIN_MEMBER_COUNT = 5
MAX_COLUMN_COUNT = 200
MAX_EDGE_COUNT = 100
MAX_CATEGORY_LENGTH = 200
MAX_CONTRIBUTION_BYTES = 256 * 1024
# These bounds keep the pooled sums of squares finite, and the pooled counts exact in float64.
MAX_MAGNITUDE = 1e100
_MAX_ROW_COUNT = 10**12

RequestState = Literal["open", "closed", "published", "cancelled"]
DocumentType = TypeVar("DocumentType", bound=BaseModel)


def validate_request_name(name: str) -> str:
    if not re.fullmatch(NAME_PATTERN, name):
        raise ConfigurationError(
            f"the name of statistics must be 1 to 64 lowercase letters, digits, '_', '.' or '-', "
            f"and start with a letter or digit; received {name!r:.80}"
        )
    return name


def normalize_column_name(name: str) -> str:
    """Return the form in which headers are compared: without case or surplus whitespace."""
    return " ".join(unicodedata.normalize("NFC", name).casefold().split())


def _validate_column_name(name: str) -> str:
    if not (name.strip() and name.isprintable()):
        raise ValueError("a column name must be printable and not blank")
    return name


def _validate_edges(edges: list[float]) -> list[float]:
    if any(lower >= upper for lower, upper in pairwise(edges)):
        raise ValueError(f"the edges must increase strictly, received {edges!r:.200}")
    return edges


ColumnName = Annotated[str, Field(max_length=100), AfterValidator(_validate_column_name)]
Value = Annotated[float, Field(ge=-MAX_MAGNITUDE, le=MAX_MAGNITUDE)]
Edges = Annotated[
    list[Value], Field(min_length=1, max_length=MAX_EDGE_COUNT), AfterValidator(_validate_edges)
]
RowCount = Annotated[int, Field(ge=0, le=_MAX_ROW_COUNT)]
Category = Annotated[str, Field(min_length=1, max_length=MAX_CATEGORY_LENGTH)]


class Document(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False)


def parse_document(
    document_type: type[DocumentType], content: bytes | str, description: str
) -> DocumentType:
    """Decode JSON, or raise a ConfigurationError that names the first invalid field."""
    try:
        return document_type.model_validate_json(content, strict=True)
    except ValidationError as error:
        detail = error.errors()[0]
    message = detail["msg"].removeprefix("Value error, ")
    if field := ".".join(map(str, detail["loc"])):
        value = "" if isinstance(detail["input"], dict | list) else f" = {detail['input']!r:.80}"
        message = f"{field:.200}{value}: {message}"
    raise ConfigurationError(f"{description} is invalid: {message}")


class StatisticsRequest(Document):
    numeric_columns: list[ColumnName] = []
    categorical_columns: list[ColumnName] = []
    histogram_edges: dict[ColumnName, Edges] = Field(default={}, description="By numeric column.")
    # With two contributors, each could subtract its own values from the result.
    min_member_count: int = Field(default=DEFAULT_MIN_MEMBER_COUNT, ge=3, le=1000)

    @property
    def columns(self) -> list[str]:
        return [*self.numeric_columns, *self.categorical_columns]

    @model_validator(mode="after")
    def _check_columns(self) -> Self:
        if not 1 <= len(self.columns) <= MAX_COLUMN_COUNT:
            raise ValueError(
                f"it has {len(self.columns)} columns; expected 1 to {MAX_COLUMN_COUNT}"
            )
        names = list(map(normalize_column_name, self.columns))
        if repeated := [name for name in names if names.count(name) > 1]:
            raise ValueError(f"column {repeated[0]!r} is listed twice")
        if unknown := self.histogram_edges.keys() - set(self.numeric_columns):
            raise ValueError(f"column {min(unknown)!r} has histogram edges, but is not numeric")
        return self


class NumericSummary(Document):
    """Of one member's values in a column, without the missing ones."""

    count: RowCount
    mean: Value
    mean_residual: Value = Field(default=0.0, description="The exact mean less `mean`.")
    squared_deviation_sum: float = Field(ge=0, le=4 * MAX_MAGNITUDE**2 * _MAX_ROW_COUNT)
    bin_counts: list[RowCount] = Field(
        default=[], description="One more than the request's edges, or none without edges."
    )


class Contribution(Document):
    row_count: RowCount = Field(ge=1)
    numeric: dict[str, NumericSummary] = {}
    categorical: dict[str, dict[Category, Annotated[RowCount, Field(ge=1)]]] = {}

    def check_against(self, request: StatisticsRequest) -> None:
        """Raise ConfigurationError unless this has the request's columns and consistent counts."""
        for kind, columns, expected in (
            ("numeric", self.numeric.keys(), request.numeric_columns),
            ("categorical", self.categorical.keys(), request.categorical_columns),
        ):
            if difference := columns ^ set(expected):
                raise ConfigurationError(
                    f"the contribution and the request differ in the {kind} column "
                    f"{min(difference)!r:.100}"
                )
        counts = {column: summary.count for column, summary in self.numeric.items()}
        counts |= {column: sum(rows.values()) for column, rows in self.categorical.items()}
        for column, count in counts.items():
            if count > self.row_count:
                raise ConfigurationError(
                    f"column {column!r} has {count} values, and row_count is {self.row_count}"
                )
        for column, summary in self.numeric.items():
            edges, bin_counts = request.histogram_edges.get(column), summary.bin_counts
            bin_count, total = (len(edges) + 1, summary.count) if edges else (0, 0)
            if (len(bin_counts), sum(bin_counts)) != (bin_count, total):
                raise ConfigurationError(
                    f"column {column!r} has {len(bin_counts)} bin_counts with the sum "
                    f"{sum(bin_counts)}; expected {bin_count} with the sum {total}"
                )


class Histogram(Document):
    """`counts[i]` is of `edges[i - 1] <= value < edges[i]`. The outer bins are unbounded."""

    edges: list[float]
    counts: list[Count]


class NumericStatistics(Document):
    count: Count
    missing_count: Count
    mean: float
    variance: float = Field(description="Of the population: divided by `count`.")
    histogram: Histogram | None


class CategoricalStatistics(Document):
    count: Count
    missing_count: Count
    frequencies: dict[str, Count] = Field(description="Row counts, the highest first.")
    other_count: Count = Field(description="The rows of the categories that too few members have.")


class StatisticsResult(Document):
    member_count: Count
    row_count: Count
    numeric: dict[str, NumericStatistics]
    categorical: dict[str, CategoricalStatistics]
    withheld_columns: list[str] = Field(description="Too few members have values in these.")


class StatisticsStatus(Document):
    name: str
    request: StatisticsRequest
    state: RequestState
    requested_at: Timestamp
    published_at: Timestamp | None
    member_count: Count = Field(description="The members that have contributed.")


class StatisticsDetails(StatisticsStatus):
    contribution_number: Count = Field(
        description="Of the caller's contribution to an unpublished request, or 0."
    )
    result: StatisticsResult | None
