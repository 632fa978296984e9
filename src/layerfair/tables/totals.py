"""Find a row that summarizes other rows. See journal/bugs/totals-row-counted-as-transaction.md.

One refusal suffices, so only three sums are tested. A total equals that of all other rows, the
first subtotal that of the preceding rows, and the last group's heading that of the following rows.
"""

import re
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.tables.records import classify_text
from layerfair.tables.sheets import Row

_SUMMARY_LABEL = re.compile(r"\s*((grand |sub)?totals?|sum):?\s*", re.IGNORECASE)
# A spreadsheet adds unrounded values, and exports rounded ones.
_RELATIVE_TOLERANCE = 1e-4
# A record can equal a sum of few terms, or a small multiple of the column's resolution, by chance.
_MIN_TERM_COUNT, _MIN_LONG_TERM_COUNT, _MIN_RESOLUTION_MULTIPLE = 3, 10, 1000
_MAX_RARE_SHARE = 0.01
_DIGIT, _LETTER = 4, 2
_FOOTER_ROW_COUNT, _MIN_ROW_COUNT_ABOVE_FOOTER = 3, 20

Mask = NDArray[np.bool_]


def _accumulate(operation: np.ufunc, values: NDArray[np.float64]) -> Iterator[NDArray[np.float64]]:
    """Yield, for each row, the reductions of the preceding, the following and all other rows."""
    padded = np.pad(values, 1)
    yield (before := operation.accumulate(padded)[:-2])
    yield (after := operation.accumulate(padded[::-1])[::-1][2:])
    yield operation(before, after)


def _is_rare(counts: NDArray[np.int64], row_count: int) -> Mask:
    return counts - 1 <= _MAX_RARE_SHARE * row_count


class RowLayout:
    """Collects what distinguishes a summary from a record, apart from its numbers."""

    def __init__(self) -> None:
        self.labels: dict[int, str] = {}
        """By row index: a first filled cell such as "Total"."""
        self.empty_blocks: list[Mask] = []
        self._first_cell_classes = bytearray()

    def add_rows(self, rows: Sequence[Row], is_empty: Mask) -> None:
        self.empty_blocks.append(is_empty)
        for row in rows:
            if _SUMMARY_LABEL.fullmatch(label := next(filter(None, row), "")):
                self.labels[len(self._first_cell_classes)] = label
            has_digit, has_letter, has_space = classify_text(row[0])
            self._first_cell_classes.append(_DIGIT * has_digit | _LETTER * has_letter | has_space)

    def find_labeled_rows(self) -> Mask:
        """Mark the rows with a label, or with words where nearly all rows start with a code."""
        classes = np.frombuffer(self._first_cell_classes, np.uint8)
        counts, is_labeled = np.bincount(classes), np.zeros(len(classes), bool)
        if len(classes) > _MIN_LONG_TERM_COUNT and counts.argmax() & _DIGIT:
            is_labeled = _is_rare(counts, len(classes))[classes] & (classes & _LETTER > 0)
        is_labeled[list(self.labels)] = True
        return is_labeled


def find_summary_row(columns: Iterable[NDArray[np.float64]], layout: RowLayout) -> int | None:
    """Return the index of a summary, given the values of the numeric columns.

    At least half of its numbers are sums, and the row differs from records in another respect.
    """
    is_empty, is_labeled = np.concatenate(layout.empty_blocks), layout.find_labeled_rows()
    row_count, column_count = is_empty.shape
    is_used = ~is_empty.all(axis=0)
    gap_counts = is_empty[:, is_used & _is_rare(is_empty.sum(axis=0), row_count)].sum(axis=1)
    has_empty_cell = is_empty[:, is_used].any(axis=1)
    indexes = np.arange(row_count)
    is_footer = indexes >= row_count - _FOOTER_ROW_COUNT
    is_outer = is_footer | (indexes == 0)
    tested_counts, match_counts = np.zeros((2, 3, row_count), np.int16)
    is_improbable, is_largest = np.zeros((3, row_count), bool), np.zeros(row_count, bool)
    for column in columns:
        magnitudes = np.abs(values := np.nan_to_num(column))
        resolution = np.diff(np.unique(np.append(values, 0))).min(initial=np.inf)
        is_precise = magnitudes >= _MIN_RESOLUTION_MULTIPLE * resolution
        reductions = zip(
            _accumulate(np.add, values),
            _accumulate(np.add, np.sign(magnitudes)),
            _accumulate(np.maximum, magnitudes),
            strict=True,
        )
        for kind, (sums, term_counts, maxima) in enumerate(reductions):
            is_tested = (values != 0) & (term_counts >= 2)
            is_match = is_tested & (np.abs(values - sums) <= _RELATIVE_TOLERANCE * magnitudes)
            tested_counts[kind] += is_tested
            match_counts[kind] += is_match
            is_dominant, is_long = magnitudes > maxima, term_counts >= _MIN_LONG_TERM_COUNT
            is_improbable[kind] |= is_match & (
                is_labeled
                | ((gap_counts > 0) & ((term_counts >= _MIN_TERM_COUNT) | is_precise))
                | (is_dominant & is_precise & (is_long | has_empty_cell | is_outer & (kind == 2)))
                | (is_outer & is_long & (is_dominant | is_precise))
            )
        is_largest |= is_dominant & (term_counts >= 2)
    is_summary = (is_improbable & (2 * match_counts >= tested_counts)).any(axis=0)
    # A footer can also hold means, counts, or the sums of other rows than the file has.
    is_summary |= is_footer & is_labeled & (is_largest | has_empty_cell)
    if row_count > _MIN_ROW_COUNT_ABOVE_FOOTER:
        is_summary[-1] |= gap_counts[-1] >= max(2, column_count / 3)
    return int(np.argmax(is_summary)) if is_summary.any() else None
