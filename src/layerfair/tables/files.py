"""Locate the header and the rows of a table in a CSV file or an Excel workbook."""

import csv
import re
from collections.abc import Iterable, Sequence
from itertools import islice
from os import PathLike
from pathlib import Path
from zipfile import BadZipFile

import pandas as pd

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import normalize_column_name

_DELIMITERS = ",;\t|"
_MAX_HEADER_INDEX = 30
_SUMMARY_LABEL = re.compile(r"(grand |sub)?totals?:?|sum:?", re.IGNORECASE)


def _count_matches(row: Iterable[object], names: Sequence[str]) -> int:
    headers = {normalize_column_name(str(cell)) for cell in row}
    return len(headers.intersection(map(normalize_column_name, names)))


def _find_header(rows: Sequence[Sequence[object]], names: Sequence[str]) -> tuple[int, int, int]:
    """Return the match count, cell count and index of the first row with the most of `names`."""
    scores = [(_count_matches(row, names), len(row), index) for index, row in enumerate(rows)]
    return max(scores, key=lambda score: score[0], default=(0, 0, 0))


def select_columns(
    rows: pd.DataFrame, header: Sequence[object], names: Sequence[str]
) -> pd.DataFrame:
    headers, indexes = [normalize_column_name(str(cell)) for cell in header], []
    for name in names:
        if (count := headers.count(normalize_column_name(name))) != 1:
            raise ConfigurationError(
                f"{count or 'no'} columns are named {name!r}; the header is {list(header)!r:.300}"
            )
        indexes.append(headers.index(normalize_column_name(name)))
    return rows.iloc[:, indexes].set_axis(list(names), axis="columns")


def _read_csv(path: Path, names: Sequence[str], encoding: str) -> tuple[pd.DataFrame, str]:
    """Return the rows from the header on, indexed by their number, and the delimiter."""
    with path.open(encoding=encoding, newline="") as file:
        lines = [line.removeprefix("\ufeff") for line in islice(file, _MAX_HEADER_INDEX)]
    first_rows = {
        d: list(csv.reader(lines, delimiter=d, skipinitialspace=True)) for d in _DELIMITERS
    }
    headers = {delimiter: _find_header(rows, names) for delimiter, rows in first_rows.items()}
    delimiter = max(headers, key=lambda delimiter: headers[delimiter][:2])
    header_index = headers[delimiter][2]
    if not lines:
        return pd.DataFrame(), delimiter
    header = first_rows[delimiter][header_index]
    select_columns(pd.DataFrame([header]), header, names)  # Explains the parser's errors best.
    # Only the Python engine distinguishes a short row, as NaN, from empty cells.
    rows = pd.read_csv(
        path,
        sep=delimiter,
        header=None,
        skiprows=header_index,
        dtype=object,
        keep_default_na=False,
        skip_blank_lines=False,
        skipinitialspace=True,
        encoding=encoding,
        engine="python",
    )
    return rows.set_axis(rows.index + header_index + 1), delimiter


def _read_workbook(path: Path, names: Sequence[str]) -> pd.DataFrame:
    """Return the rows from the header on, of the only sheet that has the most of `names`."""
    sheets = pd.read_excel(
        path, None, header=None, dtype=object, na_filter=False, engine="openpyxl"
    )
    headers = {
        title: _find_header(rows.head(_MAX_HEADER_INDEX).to_numpy().tolist(), names)
        for title, rows in sheets.items()
    }
    if len(titles := [title for title in headers if headers[title][0] == len(names)]) > 1:
        raise ConfigurationError(f"the sheets {titles} all have the columns; save one by itself")
    title = max(headers, key=lambda title: headers[title][0])
    return sheets[title].set_axis(sheets[title].index + 1).iloc[headers[title][2] :]


def _select_data_rows(rows: pd.DataFrame) -> pd.DataFrame:
    """Drop the header, its repetitions and blank rows. Refuse a row that is no record."""
    texts = rows.fillna("").map(lambda cell: str(cell).strip())
    is_data = (texts != "").any(axis="columns") & (texts != texts.iloc[0]).any(axis="columns")
    rows, column_count = rows[is_data], int((texts.iloc[0] != "").to_numpy().nonzero()[0][-1]) + 1
    if (is_short := rows.iloc[:, column_count - 1].isna()).any():
        cells = rows[is_short].iloc[0].dropna()
        raise ConfigurationError(
            f"row {cells.name} has {len(cells)} of the header's {column_count} cells: "
            f"{cells.tolist()!r:.200}; complete or delete it"
        )
    for number, row in texts[is_data].tail(3).iterrows():
        if _SUMMARY_LABEL.fullmatch(label := next(filter(None, row))):
            raise ConfigurationError(f"row {number} ({label!r}) looks like a summary; delete it")
    return rows


def read_cells(
    source: str | PathLike[str], names: Sequence[str], encoding: str
) -> tuple[pd.DataFrame, bool]:
    """Return the cells of the columns, and whether the delimiter allows for decimal commas."""
    path, delimiter = Path(source).expanduser(), ","
    try:
        if path.suffix.lower() in (".xlsx", ".xlsm"):
            rows = _read_workbook(path, names)
        elif path.suffix.lower() in (".xls", ".ods", ".parquet", ".numbers"):
            raise ConfigurationError("expected a CSV or .xlsx file; save the table as one")
        else:
            rows, delimiter = _read_csv(path, names, encoding)
    except ConfigurationError:
        raise
    except UnicodeError as error:
        raise ConfigurationError(
            f'it is not {encoding} text; save it as "CSV UTF-8", or name its encoding, such as '
            f"cp1252 or utf-16 ({error})"
        ) from None
    except (OSError, ValueError, LookupError, BadZipFile, csv.Error) as error:
        raise ConfigurationError(f"cannot read the table: {error}") from None
    if rows.empty:
        raise ConfigurationError("the table is empty")
    header = rows.iloc[0].fillna("").tolist()
    select_columns(rows.head(1), header, names)
    return select_columns(_select_data_rows(rows), header, names), delimiter != ","
