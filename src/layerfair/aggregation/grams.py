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
    _packed_sum: tuple[tuple[int, ...], SymmetricMatrix] | None = None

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
        norms, gram = self.compute_norms(indexes), self._sum_grams(tuple(indexes))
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

    def _sum_grams(self, indexes: tuple[int, ...]) -> SymmetricMatrix:
        """Merging extends a group by one layer at a time, so continue the previous sum."""
        summed_indexes, gram = self._packed_sum or ((), None)
        if gram is None or indexes[: len(summed_indexes)] != summed_indexes:
            summed_indexes, gram = indexes[:1], self.read_gram(indexes[0])
        for index in indexes[len(summed_indexes) :]:
            gram = gram + self.read_gram(index)
        # A dense matrix is about to be overwritten.
        self._packed_sum = (indexes, gram) if isinstance(gram, PackedMatrix) else None
        return gram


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
