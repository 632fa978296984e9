"""Member IDs from a count or from a CSV file."""

import csv
import io
import re
from collections.abc import Iterator
from pathlib import Path

from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import MAX_MEMBER_COUNT, validate_member_id

MAX_FILE_BYTES = 16 * 2**20

# In order of preference, compared without case, spaces or punctuation.
_ID_HEADERS = ("memberid", "memberids", "id", "member", "members", "membername", "name")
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


def _find_headers(text: str, header: str) -> Iterator[tuple[int, int, Rows]]:
    """Yield (column count, column index, data rows) for each delimiter that reveals `header`."""
    for delimiter in _DELIMITERS:
        rows = _parse_rows(text, delimiter)
        for row_index, (_, row) in enumerate(rows):
            names = [_normalize_header(cell) for cell in row]
            if header in names:
                # Exports that span pages repeat the header.
                data_rows = [item for item in rows[row_index + 1 :] if item[1] != row]
                yield len(row), names.index(header), data_rows
                break


def _find_id_column(text: str, column: str | None) -> tuple[int, int, Rows]:
    for header in [_normalize_header(column)] if column else _ID_HEADERS:
        if match := max(_find_headers(text, header), key=lambda item: item[0], default=None):
            return match
    raise ConfigurationError(
        f"no column has the header {column or 'member_id'!r}; add a header row, "
        "or name the column of IDs with --id-column"
    )


def _parse_member_ids(text: str, column: str | None) -> list[str]:
    # The reader accepts an unclosed quote by joining all later rows, the added one included.
    column_count, column_index, rows = _find_id_column(f"{text}\n{_LAST_ROW}", column)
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
    return list(line_numbers)


def read_member_list(path: Path, column: str | None = None) -> list[str]:
    """Return the IDs under the header `column`, by default the first of `_ID_HEADERS`."""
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
