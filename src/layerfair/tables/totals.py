"""Find a row that summarizes other rows. See journal/bugs/totals-row-counted-as-transaction.md.

One refusal suffices, so only three sums are tested. A total equals that of all other rows, the
first subtotal that of the preceding rows, and the last group's heading that of the following rows.
"""

import re
from collections.abc import Collection, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfair.tables.records import classify_text
from layerfair.tables.sheets import Row

_SUMMARY_LABEL = re.compile(r"\s*((grand |sub)?totals?|sum):?\s*", re.IGNORECASE)
_LETTER = re.compile(r"[^\W\d_]")
# A spreadsheet adds unrounded values, and exports rounded ones.
_RELATIVE_TOLERANCE = 1e-4
_MEAN_TOLERANCE = 1e-3  # In standard deviations.
# A record can equal a sum of few terms, or a small multiple of the column's resolution, by chance.
_MIN_TERM_COUNT, _MIN_LONG_TERM_COUNT, _MIN_RESOLUTION_MULTIPLE = 3, 10, 1000
_MAX_FRACTION_RESOLUTION = 0.01  # Few values lie further apart than their last digit.
_MAX_RARE_SHARE = 0.01
_MAX_COMMON_EMPTY_SHARE = 0.75  # A record usually lacks the cell of an emptier column.
_MIN_FILLER_ROW_COUNT, _MAX_USUAL_EMPTY_SHARE = 2, 0.1
_CODE, _WORDS, _OTHER = range(3)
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


def _mark_medians(column: NDArray[np.float64], tolerance: float) -> Mask:
    """Mark the values that equal the median, unless it is a common value such as a fixed fee."""
    if np.isnan(column).all():
        return np.zeros(len(column), bool)
    is_median: Mask = np.abs(column - np.nanmedian(column)) < tolerance
    return is_median & bool(is_median.sum() <= max(2, _MAX_RARE_SHARE * len(column)))


def _classify_first_cell(cell: str) -> int:
    has_digit, has_letter, has_space = classify_text(cell)
    if has_letter and (has_space or (not has_digit and (cell.istitle() or cell.isupper()))):
        return _WORDS
    return _CODE if has_digit else _OTHER


class RowLayout:
    """Collects what distinguishes a summary from a record, apart from its numbers."""

    def __init__(self) -> None:
        self.labels: dict[int, str] = {}
        """By row index: a first filled cell such as "Total"."""
        self.empty_blocks: list[Mask] = []
        self.text_row_count = 0
        """The number of rows that have a letter."""
        self.last_has_text = False
        self.is_repeated, self.has_na = bytearray(), bytearray()
        """By row index: whether it equals the preceding row, and whether it has the cell NA."""
        self._last_row: Row | None = None
        self._first_cell_kinds = bytearray()

    def add_rows(self, rows: Sequence[Row], is_empty: Mask) -> None:
        self.empty_blocks.append(is_empty)
        for row in rows:
            if _SUMMARY_LABEL.fullmatch(label := next(filter(None, row), "")):
                self.labels[len(self._first_cell_kinds)] = label
            self._first_cell_kinds.append(_classify_first_cell(row[0]))
            self.last_has_text = _LETTER.search("".join(row)) is not None
            self.text_row_count += self.last_has_text
            self.is_repeated.append(row == self._last_row)
            self.has_na.append("NA" in row)
            self._last_row = row

    def classify_first_cells(self) -> tuple[Mask, Mask]:
        """Mark the rows that start with a code, as most rows do, and those that have a label.

        Words are a label too, where nearly all rows start with a code.
        """
        kinds = np.frombuffer(self._first_cell_kinds, np.uint8)
        has_code, is_labeled = kinds == _CODE, kinds == _WORDS
        has_code &= 2 * has_code.sum() > len(kinds)
        is_labeled &= has_code.sum() >= _MIN_LONG_TERM_COUNT
        is_labeled &= _is_rare(is_labeled.sum(), len(kinds))
        is_labeled[list(self.labels)] = True
        return has_code, is_labeled


def find_filler_row(layout: RowLayout) -> int | None:
    """Return the index of the first of the final rows that have only filled-down formulas.

    They lack at least half of the cells, which nearly all rows above have.
    """
    is_empty = np.concatenate(layout.empty_blocks)
    (indexes,) = np.nonzero((is_empty != is_empty[-1]).any(axis=1))
    if not len(indexes):
        return None
    records = is_empty[: (start := int(indexes[-1]) + 1)]
    is_gap = is_empty[-1] & (is_usual := records.mean(axis=0) <= _MAX_USUAL_EMPTY_SHARE)
    min_row_count = _MIN_FILLER_ROW_COUNT if is_gap[0] else _MIN_LONG_TERM_COUNT
    has_gaps = 2 * is_gap.sum() >= max(4, is_usual.sum())
    return start if has_gaps and min(start, len(is_empty) - start) >= min_row_count else None


def find_equal_filler_rows(layout: RowLayout) -> tuple[int, int] | None:
    """Return the first and last index of equal rows of formulas, in any part of the table.

    They lack the first cell and another one, which nearly all other rows have. An NA in the next
    row confirms that they are records.
    """
    is_empty, is_first = np.concatenate(layout.empty_blocks), ~np.array(layout.is_repeated, bool)
    lengths = np.diff(starts := np.flatnonzero(is_first), append=len(is_first))
    is_long = lengths >= _MIN_LONG_TERM_COUNT
    if len(records := is_empty[starts[~is_long]]) < _MIN_LONG_TERM_COUNT:
        return None
    is_gap = is_empty[starts] & (records.mean(axis=0) <= _MAX_USUAL_EMPTY_SHARE)
    is_long &= ~np.array([*layout.has_na, 0], bool)[starts + lengths]
    for index in np.flatnonzero(is_long & is_gap[:, 0] & (is_gap.sum(axis=1) >= 2))[:1]:
        return int(starts[index]), int(starts[index] + lengths[index]) - 1
    return None


