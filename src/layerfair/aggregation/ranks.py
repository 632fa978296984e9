"""Order statistics that a few members cannot choose."""

import numpy as np

from layerfair.aggregation.records import FloatArray

# At most 5% of the members may be treated as dishonest.
MEMBERS_PER_OUTLIER = 20


def compute_outlier_limit(known_count: int) -> int:
    """Return the number of members that may be dishonest: max(1, 5% of `known_count`)."""
    return max(1, known_count // MEMBERS_PER_OUTLIER)


def compute_relaxed_limit(known_count: int, live_count: int) -> int:
    """Return how many live updates may be relaxed: the outlier limit, and under a third."""
    return min(compute_outlier_limit(known_count), (live_count - 1) // 3)


def compute_quorum(active_count: int) -> int:
    """Return the fewest reports whose median one outlier cannot choose, or a smaller majority."""
    return min(2 * compute_outlier_limit(1), active_count // 2) + 1


def get_ranked_value(values: FloatArray, skipped_count: int) -> float:
    """Return the largest of `values` that remains without the `skipped_count` largest."""
    return float(np.sort(values)[max(0, len(values) - 1 - skipped_count)])


def get_lower_median(values: FloatArray) -> float:
    """Return the largest value that more than half of `values` reach, or 0 if there are none."""
    return get_ranked_value(values, len(values) // 2) if len(values) else 0.0


def compute_winsorized_mean(values: FloatArray, max_clipped_count: int) -> float:
    """Return the mean of `values` after clipping up to `max_clipped_count` at either end."""
    count = min(max_clipped_count, (len(values) - 1) // 2)
    limits = -get_ranked_value(-values, count), get_ranked_value(values, count)
    return float(np.clip(values, *limits).mean())
