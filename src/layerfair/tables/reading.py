"""Read columns of a CSV file, an Excel workbook or a DataFrame, as numbers or categories."""

from collections.abc import Sequence
from importlib.util import find_spec
from os import PathLike
from typing import TYPE_CHECKING, TypeAlias

from layerfair.errors import ConfigurationError

if TYPE_CHECKING:
    import pandas as pd

TableSource: TypeAlias = "pd.DataFrame | str | PathLike[str]"


def describe_source(source: TableSource) -> str:
    return str(source) if isinstance(source, str | PathLike) else "the DataFrame"


def read_table(
    source: TableSource,
    numeric_columns: Sequence[str] = (),
    categorical_columns: Sequence[str] = (),
    *,
    decimal: str | None = None,
    encoding: str = "utf-8",
) -> "pd.DataFrame":
    """Return the named columns: float64 with NaN for a missing number, and text with "".

    `decimal` is "." or ",", and is needed only where a number such as 1,234 is ambiguous.
    """
    if not (find_spec("pandas") and find_spec("openpyxl")):
        raise ConfigurationError("reading a table needs: pip install 'layerfair[tables]'")
    import pandas as pd

    from layerfair.tables.cells import parse_categories, parse_numbers
    from layerfair.tables.files import read_cells, select_columns

    if isinstance(numeric_columns, str) or isinstance(categorical_columns, str):
        raise ConfigurationError("numeric_columns and categorical_columns must be lists of names")
    if not (names := [*numeric_columns, *categorical_columns]):
        raise ConfigurationError("name at least one of numeric_columns and categorical_columns")
    if decimal not in (None, ".", ","):
        raise ConfigurationError(f"decimal must be '.' or ',', received {decimal!r}")
    try:
        if isinstance(source, pd.DataFrame):
            cells, is_localized = select_columns(source, list(source.columns), names), False
        else:
            cells, is_localized = read_cells(source, names, encoding)
        columns = {n: parse_numbers(cells[n], decimal, is_localized) for n in numeric_columns}
        columns |= {name: parse_categories(cells[name]) for name in categorical_columns}
    except ConfigurationError as error:
        raise ConfigurationError(f"{describe_source(source)}: {error}") from None
    return pd.DataFrame(columns, index=source.index if isinstance(source, pd.DataFrame) else None)
