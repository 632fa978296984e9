"""Outlier policy: the few live updates whose constraints may be relaxed."""

import numpy as np

from layerfair.aggregation.records import BoolArray, FloatArray

# (maximum cosine with the other members' mean, minimum norm ratio, minimum loss ratio).
# Opposing the majority is never sufficient, because an honest minority does that too.
_OUTLIER_CRITERIA = ((-0.5, 5.0, 0.0), (-0.5, 0.0, 20.0))


def compute_outlier_limit(known_count: int) -> int:
    return max(1, known_count // 20)


def detect_outliers(
    cosines: FloatArray, norms: FloatArray, losses: FloatArray, known_count: int
) -> BoolArray:
    """Flag live updates that oppose the others and also have an inflated norm or loss.

    `cosines` and `norms` are over the whole model. When the suspects number more than
    max(1, 5% of `known_count`), or at least a third of the live members, they are a minority to
    protect and none is flagged.
    """
    is_suspect = np.zeros(len(norms), dtype=bool)
    if not norms.any():
        return is_suspect
    self_cosines = cosines.diagonal()
    products = cosines.sum(axis=1) - self_cosines
    squared_norms_of_others = cosines.sum() - 2 * products - self_cosines
    alignments = products / np.sqrt(np.maximum(squared_norms_of_others, 1e-6))
    norm_ratios = norms / np.median(norms[norms > 0])
    loss_ratios = losses / np.median(losses)
    for max_cosine, min_norm_ratio, min_loss_ratio in _OUTLIER_CRITERIA:
        is_suspect |= (
            (alignments < max_cosine)
            & (norm_ratios > min_norm_ratio)
            & (loss_ratios > min_loss_ratio)
        )
    suspect_count = int(is_suspect.sum())
    if suspect_count > compute_outlier_limit(known_count) or 3 * suspect_count >= len(norms):
        is_suspect[:] = False
    return is_suspect
