"""Select the overdue members that get a stand-in: those that no present members represent.

A stand-in would otherwise hold a member to an old release while similar members improve the model.
Measurements: journal/long-absence-designs.md and journal/bugs/imitated-inputs-cancel-stand-in.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import MIN_SOURCE_ROW_COUNT, Reference

# Where all members differ, they are similar within this multiple of the median distance to a
# nearest neighbour. At 2, a group that differs from the rest by little more gets no stand-in.
_NEIGHBOUR_RATIO = 1.3
# Nothing verifies a reference, so one member may claim inputs on which it does not train. A higher
# count holds honest groups that rarely attend to old releases.
_MIN_SIMILAR_COUNT = 2


def select_members(request: StandInRequest, references: Mapping[str, Reference]) -> list[str]:
    """Return the overdue members whose inputs are similar to those of too few present members."""
    present_ids = set(request.present_member_ids)
    ids_by_layout = defaultdict(list)
    for member_id, reference in sorted(references.items()):
        if member_id in present_ids or member_id in request.overdue_weights:
            ids_by_layout[reference.layout].append(member_id)
    selected_ids = []
    for member_ids in ids_by_layout.values():
        is_present = np.array([member_id in present_ids for member_id in member_ids])
        if not is_present.all():
            is_similar = _find_similar_pairs([references[member_id] for member_id in member_ids])
            similar_counts = is_similar[:, is_present].sum(axis=1)
            indexes = np.flatnonzero(~is_present & (similar_counts < _MIN_SIMILAR_COUNT))
            selected_ids += [member_ids[index] for index in indexes]
    return sorted(selected_ids)


def _find_similar_pairs(references: Sequence[Reference]) -> NDArray[np.bool_]:
    """Compare the columns' means, in units of their standard deviations over all members."""
    means, variances = np.stack([reference.column_moments for reference in references], axis=1)
    # Medians keep one member's extreme quantiles from changing the others' distances.
    means = means - np.median(means, axis=0)
    # A column in which most members have the same constant can be what identifies the others.
    column_variances = [
        np.median(moments[moments > 0]) * np.mean(moments > 0) if moments.any() else 1.0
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
