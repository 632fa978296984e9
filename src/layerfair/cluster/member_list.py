"""Member IDs from a count or from a CSV file."""

import csv
import io
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import MAX_MEMBER_COUNT, validate_member_id

MAX_FILE_BYTES = 16 * 2**20

# In order of preference, compared without case, spaces or punctuation.
_ID_HEADERS = ("memberid", "memberids", "id", "member", "membername", "name", "members")
_TITLES = ("members", "memberids")  # Alone in a row, these can be the title above the header.
_NUMBER = re.compile(r"\d[\d\s.,'\u2019]*")
_LAST_ROW = "end of file"
_SUMMARY_LABELS = ("total", "totals", "subtotal", "grandtotal")
_DECORATION = re.compile(r"(```|~~~)\S*|[-=_*:|+ ]{3,}")  # A Markdown fence, or a horizontal rule.
_DELIMITERS = "\0,;\t|"  # The first reads whole lines, and wins if the header has one column.

Rows = list[tuple[int, list[str]]]
"""Each non-blank row with its line number."""


def generate_member_ids(member_count: int) -> list[str]:
    if not 0 <= member_count <= MAX_MEMBER_COUNT:
        raise ConfigurationError(
            f"member count is {member_count}; expected 0 to {MAX_MEMBER_COUNT}"
        )
    return [f"member-{number:03d}" for number in range(1, member_count + 1)]


def _normalize_header(cell: str) -> str:
    return re.sub(r"[\W_]", "", cell.casefold())


def _parse_rows(text: str, delimiter: str) -> Rows:
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    rows = ((reader.line_num, [cell.strip() for cell in row]) for row in reader)
    return [
        (line_number, row)
        for line_number, row in rows
        if any(row) and not _DECORATION.fullmatch("".join(row))
    ]


@dataclass(frozen=True)
class _Header:
    line_number: int
    cells: list[str]
    column_index: int
    later_rows: Rows

    @property
    def name(self) -> str:
        return _normalize_header(self.cells[self.column_index])


def _list_possible_headers(text: str, names: Sequence[str]) -> list[_Header]:
    """Return the first rows that have one of `names`, each split into the most columns."""
    headers: dict[int, _Header] = {}
    for delimiter in _DELIMITERS:
        rows, unseen_names = _parse_rows(text, delimiter), set(names)
        for row_index, (line_number, row) in enumerate(rows):
            cells = [_normalize_header(cell) for cell in row]
            if unseen_names.isdisjoint(cells):
                continue
            unseen_names.difference_update(cells)
            if line_number not in headers or len(row) > len(headers[line_number].cells):
                column_index = next(cells.index(name) for name in names if name in cells)
                headers[line_number] = _Header(
                    line_number, row, column_index, rows[row_index + 1 :]
                )
    return [headers[line_number] for line_number in sorted(headers)]


def _is_title(title: _Header, header: _Header) -> bool:
    """Return whether `title` is a single cell, with no data between it and `header`."""
    if title.name not in _TITLES or sum(map(bool, title.cells)) > 1:
        return False
    between = [row for line_number, row in title.later_rows if line_number < header.line_number]
    # In a table, further title lines have one cell too. In a list, they could be members.
    is_table = len(header.cells) > 1
    return all(is_table and not re.search(r"[,;\t|].*\w", ",".join(row)) for row in between)


def _find_header(text: str, column: str | None) -> _Header:
    """Choose the earliest header row, because a data cell can also read "ID" or "Member"."""
    headers = _list_possible_headers(text, [_normalize_header(column)] if column else _ID_HEADERS)
    if not headers:
        raise ConfigurationError(
            f"no column has the header {column or 'member_id'!r}; add a header row, "
            "or name the column of IDs with --id-column"
        )
    if len(headers) > 1 and _is_title(*headers[:2]):
        del headers[0]
    return next((header for header in headers if header.name == _ID_HEADERS[0]), headers[0])


def _check_default_column(header: _Header, member_ids: Sequence[str]) -> None:
    """Refuse a column that --id-column has not named, if its values suggest that it is wrong."""
    label = header.cells[header.column_index]
    advice = "name the column of IDs with --id-column"
    is_in_table = sum(map(bool, header.cells)) > 1
    if header.name == "members" and is_in_table and all(map(_NUMBER.fullmatch, member_ids)):
        raise ConfigurationError(f"the numbers in column {label!r} may be counts; {advice}")
    for member_id in member_ids if header.name != _ID_HEADERS[0] else ():
        if _normalize_header(member_id) in _ID_HEADERS:
            raise ConfigurationError(f"{member_id!r} in column {label!r} may be a header; {advice}")


def _parse_member_ids(text: str, column: str | None) -> list[str]:
    # The reader accepts an unclosed quote by joining all later rows, the added one included.
    header = _find_header(f"{text}\n{_LAST_ROW}", column)
    column_count, column_index = len(header.cells), header.column_index
    # Exports that span pages repeat the header.
    rows = [item for item in header.later_rows if item[1] != header.cells]
    if not rows or rows.pop()[1] != [_LAST_ROW]:
        raise ConfigurationError(f"a quote after line {rows[-1][0] if rows else 1} is not closed")
    cells = [row[0] for _, row in rows]
    is_table = len(cells) > 1 and any(all(item in cell for cell in cells) for item in _DELIMITERS)
    if column_count == 1 and column is None and is_table:  # A title was taken for the header.
        raise ConfigurationError(
            f"rows such as {cells[0][:100]!r} seem to have more columns than the header; "
            "name the column of IDs with --id-column"
        )
    line_numbers: dict[str, int] = {}
    for line_number, row in rows:
        try:
            if any(row[column_count:]):
                raise ConfigurationError(
                    f"{row} has {len(row)} cells and the header has {column_count}; "
                    "quote a cell that contains the delimiter"
                )
            cell = row[column_index] if column_index < len(row) else ""
            if "\n" in cell or "\r" in cell:
                raise ConfigurationError(f"ID {cell[:100]!r} contains a line break")
            if not cell:
                raise ConfigurationError(f"{row!s:.200} has no ID; fill it in, or delete that row")
            if _normalize_header(cell) in _SUMMARY_LABELS:
                raise ConfigurationError(f"{cell!r} looks like a summary row; delete that row")
            member_id = validate_member_id(" ".join(cell.split()))
        except ConfigurationError as error:
            raise ConfigurationError(f"line {line_number}: {error}") from None
        if (first_line := line_numbers.setdefault(member_id, line_number)) != line_number:
            raise ConfigurationError(
                f"member ID {member_id!r} is on both line {first_line} and line {line_number}"
            )
    if not 1 <= len(line_numbers) <= MAX_MEMBER_COUNT:
        raise ConfigurationError(f"found {len(line_numbers)} IDs; expected 1 to {MAX_MEMBER_COUNT}")
    if column is None:
        _check_default_column(header, list(line_numbers))
    return list(line_numbers)


def read_member_list(path: Path, column: str | None = None) -> list[str]:
    """Return the IDs under the header `column`, by default one of `_ID_HEADERS`."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
        if len(content) > MAX_FILE_BYTES:
            raise ConfigurationError(f"the file is larger than {MAX_FILE_BYTES} bytes")
        return _parse_member_ids(content.decode("utf-8-sig"), column)
    except UnicodeDecodeError as error:
        raise ConfigurationError(
            f'member list {path} is not UTF-8 text; save it as "CSV UTF-8" ({error})'
        ) from None
    except (OSError, csv.Error, ConfigurationError) as error:
        raise ConfigurationError(f"member list {path}: {error}") from None
