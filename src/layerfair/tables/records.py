"""Select the rows of a sheet that are records, and refuse those that may or may not be."""

import re
import statistics
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice, zip_longest
from typing import Self

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import normalize_column_name
from layerfair.tables.cells import MISSING_NUMBERS
from layerfair.tables.sheets import Row, Sheet

_SAMPLE_ROW_COUNT = 1000
# Fewer rows do not show which kinds of text a column has.
_MIN_PROFILE_ROW_COUNT = 20
_LINE_BREAK = re.compile(r"\r\n|\r|\n")


def count_filled_cells(row: Row) -> int:
    return len(row) - row.count("")


def classify_text(cell: str) -> tuple[bool, bool, bool]:
    """Return whether it has a digit, a letter and several words."""
    return any(map(str.isdigit, cell)), any(map(str.isalpha, cell)), len(cell.split()) > 1


def _is_numeric(cell: str) -> bool:
    return classify_text(cell)[:2] == (True, False)


def normalize_row(row: Row) -> tuple[str, ...]:
    cells = list(map(normalize_column_name, row))
    while cells and not cells[-1]:
        cells.pop()
    return tuple(cells)


@dataclass(frozen=True)
class RecordProfile:
    """What the typical rows of a sample have in common."""

    row_count: int
    filled_count: int
    """The median number of cells that are not empty."""
    columns: list[set[str]]
    text_classes: list[set[tuple[bool, bool, bool]]]
    numeric_indexes: list[int]

    @classmethod
    def from_rows(cls, rows: Sequence[Row]) -> Self:
        filled_count = statistics.median_high([*filter(None, map(count_filled_cells, rows))] or [0])
        rows = [row for row in rows if 2 * count_filled_cells(row) > filled_count]
        columns = [[*filter(None, cells)] for cells in zip_longest(*rows, fillvalue="")]
        return cls(
            len(rows),
            filled_count,
            list(map(set, columns)),
            [set(map(classify_text, set(cells))) for cells in columns],
            [i for i, cells in enumerate(columns) if 2 * sum(map(_is_numeric, cells)) > len(cells)],
        )

    def check_numbers(self, row: Row) -> list[bool]:
        """Return whether each filled cell in a column of numbers or dates is one."""
        return [_is_numeric(row[i]) for i in self.numeric_indexes if i < len(row) and row[i]]

    def matches(self, row: Row) -> bool:
        is_filled = 3 * count_filled_cells(row) > 2 * self.filled_count
        return is_filled and all(self.check_numbers(row) or [False])

    def is_note(self, row: Row) -> bool:
        """Return whether a mostly empty row starts with text that no record has in that column."""
        index, cell = next((index, cell) for index, cell in enumerate(row) if cell.strip())
        if index >= len(self.columns) or not self.columns[index]:
            return count_filled_cells(row) == 1
        # A summary may also have a missing value, which spreadsheets spell N/A or #N/A.
        if cell.strip().lower() in MISSING_NUMBERS or "NA" in map(str.strip, row):
            return False
        has_digit, has_letter, has_space = text_class = classify_text(cell)
        is_new_class = text_class not in self.text_classes[index]
        if count_filled_cells(row) == 1 and self.filled_count > 2:
            is_code = has_digit and not (has_letter and has_space) and not is_new_class
            is_category = index > 0 and not (has_space or is_new_class)
            return not (is_code or is_category or cell in self.columns[index])
        is_known = self.row_count >= _MIN_PROFILE_ROW_COUNT or index in self.numeric_indexes
        return is_known and has_letter and is_new_class


def _check_line_breaks(
    number: int, row: Row, delimiter: str, width: int, profile: RecordProfile, has_padding: bool
) -> None:
    """Refuse a row whose lines would be records if its quotes were ordinary characters."""
    lines = [line.split(delimiter) for line in _LINE_BREAK.split(delimiter.join(row)) if line]
    if width > 1 and len(lines) > 1 and all(len(cells) == len(row) for cells in lines):
        # Unlike a record, text such as an address has a space after its commas.
        matching_count = sum(
            all(profile.check_numbers(cells))
            for cells in lines
            if has_padding or not any(cell.startswith(" ") for cell in cells)
        )
        if 2 * matching_count > len(lines):
            raise ConfigurationError(
                f"row {number} has a quoted cell that spans {len(lines)} lines, each of which "
                "looks like a row; delete the quote at the start of that cell"
            )


def iterate_records(sheet: Sheet) -> Iterator[tuple[int, Row]]:
    """Yield each record's row number, and as many cells as the header has.

    Blank rows, and repetitions of the header and the titles, are skipped.
    """
    header, delimiter = sheet.header, sheet.delimiter
    sample = list(islice(sheet.rows, _SAMPLE_ROW_COUNT))
    width = len(names := normalize_row(header))
    skipped_rows = {names, *map(normalize_row, sheet.titles if width > 1 else ())}
    records = [row for row in sample if normalize_row(row) not in skipped_rows]
    profile = RecordProfile.from_rows(records)
    for number, row in enumerate(sheet.titles, 1):
        if 2 * count_filled_cells(row) > width > 1 and profile.matches(row):
            raise ConfigurationError(
                f"row {number} looks like a record, but is above the header in row "
                f"{len(sheet.titles) + 1}: {row!r:.200}; move or delete it"
            )
    first_cells = {*names, *(row[0] for row in skipped_rows if row)}
    # If only the header ends with a delimiter, a longer row has a delimiter within a value.
    lengths = [len(row) for row in records if width <= len(row) <= len(header) and any(row)]
    max_length = statistics.median_low(lengths or [len(header)])
    for number, row in enumerate(chain(sample, sheet.rows), len(sheet.titles) + 2):
        if not (text := "".join(row)) or text.isspace():
            if delimiter and len(header) == len(row) == 1:  # CSV writers quote a lone empty cell.
                yield number, [""]
            continue
        if normalize_column_name(row[0]) in first_cells:
            if (cells := normalize_row(row)) in skipped_rows:
                continue
            if sorted(cells) == sorted(names):
                raise ConfigurationError(
                    f"row {number} repeats the header in another order: {row!r:.200}; give all "
                    "rows the same order of columns"
                )
        if delimiter and not width <= len(row) <= max_length:
            advice = (
                "complete or delete it" if len(row) < width else "quote a cell with a delimiter"
            )
            raise ConfigurationError(
                f"row {number} has {len(row)} of the header's {width} cells: {row!r:.200}; {advice}"
            )
        if delimiter and ("\n" in text or "\r" in text):
            _check_line_breaks(number, row, delimiter, width, profile, sheet.has_padding)
        if width > 1 and "--" in text and not text.strip("-+ "):
            raise ConfigurationError(f"row {number} has only dashes; delete it")
        if 2 * count_filled_cells(row) <= profile.filled_count and profile.is_note(row):
            raise ConfigurationError(
                f"row {number} ({next(filter(str.strip, row))!r:.80}) looks like a summary or a "
                "note, since most of its cells are empty; delete it or, if it is a record, write "
                "NA for a missing number"
            )
        yield number, row if len(row) == width else [*row, *[""] * width][:width]
