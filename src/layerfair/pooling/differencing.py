"""Detect published sums from which a linear combination isolates too few members' terms.

A term is one member's summary of one column, identified by a fingerprint. Terms that occur in the
same results form a group, and have the same coefficient in every combination of those results.
"""

import hashlib
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from layerfair.protocol.statistics import Contribution, normalize_column_name

ROW_COUNT_COLUMN = ""  # No requested column has a blank name.


def compute_fingerprint(*parts: object) -> str:
    return hashlib.blake2b(json.dumps(parts, sort_keys=True).encode(), digest_size=6).hexdigest()


def list_term_fingerprints(member_id: str, contribution: Contribution) -> dict[str, str]:
    """Return them by normalized name, for the columns that have values and for the row count."""
    terms: dict[str, object] = {ROW_COUNT_COLUMN: contribution.row_count}
    for name, summary in contribution.numeric.items():
        if summary.count:
            terms[name] = summary.count, summary.mean, summary.squared_deviation_sum
    terms |= {name: rows for name, rows in contribution.categorical.items() if rows}
    return {
        normalize_column_name(name): compute_fingerprint(member_id, term)
        for name, term in terms.items()
    }


def can_isolate_members(results: Sequence[Iterable[str]], min_member_count: int) -> bool:
    """Return whether a combination of `results` cancels every large group, but not all groups.

    Otherwise each nonzero combination includes a group of `min_member_count` distinct members.
    """
    indexes_by_term = defaultdict(list)
    for index, fingerprints in enumerate(results):
        for fingerprint in fingerprints:
            indexes_by_term[fingerprint].append(index)
    group_sizes = Counter(map(tuple, indexes_by_term.values()))
    incidence = np.zeros((len(group_sizes), len(results)))
    for row, indexes in zip(incidence, group_sizes, strict=True):
        row[list(indexes)] = 1
    is_large = np.array([size >= min_member_count for size in group_sizes.values()])
    large_rank = np.linalg.matrix_rank(incidence[is_large]) if is_large.any() else 0
    return bool(large_rank < np.linalg.matrix_rank(incidence))