def find_summary_row(columns: Collection[NDArray[np.float64]], layout: RowLayout) -> int | None:
    """Return the index of a summary, given the values of the numeric columns.

    As a rule, half of its numbers are sums, and the row differs from records in another respect.
    """
    is_empty = np.concatenate(layout.empty_blocks)
    has_code, is_labeled = layout.classify_first_cells()
    row_count, column_count = is_empty.shape
    is_used = ~is_empty.all(axis=0)
    is_usually_filled = is_used & _is_rare(is_empty.sum(axis=0), row_count)
    gap_counts = is_empty[:, is_usually_filled].sum(axis=1)
    is_marked = is_labeled | (is_empty[:, 0] & is_usually_filled[0])
    has_empty_cell = is_empty[:, is_used].any(axis=1)
    indexes = np.arange(row_count)
    is_footer = indexes >= row_count - _FOOTER_ROW_COUNT
    is_outer = is_footer | (indexes == 0)
    tested_counts, match_counts, dominant_counts = np.zeros((3, 3, row_count), np.int16)
    is_improbable = np.zeros((3, row_count), bool)
    is_summary, is_largest, is_central, is_count = np.zeros((4, row_count), bool)
    has_number = np.full(row_count, not columns)
    for column in columns:
        magnitudes = np.abs(values := np.nan_to_num(column))
        is_fractional = values % 1 != 0
        max_resolution = _MAX_FRACTION_RESOLUTION if is_fractional.any() else np.inf
        resolution = np.diff(np.unique(np.append(values, 0))).min(initial=max_resolution)
        is_precise = magnitudes >= _MIN_RESOLUTION_MULTIPLE * resolution
        reductions = zip(
            _accumulate(np.add, values),
            _accumulate(np.add, np.sign(magnitudes)),
            _accumulate(np.maximum, magnitudes),
            strict=True,
        )
        for kind, (sums, term_counts, maxima) in enumerate(reductions):
            is_tested, is_dominant = (values != 0) & (term_counts >= 2), magnitudes > maxima
            is_match = is_tested & (np.abs(values - sums) <= _RELATIVE_TOLERANCE * magnitudes)
            tested_counts[kind] += is_tested
            match_counts[kind] += is_match
            is_long, is_end = term_counts >= _MIN_LONG_TERM_COUNT, is_outer & (kind == 2)
            # Sums of signed values often equal a record, and those of small integers may.
            is_improbable[kind] |= is_match & (
                (is_marked & (is_dominant | is_precise | is_fractional | is_end))
                | (is_dominant & is_precise & (is_long | is_end | has_empty_cell))
                | (is_dominant & is_long & (is_end | (gap_counts > 0)))
                | (is_end & is_long & is_precise)
            )
            is_summary |= is_match & is_dominant & is_precise & is_long & is_end
            dominant_counts[kind] += is_match & is_dominant & (term_counts >= _MIN_TERM_COUNT)
        has_number |= (is_present := ~np.isnan(column))
        spread = values[is_present].std() if is_present.any() else 0
        means = sums / max(1, is_present.sum() - 1)
        is_central |= is_fractional & is_long & (np.abs(values - means) < _MEAN_TOLERANCE * spread)
        is_central |= is_long & _mark_medians(column, _MEAN_TOLERANCE * spread)
        is_count |= values == row_count - 1
        is_largest |= is_dominant & (term_counts >= 2)
    is_improbable |= (dominant_counts >= 2) & (is_outer | has_empty_cell)
    is_summary |= (is_improbable & (2 * match_counts >= tested_counts)).any(axis=0)
    if has_code.sum() >= _MIN_LONG_TERM_COUNT:  # Such a label is no code.
        is_summary[list(layout.labels)] |= ~is_empty[list(layout.labels), 0]
    # A footer can also hold means, counts, or the sums of other rows than the file has.
    is_common = is_empty.mean(axis=0) < _MAX_COMMON_EMPTY_SHARE
    is_sparse = 2 * is_empty[:, is_common].sum(axis=1) > is_common.sum()
    is_sparse |= 3 * gap_counts >= column_count
    is_summary |= is_footer & ((is_marked & is_central) | (is_labeled & is_sparse & has_number))
    is_total = np.isin(indexes, list(layout.labels))
    is_summary |= is_footer & is_total & (is_largest | (gap_counts > 0))
    is_unusual = not columns or is_largest[-1] or is_central[-1] or is_count[-1]
    if row_count > _MIN_ROW_COUNT_ABOVE_FOOTER and is_empty[-1, 0] and gap_counts[-1] >= 2:
        is_wide_gap = 3 * gap_counts[-1] >= column_count
        # Any statistic can equal a record's number, but it comes without the record's text.
        lacks_text = not layout.last_has_text and (
            is_wide_gap or 2 * layout.text_row_count > row_count
        )
        is_summary[-1] |= (is_unusual and is_wide_gap) or (lacks_text and has_number[-1])
    return int(np.argmax(is_summary)) if is_summary.any() else None
