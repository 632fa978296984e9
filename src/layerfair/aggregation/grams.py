"""The norms and cosines of a round's rows in each layer, from exact or sketched Gram matrices."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Self

import numpy as np

from layerfair.aggregation.geometry import compute_cosines, compute_norms, invert_norms
from layerfair.aggregation.packed_matrix import PackedMatrix, SymmetricMatrix
from layerfair.aggregation.records import FloatArray, LayerShape


@dataclass(frozen=True)
class Geometry:
    """The rows in layers that are solved as one. `norms` is exact even if `cosines` is sketched."""

    layers: tuple[LayerShape, ...]
    norms: FloatArray
    cosines: SymmetricMatrix
    is_sketched: bool

    @property
    def size(self) -> int:
        return sum(layer.size for layer in self.layers)


@dataclass
class PartitionGrams:
    """One range of `partition_layers`. Indexes are those of the model's layers.

    `read_gram` returns a new symmetric matrix. Only the latest geometry stays in memory.
    """

    layers: Mapping[int, LayerShape]
    squared_norms: Mapping[int, FloatArray]
    read_gram: Callable[[int], SymmetricMatrix]
    sketched_indexes: frozenset[int] = frozenset()
    _cache: dict[tuple[int, ...], Geometry] = field(default_factory=dict)

    @classmethod
    def from_exact(
        cls, indexes: Sequence[int], layers: Sequence[LayerShape], grams: Sequence[FloatArray]
    ) -> Self:
        return cls(
            {index: layers[index] for index in indexes},
            {index: grams[index].diagonal() for index in indexes},
            lambda index: grams[index].copy(),
        )

    def compute_norms(self, indexes: Sequence[int]) -> FloatArray:
        squared_norms = np.sum([self.squared_norms[index] for index in indexes], axis=0)
        return compute_norms(squared_norms, sum(self.layers[index].size for index in indexes))

    def compute_geometry(self, indexes: Sequence[int]) -> Geometry:
        norms, gram = self.compute_norms(indexes), self.read_gram(indexes[0])
        for index in indexes[1:]:
            gram = gram + self.read_gram(index)
        return Geometry(
            tuple(self.layers[index] for index in indexes),
            norms,
            compute_cosines(gram, norms, is_overwritten=True),
            not self.sketched_indexes.isdisjoint(indexes),
        )

    def get_geometry(self, indexes: Sequence[int]) -> Geometry:
        """Like `compute_geometry`, but the result is shared and must not be changed."""
        if (key := tuple(indexes)) not in self._cache:
            self._cache.clear()
            self._cache[key] = self.compute_geometry(indexes)
        return self._cache[key]


def rescale_gram(gram: SymmetricMatrix, squared_norms: FloatArray) -> SymmetricMatrix:
    """Give a sketched matrix the exact diagonal. It stays positive semidefinite.

    A dense `gram` is overwritten.
    """
    if np.array_equal(diagonal := gram.diagonal(), squared_norms):
        return gram
    factors = compute_norms(squared_norms, 1) * invert_norms(compute_norms(diagonal, 1))
    if isinstance(gram, PackedMatrix) and not squared_norms[factors == 0].any():
        return gram.scale_rows_and_columns(factors)
    gram = np.asarray(gram)
    gram *= factors
    gram *= factors[:, None]
    np.fill_diagonal(gram, squared_norms)  # A nonzero row can have a zero sketch.
    return gram
