"""Convert a column's cells to numbers or to categories."""

import re
import unicodedata
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from layerfair.errors import ConfigurationError
from layerfair.protocol.statistics import MAX_MAGNITUDE

_MISSING_NUMBERS = ("", "na", "n/a", "#n/a", "nan", "null", "none")
_INTEGER_AS_FLOAT = re.compile(r"(-?[0-9]+)\.0")


def _build_number_pattern(decimal: str, separators: str) -> str:
    integer = rf"(?:[0-9]+|[1-9][0-9]{{0,2}}(?:[{separators}][0-9]{{3}})+)"
    return rf"[-+]?(?:{integer}(?:[{decimal}][0-9]*)?|[{decimal}][0-9]+)(?:e[-+]?[0-9]+)?"


def _parse_texts(texts: "pd.Series[str]", decimal: str) -> NDArray[np.float64]:
    """Return NaN for each text that is no number with this decimal mark."""
    separators = ",. '\u2019\u00a0\u202f".replace(decimal, "")
    numbers = texts.where(texts.str.fullmatch(_build_number_pattern(decimal, separators)), "nan")
    numbers = numbers.str.replace(f"[{separators}]", "", regex=True).str.replace(decimal, ".")
    return np.array([float(text) for text in numbers], np.float64)


def _create_cell_error(column: "pd.Series[Any]", is_invalid: Any, problem: str) -> Exception:
    index = int(np.argmax(is_invalid))
    return ConfigurationError(
        f"row {column.index[index]} has {str(column.iloc[index])!r:.80} in column "
        f"{column.name!r}, which {problem}"
    )


def _parse_text_cells(
    cells: "pd.Series[Any]", decimal: str | None, is_localized: bool
) -> NDArray[np.float64]:
    texts = cells.astype(str).str.strip().str.lower().str.replace("\u2212", "-")
    # Spreadsheets' accounting format writes -7 as ($7.00) or $ (7.00).
    texts = texts.str.replace(r"^([-(]?)\$ *", r"\1", regex=True)
    texts = texts.str.replace(r"^\((.+)\)$", r"-\1", regex=True)
    is_present = ~texts.isin(_MISSING_NUMBERS).to_numpy()
    has_commas = texts.str.contains(",").any()
    marks = decimal or (".," if is_localized or has_commas else ".")
    readings = [_parse_texts(texts, mark) for mark in marks]
    readings.sort(key=lambda values: int(np.isnan(values).sum()))
    if (is_invalid := is_present & np.isnan(readings[0])).any():
        problem = "is not a number; write it without a unit, or leave the cell empty"
        raise _create_cell_error(cells, is_invalid, problem)
    is_other_valid = not np.isnan(readings[-1][is_present]).any()
    if is_other_valid and (is_ambiguous := is_present & (readings[0] != readings[-1])).any():
        problem = "is ambiguous; name the decimal mark with --decimal or decimal="
        raise _create_cell_error(cells, is_ambiguous, problem)
    return readings[0]


def parse_numbers(
    column: "pd.Series[Any]", decimal: str | None, is_localized: bool
) -> NDArray[Any]:
    """Without `decimal`, the mark is the only one with which every cell is a number.

    It is the point for a column without commas, unless `is_localized`.
    """
    if column.dtype.kind in "biuf":
        values = column.to_numpy(np.float64, na_value=np.nan)
    else:
        cells = column.astype(object)
        is_number = cells.isna() | cells.map(lambda cell: isinstance(cell, int | float))
        values = np.full(len(cells), np.nan)
        values[is_number] = cells[is_number].to_numpy(np.float64, na_value=np.nan)
        values[~is_number] = _parse_text_cells(cells[~is_number], decimal, is_localized)
    if (is_too_large := np.abs(values) > MAX_MAGNITUDE).any():
        raise _create_cell_error(column, is_too_large, f"exceeds {MAX_MAGNITUDE:g} in magnitude")
    return values


def _format_category(cell: object) -> str:
    """Write 5411.0 as 5411, since pandas converts integers to floats if one is missing."""
    text = " ".join(unicodedata.normalize("NFC", str(cell)).rstrip("\0").split())
    if text.lower() in ("true", "false"):  # Excel, Python and databases differ in their case.
        return text.lower()
    return match[1] if (match := _INTEGER_AS_FLOAT.fullmatch(text)) else text


def parse_categories(column: "pd.Series[Any]") -> NDArray[Any]:
    indexes, cells = pd.factorize(column)  # The index of a missing cell is -1.
    return np.array([*map(_format_category, cells), ""], object)[indexes]
