"""Write a file of results, without changing any of their IDs."""

import csv
import io
import re

import pandas as pd
from openpyxl import Workbook
from openpyxl.cell import WriteOnlyCell

from layerfair.errors import ConfigurationError
from layerfair.tables.files import UNSUPPORTED_SUFFIXES

# Spreadsheets evaluate such text in a CSV file, even in quotes. After a sign, only a call or a link
# has an effect, so phone numbers and base64 pass.
_FORMULA = re.compile(r"\s*(=|[-+@].*(\w\(|[|!]))", re.DOTALL)
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0b-\x1f]")
_MAX_SHEET_ROW_COUNT = 2**20 - 1


def encode_results(results: pd.DataFrame, suffix: str) -> bytes:
    """Return a workbook with text cells for the suffix .xlsx, and else CSV with quoted text."""
    texts = results.select_dtypes(exclude="number").to_numpy().ravel()
    if suffix.lower() == ".xlsx":
        if text := next(filter(_CONTROL_CHARACTER.search, texts), None):
            raise ConfigurationError(f"a workbook cannot hold the ID {text!r:.80}; write CSV")
        return _encode_workbook(results)
    if suffix.lower() in (".xlsm", *UNSUPPORTED_SUFFIXES):
        raise ConfigurationError(
            f"cannot write a {suffix} file; give --output the suffix .csv or .xlsx"
        )
    if text := next(filter(_FORMULA.match, texts), None):
        raise ConfigurationError(
            f"a spreadsheet would run the ID {text!r:.80} in a CSV file as a formula; "
            "give --output the suffix .xlsx, which keeps it as text"
        )
    writer = csv.writer(output := io.StringIO(), lineterminator="\n")
    writer.writerow(results.columns)
    writer = csv.writer(output, lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC)
    writer.writerows(results.itertuples(index=False))
    return output.getvalue().encode()


def _encode_workbook(results: pd.DataFrame) -> bytes:
    if len(results) > _MAX_SHEET_ROW_COUNT:
        raise ConfigurationError(
            f"a sheet holds {_MAX_SHEET_ROW_COUNT} rows, and the table has {len(results)}; "
            "write CSV"
        )
    sheet = (workbook := Workbook(write_only=True)).create_sheet("Scores")

    def create_cell(value: object) -> object:
        if not isinstance(value, str):
            return value
        cell = WriteOnlyCell(sheet, value)
        cell.data_type, cell.number_format = "s", "@"  # openpyxl takes "=..." for a formula.
        return cell

    sheet.append(list(map(create_cell, results.columns)))
    for row in results.itertuples(index=False):
        sheet.append(list(map(create_cell, row)))
    workbook.save(output := io.BytesIO())
    return output.getvalue()
