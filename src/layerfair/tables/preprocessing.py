"""Turn a table into the same features at every member."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import Field

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import Document, StatisticsResult, parse_document
from layerfair.tables.reading import TableSource, read_table


class Standardization(Document):
    mean: float
    scale: Annotated[float, Field(gt=0)]


def _match_categories(categories: Iterable[str], vocabulary: Sequence[str]) -> dict[str, int]:
    """Return the index of each category's equal entry, or else of its only one in another case."""
    counts = Counter(map(str.casefold, vocabulary))
    folded = {c.casefold(): i for i, c in enumerate(vocabulary) if counts[c.casefold()] == 1}
    matches = {c: folded[c.casefold()] for c in categories if c.casefold() in folded}
    return matches | {category: index for index, category in enumerate(vocabulary)}


class Preprocessing(Document):
    """The features are the standardized numeric columns, then the one-hot categorical ones.

    A missing number is the mean. A missing category, or one outside the vocabulary, is all zeros.
    A category's case matters only between entries of the vocabulary that differ in nothing else.
    """

    format_version: Literal[1] = 1
    standardizations: dict[str, Standardization]
    vocabularies: dict[str, list[str]]

    @classmethod
    def from_statistics(cls, result: StatisticsResult) -> Self:
        standardizations = {
            name: Standardization(mean=column.mean, scale=math.sqrt(column.variance) or 1.0)
            for name, column in result.numeric.items()
        }
        vocabularies = {
            name: sorted(column.frequencies)
            for name, column in result.categorical.items()
            if column.frequencies
        }
        if not (standardizations or vocabularies):
            raise ConfigurationError("the statistics have no column that enough members share")
        return cls(standardizations=standardizations, vocabularies=vocabularies)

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
        self, source: TableSource, *, decimal: str | None = None, encoding: str = "utf-8"
    ) -> NDArray[np.float32]:
        """Return one row of features for each row that `read_table` finds in `source`."""
        names = list(self.standardizations), list(self.vocabularies)
        table = read_table(source, *names, decimal=decimal, encoding=encoding)
        features, offset = np.zeros((len(table), self.feature_count), np.float32), 0
        for name, standardization in self.standardizations.items():
            values = (table[name] - standardization.mean) / standardization.scale
            features[:, offset] = values.fillna(0.0)
            offset += 1
        for name, vocabulary in self.vocabularies.items():
            index_by_category = _match_categories(table[name].unique(), vocabulary)
            indexes = table[name].map(index_by_category).to_numpy(np.float64)
            (rows,) = np.nonzero(~np.isnan(indexes))
            features[rows, offset + indexes[rows].astype(int)] = 1.0
            offset += len(vocabulary)
        return features
