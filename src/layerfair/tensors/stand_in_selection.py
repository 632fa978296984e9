"""Select the overdue members that get a stand-in: those that no present members represent.

A stand-in would otherwise hold a member to an old release while similar members improve the model.
Measurements: journal/long-absence-designs.md, journal/bugs/imitated-inputs-cancel-stand-in.md and
journal/bugs/distinct-members-count-as-similar.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.quantiles import QUANTILE_COUNT
from layerfair.tensors.reference_file import MIN_SOURCE_ROW_COUNT, Reference

# Where all members differ, they are similar within this multiple of the median distance to a
# nearest neighbour. At 2, a group that differs from the rest by little more gets no stand-in.
_NEIGHBOUR_RATIO = 1.3
# Nothing verifies a reference, so one member may claim inputs on which it does not train. A higher
# count holds honest groups that rarely attend to old releases.
_MIN_SIMILAR_COUNT = 2
# In any column. Two normal distributions reach it at a distance of about 2 standard deviations.
_MAX_UNCOVERED_COUNT = QUANTILE_COUNT // 2


def select_members(request: StandInRequest, references: Mapping[str, Reference]) -> list[str]:
    """Return the overdue members whose inputs are similar to those of too few present members."""
    present_ids = set(request.present_member_ids)
    ids_by_layout = defaultdict(list)
    for member_id, reference in sorted(references.items()):
        if member_id in present_ids or member_id in request.overdue_weights:
            ids_by_layout[reference.layout].append(member_id)
    selected_ids: list[str] = []
    for member_ids in ids_by_layout.values():
        is_present = np.array([member_id in present_ids for member_id in member_ids])
        if is_present.sum() < _MIN_SIMILAR_COUNT or is_present.all():
            selected_ids += compress(member_ids, ~is_present)
            continue
        members = [references[member_id] for member_id in member_ids]
        is_close = _find_close_pairs(members)[:, is_present]
        present_quantiles = np.stack([*map(_sort_quantiles, compress(members, is_present))], -1)
        selected_ids += [
            member_ids[index]
            for index in np.flatnonzero(~is_present)
            if not _is_covered(members[index], present_quantiles, is_close[index])
        ]
    return sorted(selected_ids)


def _is_covered(
    reference: Reference, present_quantiles: NDArray[np.float32], is_close: NDArray[np.bool_]
) -> bool:
    """Return whether enough of the present members that are close have the values of each column.

    `present_quantiles` has shape (QUANTILE_COUNT, columns, present members).
    A distance over all columns hides one column among hundreds, and takes codes for numbers.
    """
    quantiles, count = _sort_quantiles(reference), 0
    # For speed: where a middle quantile is outside a member's range, all that are beyond it are.
    is_disjoint = (present_quantiles[0] > quantiles[_MAX_UNCOVERED_COUNT, :, None]) | (
        present_quantiles[-1] < quantiles[-1 - _MAX_UNCOVERED_COUNT, :, None]
    )
    indexes = np.flatnonzero(is_close & ~is_disjoint.any(axis=0))
    while count < _MIN_SIMILAR_COUNT <= count + len(indexes):
        others = present_quantiles[:, :, indexes[0]].copy()
        uncovered_counts = _count_uncovered_quantiles(quantiles, others)
        column, indexes = uncovered_counts.argmax(), indexes[1:]
        if uncovered_counts[column] <= _MAX_UNCOVERED_COUNT:
            count += 1
        else:  # The same column usually excludes most of the other members, at a lower cost.
            others = present_quantiles[:, column, indexes]
            uncovered_counts = _count_uncovered_quantiles(quantiles[:, [column]], others)
            indexes = indexes[uncovered_counts <= _MAX_UNCOVERED_COUNT]
    return count == _MIN_SIMILAR_COUNT


def _sort_quantiles(reference: Reference) -> NDArray[np.float32]:
    """Return shape (QUANTILE_COUNT, columns), with inf for each value that is not finite."""
    arrays = [reference.quantiles[name].reshape(QUANTILE_COUNT, -1) for name, _ in reference.layout]
    with np.errstate(over="ignore"):
        values = np.hstack([array.astype(np.float32) for array in arrays])
    return np.sort(np.where(np.isfinite(values), values, np.float32(np.inf)), axis=0)


def _count_uncovered_quantiles(
    quantiles: NDArray[np.float32], others: NDArray[np.float32]
) -> NDArray[np.intp]:
    """Count, by column, the sorted `quantiles` whose values the sorted `others` do not have.

    A repeated value may be a category, so it needs an equal one. Any other must be in their range.
    """
    equals_next = np.pad(quantiles[1:] == quantiles[:-1], ((1, 1), (0, 0)))
    is_repeated = equals_next[1:] | equals_next[:-1]
    maxima = others.max(axis=0, where=np.isfinite(others), initial=-np.inf)
    is_in_range = (others[0] <= quantiles) & (quantiles <= maxima)
    is_covered = (is_in_range & ~is_repeated) | (quantiles == others[:, None]).any(axis=0)
    return np.asarray((~is_covered).sum(axis=0))


def _find_close_pairs(references: Sequence[Reference]) -> NDArray[np.bool_]:
    """Compare the columns' means, in units of their standard deviations over all members."""
    means, variances = np.stack([reference.column_moments for reference in references], axis=1)
    # Medians keep one member's extreme quantiles from changing the others' distances.
    means = means - np.median(means, axis=0)
    # A column in which most members have the same constant can be what identifies the others.
    # Of two nonzero moments, only the lower median is independent of the larger one.
    column_variances = [
        np.quantile(moments[moments > 0], 0.5, method="lower") * np.mean(moments > 0)
        if moments.any()
        else 1.0
        for moments in (variances + means**2).T
    ]
    points = means / np.sqrt(column_variances)
    squares = (points**2).sum(axis=1)
    distances = np.sqrt(np.maximum(squares[:, None] + squares - 2 * points @ points.T, 0))
    np.fill_diagonal(distances, np.inf)
    # Within one standard deviation and the sampling error, two members' rows mostly overlap.
    overlap_radius = math.sqrt(1 + len(column_variances) / MIN_SOURCE_ROW_COUNT)
    radius = max(overlap_radius, _NEIGHBOUR_RATIO * np.median(distances.min(axis=1)))
    return np.asarray(distances <= radius)
