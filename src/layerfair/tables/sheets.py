"""The rows of a CSV file or of a workbook's sheet, and the position of their header."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import normalize_column_name

MAX_HEADER_ROW_NUMBER = 30

Row = list[str]


class NumberCell(str):
    """The displayed text of a cell that stores a number, which needs no decimal mark."""

    value: float


class UnsavedFormula(str):
    """The formula of a cell whose workbook does not store the result."""


@dataclass(frozen=True)
class Sheet:
    titles: list[Row]
    """All rows above the header."""
    header: Row
    rows: Iterator[Row]
    """All rows below the header, also the blank ones."""
    delimiter: str | None
    """None for a workbook, whose cells cannot shift."""
    merged_ranges: Sequence[tuple[int, int, int, int]] = ()
    """The first column, first row, last column and last row of each, counted from 1."""
    has_padding: bool = False
    """Whether a space usually follows the delimiter. `rows` lack it."""


def create_number_cell(text: str, value: float) -> NumberCell:
    cell = NumberCell(text)
    cell.value = value
    return cell


def count_matches(row: Row, names: Sequence[str]) -> int:
    return len(set(map(normalize_column_name, row)) & set(map(normalize_column_name, names)))


def find_header(rows: Sequence[Row], names: Sequence[str]) -> tuple[int, int, int]:
    """Return the match count, text cell count and index of the row with the most of `names`.

    The text cell count distinguishes the header from a title that contains the same names.
    """
    scores = [
        (count_matches(row, names), sum(any(map(str.isalpha, cell)) for cell in row), index)
        for index, row in enumerate(rows)
    ]
    return max(scores, key=lambda score: score[:2], default=(0, 0, 0))


def find_columns(header: Sequence[object], names: Sequence[str], hint: str = "") -> list[int]:
    """Return the index of each name. `hint` ends the message for a missing one."""
    headers = [normalize_column_name(str(cell)) for cell in header]
    for name in names:
        if (count := headers.count(normalize_column_name(name))) != 1:
            raise ConfigurationError(
                f"{count or 'no'} columns are named {name!r}; the header is {list(header)!r:.300}"
                + ("" if count else hint)
            )
    return [headers.index(normalize_column_name(name)) for name in names]
