"""Open a CSV file or an Excel workbook at the header that has the requested columns."""

import codecs
import csv
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from io import BufferedReader
from itertools import chain, islice
from os import PathLike
from pathlib import Path
from typing import cast

from layerfair.errors import ConfigurationError
from layerfair.tables.sheets import MAX_HEADER_ROW_NUMBER, Row, Sheet, find_header
from layerfair.tables.workbooks import open_workbook

_DELIMITERS = ",;\t|"
UNSUPPORTED_SUFFIXES = (".xls", ".xlsb", ".ods", ".parquet", ".numbers", ".gz", ".zip")


def _parse_rows(lines: Iterator[str], delimiter: str, first_number: int) -> Iterator[Row]:
    number = first_number
    try:
        for row in csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True):
            yield row
            number += 1
    except csv.Error as error:
        raise ConfigurationError(
            f"cannot read the table at row {number}: {error}. A cell that starts with a quote "
            "must end with one, and double each quote within it"
        ) from None


@contextmanager
def _open_csv(path: Path, names: Sequence[str], encoding: str) -> Iterator[Sheet]:
    with path.open(encoding=encoding, newline="") as file:
        is_utf8 = codecs.lookup(encoding).name.startswith("utf-8")
        if not is_utf8 and cast(BufferedReader, file.buffer).peek(3)[:3] == codecs.BOM_UTF8:
            raise ConfigurationError(f"it is marked as UTF-8 text, but the encoding is {encoding}")
        # Concatenated files have a byte order mark before each header.
        lines: Iterator[str] = (line.removeprefix("\ufeff") for line in file)
        first_lines = list(islice(lines, MAX_HEADER_ROW_NUMBER))
        headers = {
            d: find_header(list(csv.reader(first_lines, delimiter=d, skipinitialspace=True)), names)
            for d in _DELIMITERS
        }
        delimiter = max(headers, key=lambda delimiter: headers[delimiter][:2])
        lines = chain(first_lines, lines)
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
        titles = list(islice(reader, headers[delimiter][2]))
        header = next(reader, [])
        text = "".join(first_lines[reader.line_num :])
        has_padding = 4 * text.count(f"{delimiter} ") >= 3 * text.count(delimiter)
        rows = _parse_rows(lines, delimiter, len(titles) + 2)
        yield Sheet(titles, header, rows, delimiter, has_padding=has_padding)


@contextmanager
def open_sheet(source: str | PathLike[str], names: Sequence[str], encoding: str) -> Iterator[Sheet]:
    path = Path(source).expanduser()
    if path.suffix.lower() in UNSUPPORTED_SUFFIXES:
        raise ConfigurationError("expected a CSV or .xlsx file; save the table as one")
    is_workbook = path.suffix.lower() in (".xlsx", ".xlsm")
    try:
        with (
            open_workbook(path, names) if is_workbook else _open_csv(path, names, encoding) as sheet
        ):
            yield sheet
    except UnicodeError as error:
        raise ConfigurationError(
            f'it is not {encoding} text; save it as "CSV UTF-8", or name its encoding, such as '
            f"cp1252 or utf-16 ({error})"
        ) from None
    except (OSError, LookupError, csv.Error) as error:
        raise ConfigurationError(f"cannot read the table: {error}") from None
