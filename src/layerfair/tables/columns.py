"""Read all requested columns of a table in one pass, so that they have the same rows."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from itertools import islice
from numbers import Real
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import MAX_MAGNITUDE
from layerfair.tables.cells import (
    NumberColumn,
    choose_decimal_mark,
    create_cell_error,
    may_be_localized,
    parse_categories,
)
from layerfair.tables.records import iterate_records
from layerfair.tables.sheets import (
    MAX_HEADER_ROW_NUMBER,
    NumberCell,
    Sheet,
    UnsavedFormula,
    create_number_cell,
    find_columns,
)
from layerfair.tables.totals import (
    RowLayout,
    find_equal_filler_rows,
    find_filler_row,
    find_summary_row,
)

_BLOCK_ROW_COUNT = 1024


@dataclass(frozen=True)
class ColumnRequest:
    numeric: Sequence[str] = ()
    categorical: Sequence[str] = ()
    verbatim: Sequence[str] = ()
    decimal: str | None = None

    @property
    def names(self) -> list[str]:
        return [*self.numeric, *self.categorical, *self.verbatim]


@dataclass(frozen=True)
class Columns:
    rows: "NDArray[np.int64] | pd.Index[Any]"
    """The row numbers in a file, or the index of a DataFrame."""
    numbers: dict[str, NDArray[np.float64]]
    categories: dict[str, list[str]]
    texts: dict[str, list[str]]
    unformatted_codes: dict[str, str] = field(default_factory=dict)
    """By category that a workbook's number format gave: the integer that the cell stores."""


def _finish_numbers(
    columns: Sequence[NumberColumn], rows: Any, decimal: str | None, is_localized: bool
) -> dict[str, NDArray[np.float64]]:
    decimal = decimal or choose_decimal_mark(columns, is_localized)
    numbers = {column.name: column.take_values(decimal) for column in columns}
    for name, values in numbers.items():
        for index in np.flatnonzero(np.abs(values) > MAX_MAGNITUDE)[:1]:
            problem = f"exceeds {MAX_MAGNITUDE:g} in magnitude"
            raise create_cell_error(name, rows[index], values[index], problem)
    return numbers


def read_frame_columns(frame: pd.DataFrame, request: ColumnRequest) -> Columns:
    indexes = dict(
        zip(request.names, find_columns(list(frame.columns), request.names), strict=True)
    )

    def list_cells(name: str, has_numbers: bool = False) -> list[str]:
        series = frame.iloc[:, indexes[name]]
        return [
            ""
            if is_missing
            else create_number_cell("", float(cell))
            if has_numbers
            and isinstance(cell, Real | Decimal)
            and not isinstance(cell, np.timedelta64)
            else str(cell)
            for cell, is_missing in zip(series, series.isna(), strict=True)
        ]

    columns = [NumberColumn(name, request.decimal) for name in request.numeric]
    for column in columns:
        if (series := frame.iloc[:, indexes[column.name]]).dtype.kind in "biuf" or series.empty:
            column.add_values(series.to_numpy(np.float64, na_value=np.nan))
        else:
            column.add_cells(frame.index.tolist(), list_cells(column.name, has_numbers=True))
    is_localized = any(column.counts for column in columns) and may_be_localized(
        [
            [cell for cell in series if isinstance(cell, str)]
            for _, series in frame.head(_BLOCK_ROW_COUNT).items()
        ],
        delimiter=",",
    )
    return Columns(
        frame.index,
        _finish_numbers(columns, frame.index, request.decimal, is_localized),
        {name: parse_categories(list_cells(name)) for name in request.categorical},
        {name: list_cells(name) for name in request.verbatim},
    )


def _check_merged_cells(sheet: Sheet, indexes: dict[str, int]) -> None:
    for first_column, first_row, last_column, last_row in sheet.merged_ranges:
        for name, index in indexes.items():
            if (
                len(sheet.titles) + 1 < first_row < last_row
                and first_column <= index + 1 <= last_column
            ):
                raise ConfigurationError(
                    f"rows {first_row} to {last_row} share a merged cell in column {name!r}; "
                    "unmerge it, and give each row its value"
                )


def _check_formulas(name: str, rows: Sequence[int], cells: Sequence[str]) -> None:
    for row, cell in zip(rows, cells, strict=True):
        if isinstance(cell, UnsavedFormula):
            problem = "has no saved result; open the workbook in a spreadsheet program, and save it"
            raise create_cell_error(name, row, cell, problem)


def read_sheet_columns(sheet: Sheet, request: ColumnRequest) -> Columns:
    if not any(map(str.strip, sheet.header)) and not any(map(any, sheet.rows)):
        raise ConfigurationError("the table is empty")
    hint = f". One of the first {MAX_HEADER_ROW_NUMBER} rows of one sheet must name all columns"
    indexes = dict(zip(request.names, find_columns(sheet.header, request.names, hint), strict=True))
    _check_merged_cells(sheet, indexes)
    columns = [NumberColumn(name, request.decimal) for name in request.numeric]
    categories: dict[str, list[str]] = {name: [] for name in request.categorical}
    texts: dict[str, list[str]] = {name: [] for name in request.verbatim}
    records, is_localized = iterate_records(sheet), False
    row_blocks, layout, codes = [np.empty(0, np.int64)], RowLayout(), dict[str, str]()
    while block := list(islice(records, _BLOCK_ROW_COUNT)):
        numbers, rows = zip(*block, strict=True)
        grid = np.array(rows, object)
        if len(row_blocks) == 1:
            is_localized = may_be_localized(grid.T.tolist(), sheet.delimiter)
        cells = {name: grid[:, index].tolist() for name, index in indexes.items()}
        for name in cells if sheet.delimiter is None else ():
            _check_formulas(name, numbers, cells[name])
        for column in columns:
            column.add_cells(numbers, cells[column.name])
        for name in categories:
            categories[name] += (parsed := parse_categories(cells[name]))
            for category, cell in zip(parsed, cells[name], strict=True):
                if isinstance(cell, NumberCell) and cell.value.is_integer():
                    codes[category] = str(int(cell.value))
        for name in texts:
            texts[name] += map(str, cells[name])
        row_blocks.append(np.array(numbers))
        layout.add_rows(rows, grid == "")
    row_numbers = np.concatenate(row_blocks)
    values = _finish_numbers(columns, row_numbers, request.decimal, is_localized)
    if len(row_numbers) and (index := find_summary_row(values.values(), layout)) is not None:
        content = layout.labels.get(index) or {n: c[index] for n, c in categories.items()} | {
            n: float(v[index]) for n, v in values.items()
        }
        raise ConfigurationError(
            f"row {row_numbers[index]} ({content!r:.200}) looks like a summary of other rows; "
            "delete it and any others, or move it if it is a record"
        )
    if len(row_numbers) and (index := find_filler_row(layout)) is not None:
        raise ConfigurationError(
            f"the rows from row {row_numbers[index]} on lack the cells of a record, as if a "
            "formula was filled down; delete them or, if they are records, write NA for a missing "
            "number in the last one"
        )
    if len(row_numbers) and (ends := find_equal_filler_rows(layout)):
        raise ConfigurationError(
            f"rows {row_numbers[ends[0]]} to {row_numbers[ends[1]]} are equal and lack the cells "
            "of a record, as if a formula was filled down; delete them or, if they are records, "
            "write NA in the last one, for a missing number or in a column that is not requested"
        )
    return Columns(row_numbers, values, categories, texts, codes)
