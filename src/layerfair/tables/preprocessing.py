"""Turn a table into the same features at every member."""

import logging
import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from typing import TYPE_CHECKING, Annotated, Any, Literal, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import Field

from layerfair.errors import ConfigurationError
from layerfair.pooling.columns import is_rounding_error
from layerfair.pooling.spellings import fold_category
from layerfair.protocol.statistics import (
    Document,
    StatisticsResult,
    normalize_column_name,
    parse_document,
)
from layerfair.tables.reading import TableSource, describe_source, get_complete_column, read_columns

if TYPE_CHECKING:
    from layerfair.tables.columns import Columns

logger = logging.getLogger("layerfair.client")

# A column without a value is refused if independent rows would give one this rarely. Rows are not
# independent, so a share counts as at least the minimum, with which that takes 10 rows.
_MAX_EMPTY_PROBABILITY = 1e-6
_MIN_UNKNOWN_SHARE = 0.25
_WARNING_EXCESS_SHARE = 0.1


class Standardization(Document):
    mean: float
    scale: Annotated[float, Field(gt=0)]


def _choose_scale(mean: float, variance: float) -> float:
    """Return the standard deviation, but do not amplify what may be only rounding errors."""
    deviation = math.sqrt(variance)
    return max(deviation, 1.0) if is_rounding_error(mean, variance) else deviation


def _match_categories(categories: Iterable[str], vocabulary: Sequence[str]) -> dict[str, int]:
    """Return the index of each category's equal entry, or else of its only other spelling."""
    counts = Counter(entries := list(map(fold_category, vocabulary)))
    folded = {entry: index for index, entry in enumerate(entries) if counts[entry] == 1}
    matches = {c: folded[key] for c in categories if (key := fold_category(c)) in folded}
    return matches | {category: index for index, category in enumerate(vocabulary)}


