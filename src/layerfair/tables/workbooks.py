"""Read the one sheet of an Excel workbook that holds a table."""

import re
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from datetime import datetime, time
from functools import cache, lru_cache
from itertools import chain, islice
from pathlib import Path
from typing import Any

from openpyxl import load_workbook
from openpyxl.cell.read_only import EMPTY_CELL
from openpyxl.utils import range_boundaries

from layerfair.errors import ConfigurationError
from layerfair.tables.records import RecordProfile, count_filled_cells, normalize_row
from layerfair.tables.sheets import (
    MAX_HEADER_ROW_NUMBER,
    Row,
    Sheet,
    UnsavedFormula,
    count_matches,
    create_number_cell,
    find_header,
)

_ESCAPED_CONTROL_CHARACTER = re.compile(r"_x(00[01][0-9A-F])_")
_MERGED_RANGE = re.compile(rb"mergeCell\s+ref=[\"']([A-Z]+[0-9]+:[A-Z]+[0-9]+)[\"']")
_FORMAT_TOKEN = re.compile(r'"[^"]*"|\\.|.')


@contextmanager
def _convert_parser_errors() -> Iterator[None]:
    try:
        yield
    except OSError:
        raise
    except Exception as error:  # openpyxl raises many types for XML that it does not expect.
        raise ConfigurationError(
            f"cannot read the workbook ({type(error).__name__}: {error!s:.200}); save it again as "
            'an Excel workbook without a password, or as "CSV UTF-8"'
        ) from None


@lru_cache
def _parse_code_format(number_format: str) -> list[str] | None:
    """Return the literals around the digits of a format such as 0000 or 00000-0000, or None."""
    literals = [""]
    for token in _FORMAT_TOKEN.findall(number_format.partition(";")[0]):
        if token == "0":
            literals.append("")
        elif len(token) > 1 or token in "-+/() ":
            literals[-1] += token[1:-1] if token[0] == '"' else token[-1]
        else:
            return None
    return literals if len(literals) > 2 else None


def _format_integer(value: int, number_format: str) -> str:
    if value < 0 or not (literals := _parse_code_format(number_format)):
        return str(value)
    digits = str(value).zfill(len(literals) - 1)
    first_length = len(digits) - len(literals) + 2
    groups = ["", digits[:first_length], *digits[first_length:]]
    return "".join(chain.from_iterable(zip(groups, literals, strict=True)))


def _convert_cell(cell: Any) -> str:
    """Return the text that a CSV export has, except that no number is rounded."""
    if (value := cell.value) is None:
        return ""
    if isinstance(value, str):
        return _ESCAPED_CONTROL_CHARACTER.sub(lambda match: chr(int(match[1], 16)), value)
    if isinstance(value, bool):
        return str(value).upper()
    if isinstance(value, int | float):
        text = str(value) if value % 1 else _format_integer(int(value), cell.number_format)
        return create_number_cell(text, float(value))
    return str(value.date() if isinstance(value, datetime) and value.time() == time() else value)


def _iterate_cells(sheet: Any) -> Iterator[Any]:
    sheet.reset_dimensions()  # Some programs store wrong ones, which would cut off rows.
    yield from sheet.iter_rows()


def _read_rows(sheet: Any, load_formulas: Callable[[], Any]) -> Iterator[Row]:
    """openpyxl reads either results or formulas, so the latter are read only for a blank result."""
    formula_rows, formula_index, formulas = None, -1, list[Any]()
    with _convert_parser_errors():
        for index, cells in enumerate(_iterate_cells(sheet)):
            row = list(map(_convert_cell, cells))
            for column, cell in enumerate(cells if "" in row else ()):
                if cell.value is None and cell.data_type == "n" and cell is not EMPTY_CELL:
                    formula_rows = formula_rows or _iterate_cells(load_formulas()[sheet.title])
                    while formula_index < index:
                        formula_index, formulas = formula_index + 1, next(formula_rows)
                    if (formula := formulas[column].value) is not None:
                        row[column] = UnsavedFormula(getattr(formula, "text", formula))
            yield row


def _find_merged_ranges(sheet: Any) -> list[tuple[int, int, int, int]]:
    """openpyxl offers them only if it holds all cells in memory."""
    references, text = set[bytes](), b""
    with _convert_parser_errors(), sheet._get_source() as source:
        while block := source.read(2**20):
            references.update(_MERGED_RANGE.findall(text := text[-100:] + block))
    return sorted(range_boundaries(reference.decode()) for reference in references)


def _is_similar_sheet(rows: list[Row], table: list[Row]) -> bool:
    """Return whether `rows` have most of the header of `table`, or records of its form."""
    header = [cell for cell in table[0] if cell.strip()]
    for row in rows[:-1] if len(header) > 1 else ():
        # A pivot table has some of the names too, but is narrower.
        min_share = 1 / 2 if count_filled_cells(row) >= len(header) else 3 / 4
        if count_matches(row, header) >= min_share * len(header):
            return True
    widest_row = max(rows, key=count_filled_cells, default=[])
    has_own_header = all(any(map(str.isalpha, cell)) for cell in widest_row if cell)
    if has_own_header and not count_matches(widest_row, header):
        return False
    widths = [len(normalize_row(row)) for row in table]
    width = max((len(normalize_row(row)) for row in rows), default=0)
    is_as_wide = width in widths
    return is_as_wide and any(map(RecordProfile.from_rows(table[1:]).matches, rows))


def _select_sheet(first_rows: dict[str, list[Row]], names: Sequence[str]) -> tuple[str, int]:
    """Return the title and the header's index. Refuse if another sheet may continue the table."""
    headers = {title: find_header(rows, names) for title, rows in first_rows.items()}
    title = max(headers, key=lambda title: headers[title][:2])
    match_count, _, index = headers[title]
    if match_count < count_matches(list(names), names):
        return title, index
    if len(titles := [title for title in headers if headers[title][0] == match_count]) > 1:
        raise ConfigurationError(f"the sheets {titles} all have the columns; save one by itself")
    for other_title, rows in first_rows.items():
        if other_title != title and _is_similar_sheet(rows, first_rows[title][index:]):
            raise ConfigurationError(
                f"only the sheet {title!r} has all columns, but {other_title!r} has similar rows; "
                "move those into one sheet, or save the sheet with the table by itself"
            )
    return title, index


@contextmanager
def open_workbook(path: Path, names: Sequence[str]) -> Iterator[Sheet]:
    with ExitStack() as stack:
        stack.enter_context(warnings.catch_warnings())
        warnings.filterwarnings("ignore", module="openpyxl")  # They concern saving the workbook.

        def load_cells(data_only: bool) -> Any:
            workbook = load_workbook(path, read_only=True, data_only=data_only, keep_links=False)
            return stack.enter_context(closing(workbook))

        with _convert_parser_errors():
            sheets = {sheet.title: sheet for sheet in load_cells(data_only=True).worksheets}
            if not sheets:
                raise ValueError("it has no worksheet, or the format Strict Open XML")
        load_formulas = cache(lambda: load_cells(data_only=False))
        rows = {title: _read_rows(sheet, load_formulas) for title, sheet in sheets.items()}
        first_rows = {title: list(islice(rows[title], MAX_HEADER_ROW_NUMBER)) for title in rows}
        title, index = _select_sheet(first_rows, names)
        all_rows = chain(first_rows[title], rows[title])
        titles, header = list(islice(all_rows, index)), next(all_rows, [])
        yield Sheet(titles, header, all_rows, None, _find_merged_ranges(sheets[title]))
