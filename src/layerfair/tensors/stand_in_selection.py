"""Select the overdue members that get a stand-in: those that no present member represents.

A stand-in would otherwise hold a member to an old release while similar members improve the model.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import Reference

# Members are similar within this multiple of the median distance to a nearest neighbour.
_SIMILARITY_RADIUS = 2.0


def select_references(
    request: StandInRequest, references: Mapping[str, Reference]
) -> dict[str, Reference]:
    """Return, by member that gets a stand-in, the newest reference among its similar members."""
    present_ids = set(request.present_member_ids)
    ids_by_layout = defaultdict(list)
    for member_id, reference in sorted(references.items()):
        if member_id in present_ids or member_id in request.overdue_weights:
            ids_by_layout[reference.layout].append(member_id)
    selected = {}
    for member_ids in ids_by_layout.values():
        is_present = np.array([member_id in present_ids for member_id in member_ids])
        if is_present.all():
            continue
        group = [references[member_id] for member_id in member_ids]
        numbers = np.array([reference.release_number for reference in group])
        is_similar = _find_similar_pairs(group)
        is_selected = ~is_similar[:, is_present].any(axis=1)
        for index in np.flatnonzero(is_selected):
            newest = np.where(is_similar[index] & is_selected, numbers, -1).argmax()
            source_index = newest if numbers[newest] > numbers[index] else index
            selected[member_ids[index]] = group[source_index]
    return selected


def _find_similar_pairs(references: Sequence[Reference]) -> NDArray[np.bool_]:
    means, variances = np.stack([reference.column_moments for reference in references], axis=1)
    # Medians keep one member's extreme quantiles from changing the others' distances.
    means = means - np.median(means, axis=0)
    # A column in which most members have the same constant can be what identifies the others.
    moments = variances + means**2
    scales = [np.median(column[column > 0]) if column.any() else 1.0 for column in moments.T]
    points = means / np.sqrt(scales)
    squares = (points**2).sum(axis=1)
    distances = np.sqrt(np.maximum(squares[:, None] + squares - 2 * points @ points.T, 0))
    np.fill_diagonal(distances, np.inf)
    radius = _SIMILARITY_RADIUS * np.median(distances.min(axis=1))
    np.fill_diagonal(distances, 0)
    return np.asarray(distances <= radius)