class Preprocessing(Document):
    """The features are the standardized numeric columns, then the one-hot categorical ones.

    A missing number is the mean. A missing category, or one outside the vocabulary, is all zeros.
    A category's spelling matters only between entries of the vocabulary that differ only in it.
    """

    format_version: Literal[1] = 1
    standardizations: dict[str, Standardization]
    vocabularies: dict[str, list[str]]
    unknown_shares: dict[str, Annotated[float, Field(ge=0, le=1)]] = Field(default_factory=dict)
    """By column: the share of the statistics' rows with no number, or no published category."""

    @classmethod
    def from_statistics(cls, result: StatisticsResult) -> Self:
        standardizations = {
            name: Standardization(
                mean=column.mean, scale=_choose_scale(column.mean, column.variance)
            )
            for name, column in result.numeric.items()
        }
        vocabularies = {
            name: sorted(column.frequencies)
            for name, column in result.categorical.items()
            if column.frequencies
        }
        if not (standardizations or vocabularies):
            raise ConfigurationError("the statistics have no column that enough members share")
        counts = {name: column.count for name, column in result.numeric.items()}
        counts |= {n: sum(result.categorical[n].frequencies.values()) for n in vocabularies}
        return cls(
            standardizations=standardizations,
            vocabularies=vocabularies,
            unknown_shares={name: 1 - count / result.row_count for name, count in counts.items()},
        )

    @classmethod
    def from_json(cls, content: bytes | str) -> Self:
        return parse_document(cls, content, "the preprocessing file")

    def to_json(self) -> bytes:
        return f"{self.model_dump_json(indent=2)}\n".encode()

    @property
    def feature_names(self) -> list[str]:
        vocabularies = self.vocabularies.items()
        indicators = [f"{name}={category}" for name, items in vocabularies for category in items]
        return [*self.standardizations, *indicators]

    @property
    def feature_count(self) -> int:
        return len(self.feature_names)

    def transform(
        self,
        source: TableSource,
        *,
        optional_columns: Collection[str] = (),
        decimal: str | None = None,
        encoding: str = "utf-8",
    ) -> NDArray[np.float32]:
        """Return one row of features for each row that `read_table` finds in `source`.

        Only `optional_columns` may lack a usable value in more rows than the statistics explain.
        """
        return self.read_features(source, (), (), optional_columns, decimal, encoding)[0]

    def transform_with_labels(
        self,
        source: TableSource,
        label_column: str,
        *,
        optional_columns: Collection[str] = (),
        decimal: str | None = None,
        encoding: str = "utf-8",
    ) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """Return the result of `transform`, and the number in `label_column` of the same rows."""
        features, columns = self.read_features(
            source, [label_column], (), optional_columns, decimal, encoding
        )
        return features, get_complete_column(source, columns, label_column).astype(np.float32)

    def read_features(
        self,
        source: TableSource,
        numeric_columns: Sequence[str],
        verbatim_columns: Sequence[str],
        optional_columns: Collection[str],
        decimal: str | None,
        encoding: str,
    ) -> tuple[NDArray[np.float32], "Columns"]:
        """Return the features, and the further named columns of the same rows."""
        if isinstance(optional_columns, str):
            raise ConfigurationError("optional_columns must be a list of names")
        names = [*self.standardizations, *numeric_columns], [*self.vocabularies], verbatim_columns
        columns = read_columns(source, *names, decimal=decimal, encoding=encoding)
        features, offset = np.zeros((len(columns.rows), self.feature_count), np.float32), 0
        known_counts = {}
        for name, standardization in self.standardizations.items():
            values = (columns.numbers[name] - standardization.mean) / standardization.scale
            features[:, offset] = np.where(is_missing := np.isnan(values), 0.0, values)
            known_counts[name] = len(values) - int(is_missing.sum())
            offset += 1
        for name, vocabulary in self.vocabularies.items():
            index_by_category = _match_categories(set(columns.categories[name]), vocabulary)
            for category, code in columns.unformatted_codes.items():
                if code in index_by_category:
                    index_by_category.setdefault(category, index_by_category[code])
            indexes = np.array(
                [index_by_category.get(c, -1) for c in columns.categories[name]], int
            )
            (rows,) = np.nonzero(indexes >= 0)
            features[rows, offset + indexes[rows]] = 1.0
            known_counts[name] = len(rows)
            offset += len(vocabulary)
        optional_names = set(map(normalize_column_name, optional_columns))
        for name, known_count in known_counts.items():
            if normalize_column_name(name) not in optional_names:
                cells = columns.categories.get(name, columns.rows)
                self._check_column(describe_source(source), name, cells, known_count)
        return features, columns

    def _check_column(self, description: str, name: str, cells: Any, known_count: int) -> None:
        """Refuse a column that is evidently lost, and warn of one that may be."""
        row_count, share = len(cells), self.unknown_shares.get(name, 0.0)
        is_lost = (
            not known_count and max(share, _MIN_UNKNOWN_SHARE) ** row_count < _MAX_EMPTY_PROBABILITY
        )
        deviation = math.sqrt(row_count * share * (1 - share))
        max_unknown_count = max(1, row_count * (share + _WARNING_EXCESS_SHARE) + 3 * deviation)
        if not is_lost and row_count - known_count <= max_unknown_count:
            return
        kind, examples = "number", ""
        if vocabulary := self.vocabularies.get(name):
            kind, categories = "published category", set(cells) - {""}
            if others := sorted(categories - _match_categories(categories, vocabulary).keys()):
                examples = f" It has {others[:3]!r:.100} instead of {vocabulary[:3]!r:.100}."
        message = (
            f"{description}: column {name!r} has no {kind} in {row_count - known_count} of its "
            f"{row_count} rows, against {share:.1%} in the statistics.{examples} Correct the "
            "table, or name the column with --optional-column or optional_columns= if your rows "
            "really have no such values"
        )
        if is_lost:
            raise ConfigurationError(message)
        logger.warning("%s", message)
